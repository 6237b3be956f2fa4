package memlog

import (
	"sort"
	"time"
)

// Progress is remembered at this grain, and for so many marks: over four seconds, which is longer than a far replica may lag.
const (
	markEvery = time.Millisecond
	maxMarks  = 4096
)

type appliedMark struct {
	index uint64
	at    time.Duration
}

// MarkApplied records that the entries up to index have been applied.
func (l *Log) MarkApplied(index uint64, now time.Duration) {
	if n := len(l.applied); n > 0 && now-l.applied[n-1].at < markEvery {
		l.applied[n-1].index = index
		return
	}
	if l.applied = append(l.applied, appliedMark{index, now}); len(l.applied) > maxMarks {
		l.applied = l.applied[1:]
	}
}

// LagOf is how long ago the entry after index was applied, or zero if it has not been.
func (l *Log) LagOf(index uint64, now time.Duration) time.Duration {
	if i := sort.Search(len(l.applied), func(i int) bool { return l.applied[i].index > index }); i < len(l.applied) {
		return now - l.applied[i].at
	}
	return 0
}
