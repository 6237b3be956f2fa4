package health

import "time"

// A flicker finds a longer path that comes in spells too short to judge one by one. Any busy replica has late replies, but
// pauses and queues make each late by another amount, and a path makes all late by the same.
type flicker struct {
	latest time.Duration // a round trip that has yet to be weighed, or zero
	rise   time.Duration // of the last late one
	score  float64       // late replies that were like the one before, less those that were not
}

const (
	// Two rises are alike within one part in alikePart.
	alikePart       = 8
	flickerToAccuse = 24
	// The score falls by flickerFades in a second.
	flickerFades = 4
)

// observe is told the path's best round trip, and the least rise that matters. It reports whether a new reply is one too many.
func (f *flicker) observe(shortest, harmful, elapsed time.Duration) bool {
	rise := f.latest - shortest
	f.latest, f.score = 0, max(f.score-flickerFades*elapsed.Seconds(), 0)
	if rise <= harmful {
		return false
	}
	// A long queue changes by only a small share at a time, and a step that large shows as a silence anyway.
	alike := (rise-f.rise).Abs() <= rise/alikePart && rise <= 2*pauseRule.margin
	if f.rise = rise; !alike {
		f.score--
		return false
	}
	f.score = min(f.score+1, flickerToAccuse+1)
	return f.score >= flickerToAccuse
}
