package serving

import "time"

// A staleness decides service.Status's Behind and Lagging. It goes by the effect, so one rule covers a stalled disk, a stuck state loop and
// any other cause. What delays a quorum too does not count, so the replicas are never all behind each other.
// A process that has yet to serve is never behind, since its first answer tells an operator that the next replica may go.
type staleness struct {
	behind    bool
	lagsUntil time.Duration
	served    bool
	until     time.Duration
	target    uint64 // a quorum had applied this entry
	targetAt  time.Duration
	heardAt   time.Duration // when a quorum last showed it to be behind
}

// update reports whether behind has changed.
func (s *staleness) update(stage Stage, applied uint64, quorumApplied func() uint64, now time.Duration) (changed bool) {
	s.served = s.served || stage == Serving
	if !s.served {
		return false
	}
	if applied >= s.target && now-s.targetAt >= sampleQuorumEvery {
		s.target, s.targetAt = quorumApplied(), now
	}
	var lag time.Duration
	if applied < s.target {
		lag = now - s.targetAt
	}
	overdue := false
	if s.behind || lag >= behindAfter {
		switch ofQuorum := quorumApplied(); {
		case ofQuorum == 0: // It may have gone.
			lag = 0
			overdue = s.behind && now-s.heardAt < unheardLasts
		case ofQuorum <= applied: // The target was reached, or its history has gone.
			s.target, lag = 0, 0
		case lag >= laggingAfter:
			s.heardAt = now
			overdue = true
		}
	}
	if lag >= laggingAfter {
		s.lagsUntil = now + behindAtLeast
	}
	endingACopy := s.behind && stage == Unconfirmed
	switch {
	case stage.catchingUp(), endingACopy, stage == Serving && overdue:
		s.until = now + behindAtLeast
	case stage != Serving:
		s.until = 0
	}
	was := s.behind
	s.behind = now < s.until
	return s.behind != was
}

func (s *staleness) lags(now time.Duration) bool { return now < s.lagsUntil }
