package client

import (
	"slices"
	"time"
)

// The window of writes keeps an overload's excess in this client. Its rules are in package routing.

// A turn is where a write stands with respect to the client's window; see routing.Window.
type turn uint8

const (
	notAsked turn = iota
	awaitingRoom
	inWindow
)

// enterWindow reports whether c may be sent. If not, it is nudged when it may. Writes enter oldest first.
func (r *router) enterWindow(c *call, now time.Time) bool {
	if c.class != write {
		return true
	}
	if c.turn == notAsked && len(r.outside) == 0 && r.window.Room(1, r.clock(now)) > 0 {
		r.window.Enter()
		c.turn = inWindow
	}
	if c.turn == notAsked {
		c.turn = awaitingRoom
		r.outside = append(r.outside, c)
	}
	if c.turn == awaitingRoom {
		r.fillWindow(now)
	}
	return c.turn == inWindow
}

// fillWindow lets in as many waiting writes as there is room for.
func (r *router) fillWindow(now time.Time) {
	n := r.window.Room(len(r.outside), r.clock(now))
	for _, c := range r.outside[:n] {
		r.window.Enter()
		c.turn = inWindow
		r.nudge(c)
	}
	clear(r.outside[:n])
	r.outside = r.outside[n:]
}

// leaveWindow is told that c has ended. It may be called many times.
func (r *router) leaveWindow(c *call) {
	switch c.turn {
	case awaitingRoom:
		i := slices.Index(r.outside, c)
		r.outside = slices.Delete(r.outside, i, i+1)
	case inWindow:
		r.window.Leave()
		if len(r.outside) > 0 {
			r.fillWindow(time.Now())
		}
	case notAsked:
	}
	c.turn = notAsked
}
