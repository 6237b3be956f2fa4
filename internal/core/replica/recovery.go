package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A recovery is how far this run is trusted. Nothing on a disk shows that it is old, so
// every run starts unconfirmed, and has three ways in:
//
//   - The others commit an entry that names this run. That entry is later than anything an
//     earlier run acknowledged, and its quorum rules out any election that an earlier run's
//     vote could still decide. With it on its disk, the replica has forgotten nothing that matters.
//   - This run helps to elect a leader unanimously. Then no earlier promise can be
//     outstanding, so its acknowledgements count at once. Its vote counts when it holds an
//     entry of that leader's, and with it everything committed before.
//   - Its machine's record and a quorum show that it has forgotten nothing (resume.go). It then
//     votes and acknowledges at once, but serves only when it has caught up like any other.
type recovery struct {
	level wire.Standing

	admittedIn uint64 // the term of the unanimous election, if any
	resumed    bool   // it was confirmed by its record, and has yet to catch up
	trusted    bool   // it was confirmed by its disk alone, and may be short of its member's floor
	caughtUp   bool
	durableAt  uint64 // the log record by which all that caughtUp stands for is on disk

	enteredAt   *wire.Mark // the entry by which it caught up
	confirmedAt time.Duration
}

func (s *recovery) admitted() bool  { return s.level != wire.Standing_STANDING_UNCONFIRMED }
func (s *recovery) confirmed() bool { return s.level == wire.Standing_STANDING_CONFIRMED }

// current reports whether the run is confirmed, and has applied all that was committed before it began.
func (s *recovery) current() bool { return s.confirmed() && !s.resumed }

// looksWhole reports whether nothing on a disk says that it lacks anything. A founding vote is not
// enough: the founding may have been cut short, or have come too late.
func looksWhole(from datadir.Recovered) bool {
	return from.State.Whole && !from.State.Provisional && from.Base.Index+uint64(len(from.Entries)) > 0
}

func (r *Replica) startRecovery(from datadir.Recovered) {
	r.record = openRecord(r.cfg.Record, from, r.lineage(), r.summary.Roster.GetVersion())
	if r.record.wentBack {
		r.log.Warn(wentBackReason)
	} else if (r.cfg.TrustDisk || r.cfg.Continues) && looksWhole(from) && !r.named().Outnumbered() && !r.awaitsEra() {
		if !r.record.kept { // it must testify to no less than its earlier runs knew
			r.assumeFloors()
		}
		r.recovery.level, r.recovery.trusted = wire.Standing_STANDING_CONFIRMED, r.cfg.TrustDisk
	}
	r.keepRecord()
	r.learnRosterFloors()
}

const wentBackReason = "the data folder is an older copy of the one that this replica last used on this machine"

// noteElectors admits this run if it is among those who elected the leader of term.
func (r *Replica) noteElectors(term uint64, electors []uint64) {
	if s := &r.recovery; !s.admitted() && slices.Contains(electors, r.incarnation) && !r.missedAdmission(r.cfg.ID, r.incarnation, &wire.Mark{Term: term}) {
		s.level, s.admittedIn, r.gossip.urgent = wire.Standing_STANDING_ADMITTED, term, true
	}
}

// noteApplied looks in a committed entry for what this run is waiting for.
func (r *Replica) noteApplied(term, index uint64, e *wire.Entry) {
	s := &r.recovery
	if s.current() || s.caughtUp {
		return
	}
	elected := s.level == wire.Standing_STANDING_ADMITTED && term >= s.admittedIn
	proposed := s.resumed && r.role == raft.StateLeader && term == r.term
	at := &wire.Mark{Term: term, Index: index}
	if elected || proposed || slices.Contains(e.GetRejoins(), r.incarnation) && r.mayEnterAt(at) {
		r.markWhole(false)
		s.caughtUp, s.enteredAt, s.durableAt = true, at, r.walQueue.Written()
	}
}

func (r *Replica) stepResumption() {
	r.abandonEra()
	r.passFloors()
	r.settleTrust()
	if r.now-r.record.keptAt >= keepRecordEvery {
		r.keepRecord()
	}
	if !r.recovery.admitted() && r.voteIsNeeded() && r.mayResume() {
		r.recovery.resumed = true
		r.confirm()
		r.log.Info("voting again: the disk has not gone back, and a majority knows of no later run")
	}
}

func (r *Replica) stepRecovery() {
	if s := &r.recovery; !s.current() && s.caughtUp && r.walQueue.Synced() >= s.durableAt {
		s.resumed = false
		r.confirm()
		r.log.Info("confirmed by the cluster", "index", r.applied())
	}
}

func (r *Replica) confirm() {
	r.recovery.level, r.gossip.urgent = wire.Standing_STANDING_CONFIRMED, true
	r.election.heardLeaderAt, r.recovery.confirmedAt = r.now, r.now
	r.keepRecord()
	r.learnRosterFloors()
	r.repeatAck()
}

// onlyRestarted reports whether nobody has accused this replica since just after it caught up.
// Any verdict against it is then for its absence, and no reason to turn clients away.
func (r *Replica) onlyRestarted() bool {
	const accusationsLinger = time.Second
	_, quiet := r.health.Spell(r.cfg.ID, r.now)
	return r.recovery.confirmed() && !r.health.Accused(r.cfg.ID) && r.now-quiet < r.recovery.confirmedAt+accusationsLinger
}
