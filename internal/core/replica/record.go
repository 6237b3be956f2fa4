package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A runRecord is what a run leaves in its machine's memory for the next one. A copy of the data
// folder does not include it, so it shows whether the folder has gone back.
//
// A run that keeps a record stores it before any vote or acknowledgement leaves. One that keeps none
// leaves the old one alone, and is treated like a run on another machine: see floors.
type runRecord struct {
	kept     bool // the disk agreed with the record that was found, or the run has been confirmed since
	wentBack bool // the disk is an older copy than that record describes

	lost *wire.Mark // the end of the log that the record describes, if the disk went back

	// What that record had seen of the cluster, unless the disk has just been restored.
	history  lineage.Lineage
	hadPeers bool

	keptAt time.Duration
	failed bool // it could not be stored then

	// reached is the best log that the member has had on disk while confirmed, or its floor as a confirmed elector. It is what a restarted run claims.
	reached     *wire.Mark
	rejoinMarks rejoinMarks
	// suspended takes its place from when the run hears of a later era, in the term suspendedIn, until it is shown that era's floors.
	suspended   *wire.Mark
	suspendedIn uint64
	// The disk is somewhere between these two.
	synced, queued walqueue.DiskState
	copiedTerm     uint64 // or else at a copied state of up to this term, whose checkpoint is stored before the log follows
}

// openRecord compares a disk, which holds some history and version of the roster, with the record that the machine had, if any.
func openRecord(encoded []byte, from datadir.Recovered, history lineage.Lineage, roster uint64) runRecord {
	disk := walqueue.DiskState{Term: from.State.Term, Vote: from.State.Vote, Last: from.Base}
	if n := len(from.Entries); n > 0 {
		disk.Last = wal.PositionOf(from.Entries[n-1])
	}
	record := runRecord{rejoinMarks: rejoinMarks{new(wire.Floors)}, synced: disk, queued: disk}

	found := new(wire.RunRecord)
	if len(encoded) == 0 || found.UnmarshalVTUnsafe(encoded) != nil {
		return record
	}
	recorded := lineage.Decode(found.Lineage)
	if history.Empty() || history.Named() {
		record.history, record.hadPeers = recorded, found.HadPeers
	}
	if !looksWhole(from) {
		return record
	}
	if conflict := lineage.Compare(history, recorded); conflict != lineage.None {
		untraced := history.Named() && history.ID() == recorded.ID() && disk.Term < found.Term
		if untraced || conflict == lineage.Forks {
			record.wentBack, record.lost = true, found.Last
		}
		return record
	}
	// Such a disk was used elsewhere, where it may have learnt of floors that this record lacks, and no quorum need show.
	wentOn := disk.Term > found.QueuedTerm || disk.Last.Term > found.QueuedLastTerm || roster > found.RosterVersion+1
	// The process ended just after a new leader's entries had replaced the end of the log.
	overwritten := disk.Last.Term == found.QueuedTerm && disk.Last.Term > found.Last.GetTerm()
	switch {
	case !holdsBallot(disk, found) || !holdsEntry(from, found.Last) && !overwritten:
		record.wentBack, record.lost = true, found.Last
	case !wentOn:
		record.kept, record.reached = true, found.Reached
		record.suspended, record.suspendedIn = found.Suspended, found.SuspendedIn
		record.rejoinMarks.merge(found.Floors, nil)
	}
	return record
}

func holdsBallot(disk walqueue.DiskState, found *wire.RunRecord) bool {
	sameVote := found.Vote == raft.None || found.Vote == disk.Vote
	return disk.Term > found.Term || disk.Term == found.Term && sameVote
}

// holdsEntry reports whether the log has an entry, or a committed one in its place.
func holdsEntry(from datadir.Recovered, at *wire.Mark) bool {
	if at.GetIndex() <= from.State.Commit {
		return true
	}
	offset := at.GetIndex() - from.Base.Index - 1
	return offset < uint64(len(from.Entries)) && from.Entries[offset].GetTerm() == at.GetTerm()
}

// queue notes a write to the log, and reports whether the record must be stored before that is made.
func (k *runRecord) queue(next walqueue.DiskState) (due bool) {
	due = next.Term != k.queued.Term || next.Last.Term != k.queued.Last.Term
	k.queued = next
	return due
}

// confirm notes that the run is confirmed, with the disk as it is.
func (k *runRecord) confirm() {
	k.kept, k.wentBack, k.suspended = true, false, nil
	k.history, k.hadPeers = lineage.Lineage{}, false
	if last := markOf(k.synced.Last); precedes(k.reached, last) {
		k.reached = last
	}
}

func (k *runRecord) encode(history lineage.Lineage, roster *wire.Roster) []byte {
	encoded, err := (&wire.RunRecord{
		Lineage: history.Encode(), RosterVersion: roster.Version, HadPeers: len(roster.Members) > 1,
		Reached: k.reached, Floors: k.rejoinMarks.known, Suspended: k.suspended, SuspendedIn: k.suspendedIn,
		Term: k.synced.Term, Vote: k.synced.Vote, Last: markOf(k.synced.Last),
		QueuedTerm: max(k.queued.Term, k.copiedTerm), QueuedLastTerm: max(k.queued.Last.Term, k.synced.Last.Term, k.copiedTerm),
	}).MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}
