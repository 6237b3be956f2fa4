package rejoin

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A record is what a process leaves in its machine's memory for the next one, with the rejoin marks. A copy of the
// data folder does not include it, so it shows whether the folder has gone back.
//
// A process that keeps a record stores it before any vote or acknowledgement leaves. A process that keeps none
// leaves the old one alone, and is treated like a process on another machine: see marks.
type record struct {
	kept     bool // the disk agreed with the record that was found, or the process has been confirmed since
	wentBack bool // the disk is an older copy than that record describes

	lost *wire.Mark // the end of the log that the record describes, if the disk went back

	// What that record had seen of the cluster, unless the disk has just been restored.
	history  lineage.Lineage
	hadPeers bool

	heard *wire.RejoinMarks // as in wire.RunRecord; see rollback.go

	savedAt time.Duration
	failed  bool // it could not be stored then

	// reached is the best log that the member has had on disk while confirmed, or its rejoin mark as a confirmed elector.
	// It is what a restarted process reports as its recorded position.
	reached *wire.Mark
	// suspended takes its place from when the process hears of a later epoch, in the term suspendedIn, until it is shown that epoch's marks.
	suspended   *wire.Mark
	suspendedIn uint64
	// The disk is somewhere between these two.
	synced, queued walqueue.DiskState
	staysUpTo      *wire.Mark // if queued entries replace the end of the synced log: the last entry before those
	copiedTerm     uint64     // or else at a copied state of up to this term, whose checkpoint is stored before the log follows
}

const wentBackReason = "the data folder is an older copy of the one that this replica last used on this machine"

// openRecord compares a disk, which holds some history and version of the roster, with the record that the machine had, if any.
func openRecord(encoded []byte, from datadir.Recovered, history lineage.Lineage, roster uint64) (record, marks) {
	disk := walqueue.DiskState{Term: from.State.Term, Vote: from.State.Vote, Last: from.Base}
	if n := len(from.Entries); n > 0 {
		disk.Last = wal.PositionOf(from.Entries[n-1])
	}
	r, known := record{synced: disk, queued: disk}, marks{new(wire.RejoinMarks)}

	found := new(wire.RunRecord)
	if len(encoded) == 0 || found.UnmarshalVTUnsafe(encoded) != nil {
		return r, known
	}
	recorded := lineage.Decode(found.Lineage)
	if history.Empty() || history.Named() {
		r.history, r.hadPeers = recorded, found.HadPeers
	}
	if !showsNoLoss(from) {
		return r, known
	}
	if conflict := lineage.Compare(history, recorded); conflict != lineage.None {
		untraced := history.Named() && history.ID() == recorded.ID() && disk.Term < found.Term
		if untraced || conflict == lineage.Forks {
			r.wentBack, r.lost = true, found.Last
		}
		return r, known
	}
	// Such a disk was used elsewhere, where it may have learnt of marks that this record lacks, and no quorum need show.
	wentOn := disk.Term > found.QueuedTerm || disk.Last.Term > found.QueuedLastTerm || roster > found.RosterVersion+1
	// The process ended before it had recorded that a new leader's entries replaced the end of the log. Still later terms may have been queued.
	overwritten := disk.Last.Term > found.Last.GetTerm() && found.Term <= disk.Last.Term && disk.Last.Term <= found.QueuedTerm
	switch {
	case !holdsVote(disk, found) || !holdsEntry(from, found.Last) && !overwritten:
		r.wentBack, r.lost = true, found.Last
	case !wentOn:
		r.kept, r.reached, r.heard = true, found.Reached, found.Heard
		r.suspended, r.suspendedIn = found.Suspended, found.SuspendedIn
		known.merge(found.RejoinMarks, nil)
	}
	return r, known
}

// holdsVote reports whether the disk has the recorded vote, or can never give another in that term. A disk that was rebuilt
// elsewhere has no vote, but it has an entry of the term, and so refuses every candidate of that term for its shorter log.
func holdsVote(disk walqueue.DiskState, found *wire.RunRecord) bool {
	sameVote := found.Vote == raft.None || found.Vote == disk.Vote
	rebuilt := disk.Vote == raft.None && disk.Last.Term == disk.Term
	return disk.Term > found.Term || disk.Term == found.Term && (sameVote || rebuilt)
}

// holdsEntry reports whether the log has an entry, or a committed one in its place.
func holdsEntry(from datadir.Recovered, at *wire.Mark) bool {
	if at.GetIndex() <= from.State.Commit {
		return true
	}
	offset := at.GetIndex() - from.Base.Index - 1
	return offset < uint64(len(from.Entries)) && from.Entries[offset].GetTerm() == at.GetTerm()
}

// Appending is shown the first of some entries, just before the log in memory is given them. LogQueued must follow.
//
// If they replace entries on the disk, the process may end with either on it. The replaced ones were never committed, and
// the new ones are not yet acknowledged, so until the sync the record asks only for the entries before both.
func (p *Process) Appending(v group.View, first wal.Position) {
	if term, err := v.Log.Term(first.Index); err != nil || term == first.Term {
		return
	}
	r := &p.record
	r.staysUpTo = nil // A second replacement could bring the first one's victims back.
	before, err := v.Log.Term(first.Index - 1)
	if last, lastErr := v.Log.Term(r.synced.Last.Index); err == nil && lastErr == nil && last == r.synced.Last.Term && first.Index <= r.synced.Last.Index {
		r.staysUpTo = &wire.Mark{Term: before, Index: first.Index - 1}
	}
	p.saveRecord(v)
}

// LogQueued is told what the disk will hold after a write to the log. It must come before that write is made.
func (p *Process) LogQueued(v group.View, next walqueue.DiskState) {
	before := p.record.queued
	p.record.queued = next
	if next.Term != before.Term || next.Last.Term != before.Last.Term {
		p.saveRecord(v)
	}
}

// Synced is what the disk is known to hold.
func (p *Process) Synced() walqueue.DiskState { return p.record.synced }

// LogSynced is told what the disk now holds. It must come before the messages that waited for the sync leave.
func (p *Process) LogSynced(v group.View, disk walqueue.DiskState) {
	if disk.Last != p.record.synced.Last {
		p.record.staysUpTo = nil
	}
	p.record.synced = disk
	p.saveRecord(v)
}

// PieceArriving is told that a piece of catch-up has come from a donor. It must come before the piece is written.
func (p *Process) PieceArriving(v group.View, donor *group.Peer) {
	if term := donor.Lineage.Encode().CommittedTerm; v.Copying && term > p.record.copiedTerm {
		p.record.copiedTerm = term
		p.saveRecord(v)
	}
}

// RecordFailed reports whether the record could not be stored the last time, and a restart could wait for want of it.
func (p *Process) RecordFailed(v group.View) bool {
	voters, flags := len(v.Voters()), p.cfg.Flags
	return p.record.failed && (voters > members.FewVoters || flags.Reachable && (voters > 1 || flags.Existing))
}

// saveRecord brings the record up to date and stores it, if this process keeps one.
func (p *Process) saveRecord(v group.View) {
	r := &p.record
	if p.Confirmed() {
		r.kept, r.wentBack, r.suspended = true, false, nil
		r.history, r.hadPeers = lineage.Lineage{}, false
		if last := markOf(r.synced.Last); precedes(r.reached, last) {
			r.reached = last
		}
		// An elector's acknowledgements count before its log reaches this mark, and so does its record.
		if mark := p.admission(v, v.ID()); namesElector(mark, v.Incarnation()) && precedes(r.reached, mark) {
			r.reached = &wire.Mark{Term: mark.Term, Index: mark.Index}
		}
	}
	if !r.kept || p.cfg.KeepRecord == nil {
		return
	}
	stored := wire.RunRecord{
		Lineage: p.cfg.Forks.LastLineage().Brief().Encode(), RosterVersion: v.Roster().Version, HadPeers: len(v.Roster().Members) > 1,
		Reached: r.reached, RejoinMarks: p.marks.known, Suspended: r.suspended, SuspendedIn: r.suspendedIn, Heard: r.heard,
		Term: r.synced.Term, Vote: r.synced.Vote, Last: cmp.Or(r.staysUpTo, markOf(r.synced.Last)),
		QueuedTerm: max(r.queued.Term, r.copiedTerm), QueuedLastTerm: max(r.queued.Last.Term, r.synced.Last.Term, r.copiedTerm),
	}
	if p.cfg.Forks.WasAbandoned(v) {
		stored.Reached = nil
	}
	encoded, err := stored.MarshalVT()
	if err != nil {
		panic(err)
	}
	r.failed, r.savedAt = p.cfg.KeepRecord(encoded), v.Now
}
