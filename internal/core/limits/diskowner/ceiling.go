package diskowner

import (
	"math"
	"time"
)

// A ceiling remembers the rate at which a disk becomes late. A rationed disk gives no warning before it
// holds the log for tens of milliseconds, so that rate must not be sought often.
//
// One late spell may have any cause. A second at about the same rate shows the ceiling. One at a
// lower rate than the disk has lately taken shows nothing.
type ceiling struct {
	rate         float64
	seenAt       time.Duration
	trustedUntil time.Duration
}

// becameLate takes the rate that was being written when a late spell began, and reports whether that shows the ceiling.
func (c *ceiling) becameLate(rate float64, now time.Duration) (found bool) {
	tookMoreLately := rate < cutFactor*c.rate && now-c.seenAt < ceilingLasts+ceilingDoubles
	if now < c.trustedUntil || tookMoreLately {
		return false
	}
	c.seenAt = now
	lower, higher := min(c.rate, rate), max(c.rate, rate)
	if lower < cutFactor*higher {
		c.rate = rate
		return false
	}
	c.rate = (lower + higher) / 2
	c.trustedUntil = now + ceilingLasts
	return true
}

func (c *ceiling) found() bool { return c.trustedUntil != 0 }

// suffices is told of time in which no work was short of bytes. That raises no doubt, so a disk with enough is never probed.
func (c *ceiling) suffices(elapsed, now time.Duration) {
	if c.found() && now > c.trustedUntil {
		c.trustedUntil = min(c.trustedUntil+elapsed, now)
	}
}

// allows returns the most bytes a second that all classes should take together.
func (c *ceiling) allows(logRate float64, now time.Duration) float64 {
	if !c.found() {
		return math.Inf(1)
	}
	doubt := float64(max(now-c.trustedUntil, 0)) / float64(ceilingDoubles)
	spare := c.rate*(1+doubt*doubt) - logRate
	return logRate + max(usablePart*spare, shareBesideLog*logRate)
}
