package node

import "time"

const (
	leastStepBytes = 128 << 10
	mostStepBytes  = 32 << 20
	// tolerableQueue is how much longer than the quickest a flush may take without being late.
	tolerableQueue = 3 * time.Millisecond
	// quickestLasts is how soon a disk that has become slower for good is taken as it is.
	quickestLasts = 5 * time.Minute
	leastRest     = time.Millisecond
	longestRest   = 250 * time.Millisecond
)

// flushSteps decides how much of a checkpoint goes to the disk at once, and how often, so that it
// gets only what the log leaves over. Late flushes first shrink the steps and then part them by
// longer and longer rests. The zero value is ready.
type flushSteps struct {
	bytes int64
	rest  time.Duration // to leave before the next chunk, unless the file is urgent

	quickest   time.Duration // what a flush costs with nothing in its way
	quickestAt time.Time
	urgentAt   time.Time // an urgent file is not flushed before this
}

// due reports whether to flush now. An urgent file goes on being written for half as long as the
// last flush took, so that it ends even where every sync has become slow, whatever its size.
func (s *flushSteps) due(unflushed int64, urgent bool, now time.Time) bool {
	return unflushed >= max(s.bytes, leastStepBytes) && (!urgent || now.After(s.urgentAt))
}

// flushed takes the time of a flush. That includes any wait for a processor, which no rest would shorten. So a rest
// needs the flush to be late by more than the replica's loop has lately been.
func (s *flushSteps) flushed(began time.Time, took, loopDelay time.Duration) {
	if s.quickest == 0 || took < s.quickest || began.Sub(s.quickestAt) > quickestLasts {
		s.quickest, s.quickestAt = took, began
	}
	switch limit := s.quickest + max(s.quickest, tolerableQueue); {
	case took > limit && s.bytes > leastStepBytes:
		s.bytes /= 2
	case took > limit+loopDelay:
		s.rest = min(max(2*s.rest, took), longestRest)
	case s.rest > leastRest:
		s.rest /= 2
	default:
		s.rest, s.bytes = 0, min(max(s.bytes+s.bytes/8, leastStepBytes), mostStepBytes)
	}
	s.urgentAt = began.Add(took + took/2)
}
