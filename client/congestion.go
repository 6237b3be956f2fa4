package client

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/routing"
)

// A writeWindow keeps an overload's excess in this client.
type writeWindow struct {
	scheduler *scheduler
	clock     clock

	rules   routing.Window
	outside []*call // writes that wait for room, oldest first; each is a blocked caller
}

// A turn is where a write stands with respect to the client's window; see routing.Window.
type turn uint8

const (
	notAsked turn = iota
	awaitingRoom
	inWindow
	resting // it was refused, and has given up its place until its retry is paid for
)

// enter reports whether c may be sent. If not, it is nudged when it may. Writes enter oldest first.
func (w *writeWindow) enter(c *call, now time.Time) bool {
	if c.class != write {
		return true
	}
	// A short disk refuses only puts, which would otherwise keep out the deletes.
	if c.turn == inWindow && c.failures > 0 && c.route.Copies() == 0 && !c.MayRun && !c.paid {
		w.leave(c)
		c.turn = resting
	}
	if c.turn == resting {
		if !c.paid || c.route.Copies() > 0 {
			return true // The retry budget paces it.
		}
		c.turn = notAsked
	}
	if c.turn == notAsked && len(w.outside) == 0 && w.rules.Room(1, w.clock.read(now)) > 0 {
		w.rules.Enter()
		c.turn = inWindow
	}
	if c.turn == notAsked {
		c.turn = awaitingRoom
		w.outside = append(w.outside, c)
	}
	if c.turn == awaitingRoom {
		w.fill(now)
	}
	return c.turn == inWindow
}

// fill lets in as many waiting writes as there is room for.
func (w *writeWindow) fill(now time.Time) {
	n := w.rules.Room(len(w.outside), w.clock.read(now))
	for _, c := range w.outside[:n] {
		w.rules.Enter()
		c.turn = inWindow
		w.scheduler.nudge(c)
	}
	clear(w.outside[:n])
	w.outside = w.outside[n:]
}

// leave is told that c has ended. It may be called many times.
func (w *writeWindow) leave(c *call) {
	switch c.turn {
	case awaitingRoom:
		i := slices.Index(w.outside, c)
		w.outside = slices.Delete(w.outside, i, i+1)
	case inWindow:
		w.rules.Leave()
		if len(w.outside) > 0 {
			w.fill(time.Now())
		}
	case notAsked, resting:
	}
	c.turn = notAsked
}

// answered is told of a call's result, and whether that shows congestion.
func (w *writeWindow) answered(c *call, congested bool, now time.Time) {
	if c.turn == inWindow {
		w.rules.Took(now.Sub(c.began))
		w.rules.Answered(congested, w.clock.read(now))
		w.leave(c)
	}
}

// widensAt returns when there will be more room even without an answer.
func (w *writeWindow) widensAt(now time.Time) time.Time {
	return w.clock.timeOf(w.rules.WidensAt(w.clock.read(now)))
}
