// Package rejoin decides when a restarted process may acknowledge entries, vote and serve.
//
// Raft assumes that a disk never forgets. Here a member may come back with a disk that is empty or old, and nothing
// on a disk shows that it is old. So every process starts unconfirmed, and takes no part in Raft. Its standing
// rises to admitted, when its acknowledgements count, and to confirmed, when its vote counts too. It has three ways in:
//
//   - The others commit a rejoin entry that names its incarnation. That entry is later than anything an earlier
//     process acknowledged, and its quorum rules out any election that an earlier process's vote could still
//     decide. With the entry on its disk, the member has forgotten nothing that matters.
//   - It helps to elect a leader unanimously (package election). Then no earlier promise can be outstanding, so it is
//     admitted at once. It is confirmed when it holds an entry of that leader's, and with it everything committed before.
//   - It resumes: the record that the last process left on this machine (record.go) and a quorum show that it has
//     forgotten nothing (resume.go). It then votes and acknowledges at once, but serves only when it has caught up.
//
// Invariants:
//
//   - A confirmed process holds every entry that any process of its member has helped to commit.
//   - Two live processes of one member are never in a quorum each (superseded.go).
//   - A standing holds for one epoch (epochs.go).
//   - The record is stored before any vote or acknowledgement that it describes leaves.
//
// For example, a follower's disk is replaced. Its new process reports that it is unconfirmed. The leader's Readmit
// says to log a rejoin entry, and MarkRejoin sets the member's rejoin mark there. The process catches up from a peer,
// and IsRejoinEntry recognises the entry as it is applied. Once the entry is durable, LogIsDurableTo confirms the process.
//
// The replica calls a Process from its loop, with a fresh group.View, and carries out each Decision before the next
// call. The models in the folder model/ check these rules, and journal/rejoin.md and journal/resume.md explain them.
package rejoin

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// Config is what a process starts with. replica.Config describes the fields of the same names.
type Config struct {
	TrustDisk, Continues bool
	Record               []byte
	KeepRecord           func([]byte) (failed bool)
	Named                []*wire.Member
	Flags                members.Flags
	Roster               *wire.Roster

	Forks *forks.Guard
	Log   *slog.Logger
}

// A Process is the standing of this process, and the record that it keeps for the next one.
type Process struct {
	cfg       Config
	startedAt time.Duration

	standing standing
	record   record
	marks    marks
	furthest group.PerPeer[furthest]

	progressRecordedAt time.Duration // see recordProgress

	heard     group.PerPeer[heardProcesses]
	sentIndex uint64 // the highest that it has given as its progress
	restored  bool

	supersededIn uint64 // the term in which this process last gave way to another
	leftIn       uint64 // the term that it last left for a later epoch, whose election no longer admits it
}

// standing is how far a process is trusted. The zero value is that of an unconfirmed one.
type standing struct {
	level wire.Standing

	admittedIn uint64 // the term of the unanimous election, if any
	resumed    bool   // it was confirmed by its record, and has yet to catch up
	trusted    bool   // it was confirmed by its disk alone, and may be short of its member's rejoin mark

	rejoinedAt  *wire.Mark // the entry by which it has caught up, or nil
	durableAt   uint64     // the number of the log record by which that entry is on the disk
	confirmedAt time.Duration
}

// A Decision is what the replica must do after a call, in the order of the fields. The zero value asks for nothing.
type Decision struct {
	// Announce says that the peers should have a report at once.
	Announce bool
	// DropPolls says that a rejoin mark may have risen, so an open poll may have counted a superseded process.
	DropPolls bool
	// AdoptTerms are to be moved to in turn, as a follower. Any that is no later than the replica's term is skipped.
	AdoptTerms []uint64
	// MarkDiskOld asks for a log record which says that the disk has lost something. That outlasts a reboot, and the
	// silence of the peer that gave the evidence.
	MarkDiskOld bool
	// DropUncommitted does the same, and cuts the log on the disk back to the commit index.
	DropUncommitted bool
	// Unconfirmed says that the process has lost its standing, and must stop serving.
	Unconfirmed bool
	// AbandonWrites says that clients' writes must not be sent again, since they were meant for an earlier history.
	AbandonWrites bool
	// Confirmed says that the process has just been confirmed. It gives the leader a full timeout from now, and
	// repeats the acknowledgement that it has withheld.
	Confirmed bool
}

// New returns an unconfirmed process. Start must follow once the log and the roster have been recovered.
func New(cfg Config, now time.Duration) *Process { return &Process{cfg: cfg, startedAt: now} }

// Start compares the disk with the machine's record, and confirms the process if it is to trust its disk.
func (p *Process) Start(v group.View, from datadir.Recovered) Decision {
	p.record, p.marks = openRecord(p.cfg.Record, from, p.cfg.Forks.Lineage(v), v.Store.Roster.GetVersion())
	if p.recallProgress(v); p.record.wentBack {
		p.cfg.Log.Warn(wentBackReason)
	} else if (p.cfg.TrustDisk || p.cfg.Continues) && showsNoLoss(from) && !p.named(v).Outnumbered() && !p.AwaitsEpoch(v) {
		if !p.record.kept { // it must attest to no less than its earlier processes knew
			p.assumeMarks(v)
		}
		p.standing.level, p.standing.trusted = wire.Standing_STANDING_CONFIRMED, p.cfg.TrustDisk
	}
	p.saveRecord(v)
	return p.LearnRosterMarks(v)
}

// showsNoLoss reports whether nothing on a disk says that it lacks anything. A founding vote is not
// enough: the founding may have been cut short, or have come too late.
func showsNoLoss(from datadir.Recovered) bool {
	return from.State.NoKnownLoss && !from.State.OnlyFoundingVote && from.Base.Index+uint64(len(from.Entries)) > 0
}

// Standing is what the process reports to its peers.
func (p *Process) Standing() wire.Standing { return p.standing.level }

// Admitted reports whether the process's acknowledgements count. A confirmed process is admitted too.
func (p *Process) Admitted() bool { return p.standing.level != wire.Standing_STANDING_UNCONFIRMED }

// Confirmed reports whether the process's vote counts in an ordinary election.
func (p *Process) Confirmed() bool { return p.standing.level == wire.Standing_STANDING_CONFIRMED }

// ConfirmedAt is when a confirmed process became so. It is zero if that was by its disk alone.
func (p *Process) ConfirmedAt() time.Duration { return p.standing.confirmedAt }

// Current reports whether the process is confirmed, and has applied all that was committed before it began.
// Only then may it serve.
func (p *Process) Current() bool { return p.Confirmed() && !p.standing.resumed }

// Describe adds the process's standing to a report. diskShowsNoLoss is what the log's state says.
func (p *Process) Describe(v group.View, report *wire.Report, diskShowsNoLoss bool) {
	report.Standing = p.standing.level
	report.Resumed = p.standing.resumed
	report.NoKnownLoss = diskShowsNoLoss && !p.lostEntries(v)
	report.RecordedPosition = p.recordedPosition(v)
	report.HasRecord = p.record.kept && !p.Admitted()
	report.EvidenceOfLaterCluster = p.EvidenceOfLaterCluster(v)
	report.KnowsAllMarks = p.KnowsAllMarks(v)
}

// NoteElectors admits this process if it is among those that elected the leader of term unanimously.
func (p *Process) NoteElectors(v group.View, term uint64, electors []uint64) Decision {
	if p.Admitted() || !slices.Contains(electors, v.Incarnation()) || p.MissedAdmission(v, v.ID(), v.Incarnation(), &wire.Mark{Term: term}) {
		return Decision{}
	}
	p.standing.level, p.standing.admittedIn = wire.Standing_STANDING_ADMITTED, term
	return Decision{Announce: true}
}

// NoteLeader does the same for a peer's report, which may be a leader's.
func (p *Process) NoteLeader(v group.View, m *wire.Message) Decision {
	report := m.Report
	spent := report.Term <= p.leftIn
	// With an older roster, its electors may not have been all the voters.
	if !report.Leading || spent || report.RosterVersion < v.Roster().Version {
		return Decision{}
	}
	return p.NoteElectors(v, report.Term, report.Electors)
}

// IsRejoinEntry reports whether a committed entry is the one that this process has been waiting for.
// If so, the caller logs that its disk has no known loss, and then calls CaughtUp.
func (p *Process) IsRejoinEntry(v group.View, term, index uint64, e *wire.Entry) bool {
	s := &p.standing
	if p.Current() || s.rejoinedAt != nil || p.restored {
		return false
	}
	elected := s.level == wire.Standing_STANDING_ADMITTED && term >= s.admittedIn
	proposed := s.resumed && v.Leads() && term == v.Term
	return elected || proposed || slices.Contains(e.GetRejoins(), v.Incarnation()) && p.mayRejoinAt(v, &wire.Mark{Term: term, Index: index})
}

// CaughtUp is given the entry that IsRejoinEntry accepted, and the number of the last record queued for the log.
func (p *Process) CaughtUp(term, index, logRecord uint64) {
	p.standing.rejoinedAt, p.standing.durableAt = &wire.Mark{Term: term, Index: index}, logRecord
}

// LogIsDurableTo is given the number of the last durable log record. It confirms a process that has caught up.
func (p *Process) LogIsDurableTo(v group.View, logRecord uint64) Decision {
	if p.Current() || p.standing.rejoinedAt == nil || logRecord < p.standing.durableAt {
		return Decision{}
	}
	p.standing.resumed = false
	d := p.confirm(v)
	p.cfg.Log.Info("confirmed by the cluster", "index", v.Applied)
	return d
}

// Step does what the passing of time and the latest reports have made due. tickAt is when the log last moved.
func (p *Process) Step(v group.View, tickAt time.Duration) Decision {
	p.settleTrust(v)
	p.recordProgress(v)
	if v.Now-p.record.savedAt >= saveRecordEvery {
		p.saveRecord(v)
	}
	if p.Admitted() || !p.voteIsNeeded(v, tickAt) || !p.mayResume(v) {
		return Decision{}
	}
	p.standing.resumed = true
	d := p.confirm(v)
	p.cfg.Log.Info("voting again: the disk has not gone back, and a majority knows of no later run")
	return d
}

func (p *Process) confirm(v group.View) Decision {
	p.standing.level, p.standing.confirmedAt = wire.Standing_STANDING_CONFIRMED, v.Now
	p.saveRecord(v)
	d := p.LearnRosterMarks(v)
	d.Announce, d.Confirmed = true, true
	return d
}

// Outgrown is told that the cluster has gone on without this replica (package forks). Unless the replica began
// from an empty disk, neither this process nor the next may go on by itself.
func (p *Process) Outgrown(v group.View) Decision {
	if p.cfg.Forks.Refounded(v) {
		return Decision{}
	}
	p.standing = standing{}
	return Decision{MarkDiskOld: true}
}

// DistrustElection is given a newer roster from a peer. It ends the trust in this process, if that rests on an election which has
// committed nothing yet, and whose voters the cluster may have outgrown. The log holds nothing of a client's, and can catch up.
func (p *Process) DistrustElection(v group.View, next *wire.Roster) Decision {
	term, err := v.Log.Term(next.Lineage.GetCommittedIndex())
	logged := err == nil && term == next.Lineage.GetCommittedTerm()
	if p.standing.level != wire.Standing_STANDING_ADMITTED || logged || slices.Equal(members.Voters(next), v.Voters()) {
		return Decision{}
	}
	p.standing = standing{}
	return Decision{Announce: true, Unconfirmed: true}
}
