package frontend

import "time"

// A batch or round with crowdedCalls shows that more will come before the next can go.
const crowdedCalls = 2

// nextBatchAt is later after a crowded batch. Each goes to every peer, and most would only wait at the leader for a sync.
func (f *Frontend) nextBatchAt() time.Duration {
	if f.crowdedAt >= f.sentAt {
		return f.sentAt + 2*f.cfg.BatchSpacing
	}
	return f.sentAt + f.cfg.BatchSpacing
}

func (f *Frontend) nextRoundAt() time.Duration {
	return max(f.reads.askedAt, f.sentAt) + f.cfg.BatchSpacing
}

// GathersUntil returns when the next batch or round can go, if calls are coming faster than that. Otherwise the time has passed.
func (f *Frontend) GathersUntil() time.Duration {
	switch {
	case f.crowdedAt < max(f.sentAt, f.reads.askedAt):
		return f.view.Now
	case f.reads.askedAt < f.sentAt:
		return f.nextBatchAt()
	case f.nextBatchAt() > f.view.Now:
		return min(f.nextBatchAt(), f.nextRoundAt())
	}
	return f.nextRoundAt()
}

// noteSent is told of each batch and round.
func (f *Frontend) noteSent(calls int) {
	if calls >= crowdedCalls {
		f.crowdedAt = f.view.Now
	}
}
