package frontend

import "time"

// A batch or round with crowdedCalls shows that more will come before the next can go.
const crowdedCalls = 2

// A spacing says when the next batch of writes, and the next round of reads, may go.
//
//   - A call that comes alone waits for nothing.
//   - After a crowded batch the spacing is double. Each goes to every peer, and most would only wait at the leader for a sync.
//   - After a crowded batch a round waits for the next one's time, to share its packet.
//   - Otherwise a round waits only while the last is unanswered. Callers who await that answer can add nothing to the next.
//   - A costly write's turn does not count, or a run of turns would hold up all other calls.
type spacing struct {
	least   time.Duration
	batchAt time.Duration
	roundAt time.Duration // zero once the last round has been answered

	crowdedBatch, crowdedRound bool // the last one was
}

func (s *spacing) sentBatch(calls int, now time.Duration) {
	s.batchAt = now + s.least
	if s.crowdedBatch = calls >= crowdedCalls; s.crowdedBatch {
		s.batchAt += s.least
	}
}

func (s *spacing) askedRound(calls int, now time.Duration) {
	s.roundAt, s.crowdedRound = now+s.least, calls >= crowdedCalls
}

func (s *spacing) answeredRound() { s.roundAt = 0 }

func (s *spacing) nextRoundAt() time.Duration {
	if s.crowdedBatch {
		return max(s.roundAt, s.batchAt)
	}
	return s.roundAt
}

// GathersUntil returns when the next batch or round can go, if calls are coming faster than that. Otherwise the time has passed.
func (f *Frontend) GathersUntil() time.Duration {
	s := f.spacing
	if !s.crowdedRound {
		s.roundAt = 0
	}
	return s.nextRoundAt()
}
