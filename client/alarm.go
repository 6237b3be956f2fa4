package client

import "time"

// goneAfter is how long past its time a stopped timer has surely left the runtime's queue.
const goneAfter = 10 * time.Millisecond

// An alarm is a timer that is cheap to move. Moving one that the runtime still holds makes it look
// through all the timers of that processor, and in an outage every waiting call's context has one.
// So such a timer is left behind, and a new one made.
type alarm struct {
	ring     func() // must call rang, under the lock that guards the alarm
	timer    *time.Timer
	heldTill time.Time
}

func (a *alarm) set(at, now time.Time) {
	if a.timer != nil && now.After(a.heldTill) {
		a.timer.Reset(at.Sub(now))
	} else {
		a.stop()
		a.timer = time.AfterFunc(at.Sub(now), a.ring)
	}
	a.heldTill = at.Add(goneAfter)
}

func (a *alarm) rang() { a.heldTill = time.Time{} }

func (a *alarm) stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}
