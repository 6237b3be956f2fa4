package frontend

import "time"

// A batch or round with busyCalls shows that more will come before the next can go.
const busyCalls = 2

// A spacing says when the next batch of writes, and the next round of reads, may go.
//
//   - A call that comes alone waits for nothing.
//   - After a busy batch the spacing is double. Each goes to every peer, and most would only wait at the leader for a sync.
//   - After a busy batch a round waits for the next one's time, to share its packet.
//   - A costly write's turn does not count, or a run of turns would hold up all other calls.
type spacing struct {
	least            time.Duration
	batchAt, roundAt time.Duration
	busyUntil        time.Duration
}

func (s *spacing) sentBatch(calls int, now time.Duration) {
	s.batchAt = now + s.least
	if calls >= busyCalls {
		s.batchAt += s.least
		s.busyUntil, s.roundAt = s.batchAt, s.batchAt
	}
}

func (s *spacing) askedRound(calls int, now time.Duration) {
	s.roundAt = max(s.roundAt, now+s.least)
	if calls >= busyCalls {
		s.busyUntil = s.roundAt
	}
}

// EndSpacing lets the next batch and the next round go at once. It is for an owner that spaces the calls itself.
func (f *Frontend) EndSpacing() { f.spacing = spacing{least: f.spacing.least} }

// GathersUntil returns when the next batch or round can go, if calls are coming faster than that. Otherwise the time has passed.
func (f *Frontend) GathersUntil() time.Duration { return f.spacing.busyUntil }
