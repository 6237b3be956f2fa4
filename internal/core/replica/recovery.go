package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A recovery is how far this run is trusted. A replica cannot tell that its disk is old, so
// every run starts unconfirmed, and has two ways in:
//
//   - The others commit an entry that names this run. That entry is later than anything an
//     earlier run acknowledged, and its quorum rules out any election that an earlier run's
//     vote could still decide. With it on its disk, the replica has forgotten nothing that matters.
//   - This run helps to elect a leader unanimously. Then no earlier promise can be
//     outstanding, so its acknowledgements count at once. Its vote counts when it holds an
//     entry of that leader's, and with it everything committed before.
type recovery struct {
	level wire.Standing

	admittedIn uint64 // the term of the unanimous election, if any
	caughtUp   bool
	durableAt  uint64 // the log record by which all that caughtUp stands for is on disk

	confirmedAt time.Duration
}

func (s *recovery) admitted() bool  { return s.level != wire.Standing_STANDING_UNCONFIRMED }
func (s *recovery) confirmed() bool { return s.level == wire.Standing_STANDING_CONFIRMED }

func (r *Replica) startRecovery(from datadir.Recovered) {
	// A founding vote is not enough: the founding may have been cut short, or have come too late.
	if r.cfg.TrustDisk && from.State.Whole && !from.State.Provisional && from.Base.Index+uint64(len(from.Entries)) > 0 {
		r.recovery.level = wire.Standing_STANDING_CONFIRMED
	}
}

// noteTerm ends the trust in this run if others have gone on without it, on an operator's
// word. Until their first entry is logged, their lineage does not show whether its history conflicts.
func (r *Replica) noteTerm(term uint64) {
	if r.recovery.admitted() && lineage.Era(term) > lineage.Era(r.term) {
		r.recovery, r.gossip.urgent = recovery{}, true
		r.updateServing()
	}
}

// noteElectors admits this run if it is among those who elected the leader of term.
func (r *Replica) noteElectors(term uint64, electors []uint64) {
	if s := &r.recovery; !s.admitted() && slices.Contains(electors, r.boot) {
		s.level, s.admittedIn, r.gossip.urgent = wire.Standing_STANDING_ADMITTED, term, true
	}
}

// noteApplied looks in a committed entry for what this run is waiting for.
func (r *Replica) noteApplied(term uint64, e *wire.Entry) {
	s := &r.recovery
	if s.confirmed() || s.caughtUp {
		return
	}
	if s.admitted() && term >= s.admittedIn || slices.Contains(e.GetRejoins(), r.boot) {
		r.markWhole(false)
		s.caughtUp, s.durableAt = true, r.walQueue.written
	}
}

func (r *Replica) stepRecovery() {
	if s := &r.recovery; !s.confirmed() && s.caughtUp && r.walQueue.synced >= s.durableAt {
		s.level, r.gossip.urgent = wire.Standing_STANDING_CONFIRMED, true
		r.election.heardLeaderAt, s.confirmedAt = r.now, r.now
		r.repeatAck()
		r.log.Info("confirmed by the cluster", "index", r.applied())
	}
}

// onlyRestarted reports whether nobody has accused this replica since just after it caught up.
// Any verdict against it is then for its absence, and no reason to turn clients away.
func (r *Replica) onlyRestarted() bool {
	const accusationsLinger = time.Second
	_, quiet := r.health.Spell(r.cfg.ID, r.now)
	return r.recovery.confirmed() && !r.health.Accused(r.cfg.ID) && r.now-quiet < r.recovery.confirmedAt+accusationsLinger
}
