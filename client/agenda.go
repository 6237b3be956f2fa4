package client

import (
	"container/heap"
	"time"
)

// An agenda is a heap of the calls that are to be looked at by some time.
type agenda []appointment

type appointment struct {
	at   time.Time
	call *call
}

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].call.place, a[j].call.place = i+1, j+1
}

// Push and Pop are not used, since they would allocate.
func (agenda) Push(any) { panic("unused") }
func (agenda) Pop() any { panic("unused") }

// book replaces c's appointment. A zero time means none.
func (a *agenda) book(c *call, at time.Time) {
	switch i, last := c.place-1, len(*a)-1; {
	case !at.IsZero() && i < 0:
		*a = append(*a, appointment{at, c})
		c.place = len(*a)
		heap.Fix(a, last+1)
	case !at.IsZero():
		(*a)[i].at = at
		heap.Fix(a, i)
	case i >= 0:
		a.Swap(i, last)
		(*a)[last], *a, c.place = appointment{}, (*a)[:last], 0
		if i < last {
			heap.Fix(a, i)
		}
	}
}
