// Package clocktest is a simulated clock for testing the simulator's models without a cluster.
package clocktest

import (
	"slices"
	"sort"
	"time"
)

// A Clock calls functions in the order of their times. The zero value is at time zero.
type Clock struct {
	now    time.Duration
	events []event
}

type event struct {
	at time.Duration
	do func()
}

// Now is the time.
func (c *Clock) Now() time.Duration { return c.now }

// After schedules f, behind all that is due at the same time.
func (c *Clock) After(d time.Duration, f func()) {
	at := c.now + d
	i := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > at })
	c.events = slices.Insert(c.events, i, event{at, f})
}

// Run lets time pass until nothing is scheduled.
func (c *Clock) Run() {
	for len(c.events) > 0 {
		e := c.events[0]
		c.events = c.events[1:]
		c.now = e.at
		e.do()
	}
}
