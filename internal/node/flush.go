package node

import "time"

const (
	leastStepBytes = 128 << 10
	mostStepBytes  = 32 << 20
	// tolerableQueue is how much longer than its quickest a flush may take before the steps shrink.
	tolerableQueue = 3 * time.Millisecond
)

// flushSteps decides how much of a checkpoint goes to the disk at once. One step is in flight at a
// time, and steps shrink when they are slow, so a checkpoint gets only what the log leaves of a busy
// disk. The zero value is ready.
type flushSteps struct {
	bytes    int64
	quickest time.Duration // what a flush costs with nothing in its way
	rested   time.Time
}

// due reports whether to flush now. An urgent file goes on being written for half as long as the
// last flush took, so that it ends even where every sync has become slow, whatever its size.
func (s *flushSteps) due(unflushed int64, urgent bool, now time.Time) bool {
	return unflushed >= max(s.bytes, leastStepBytes) && (!urgent || now.After(s.rested))
}

func (s *flushSteps) flushed(began time.Time, took time.Duration) {
	if s.quickest == 0 || took < s.quickest {
		s.quickest = took
	}
	if took > s.quickest+max(s.quickest, tolerableQueue) {
		s.bytes /= 2
	} else {
		s.bytes += s.bytes / 16
	}
	s.bytes = min(max(s.bytes, leastStepBytes), mostStepBytes)
	s.rested = began.Add(took + took/2)
}
