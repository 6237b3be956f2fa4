package checkpointer

import (
	"math"
	"time"
)

const (
	// ceilingLasts is how long a disk's ceiling is trusted. It then rises, so slowly at first that an unchanged
	// disk is hardly passed, and has doubled after ceilingDoubles.
	ceilingLasts   = 20 * time.Second
	ceilingDoubles = 30 * time.Second
	// leastShare of the log's rate is left to checkpoints by any ceiling, since a busy host can feign one.
	leastShare = 0.25
	// usablePart of what the log leaves goes to checkpoints. The rest is for the log's bursts, and the file system's own writes.
	usablePart = 5.0 / 6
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

// becameLate takes the rate that was being written when a late spell began.
func (c *ceiling) becameLate(rate float64, now time.Duration) {
	tookMoreLately := rate < cutFactor*c.rate && now-c.seenAt < ceilingLasts+ceilingDoubles
	if now < c.trustedUntil || tookMoreLately {
		return
	}
	c.seenAt = now
	lower, higher := min(c.rate, rate), max(c.rate, rate)
	if lower < cutFactor*higher {
		c.rate = rate
		return
	}
	c.rate = (lower + higher) / 2
	c.trustedUntil = now + ceilingLasts
}

// allows returns the most bytes a second that the log and a checkpoint should write together.
func (c *ceiling) allows(logRate float64, now time.Duration) float64 {
	if neverFound := c.trustedUntil == 0; neverFound {
		return math.Inf(1)
	}
	doubt := float64(max(now-c.trustedUntil, 0)) / float64(ceilingDoubles)
	spare := c.rate*(1+doubt*doubt) - logRate
	return logRate + max(usablePart*spare, leastShare*logRate)
}
