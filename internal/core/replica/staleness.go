package replica

import "time"

const (
	// A replica is behind once it has lacked for behindAfter an entry that a quorum has applied.
	behindAfter = time.Second
	// It is lagging after laggingAfter. A write that it takes then waits for all that it lacks, which may come at a tenth of the speed.
	laggingAfter = 200 * time.Millisecond
	// It stays either for behindAtLeast after it has caught up, since moving its watches is not free.
	behindAtLeast = time.Second
	// sampleQuorumEvery is how often a replica that keeps up takes a new target.
	sampleQuorumEvery = 50 * time.Millisecond
)

// A staleness decides service.Status's Behind and Lagging. It goes by the effect, so one rule covers a stalled disk, a stuck state loop and
// any other cause. What delays a quorum too does not count, so the replicas are never all behind each other.
// A run that has yet to serve is never behind, since its first answer tells an operator that the next replica may go.
type staleness struct {
	behind    bool
	lagsUntil time.Duration
	served    bool
	until     time.Duration
	target    uint64 // a quorum had applied this entry
	targetAt  time.Duration
}

// update reports whether behind has changed.
func (s *staleness) update(stage lifecycle, applied uint64, quorumApplied func() uint64, now time.Duration) (changed bool) {
	s.served = s.served || stage == lifeServing
	if !s.served {
		return false
	}
	if applied >= s.target && now-s.targetAt >= sampleQuorumEvery {
		s.target, s.targetAt = quorumApplied(), now
	}
	overdue := applied < s.target && now-s.targetAt >= behindAfter
	if overdue && quorumApplied() <= applied { // That quorum has gone, or its history has.
		s.target, overdue = 0, false
	}
	if applied < s.target && now-s.targetAt >= laggingAfter {
		s.lagsUntil = now + behindAtLeast
	}
	endingACopy := s.behind && stage == lifeUnconfirmed
	switch {
	case stage.catchingUp(), endingACopy, stage == lifeServing && overdue:
		s.until = now + behindAtLeast
	case stage != lifeServing:
		s.until = 0
	}
	was := s.behind
	s.behind = now < s.until
	return s.behind != was
}

func (s *staleness) lags(now time.Duration) bool { return now < s.lagsUntil }
