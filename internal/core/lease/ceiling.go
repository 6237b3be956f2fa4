package lease

import "time"

// UnknownCeiling is what a leader reports until a tick of its own is committed.
const UnknownCeiling = -1

// A Ceiling bounds what the logged clock can read once the time up to now has been logged, by whichever leader.
// It lasts for one term. Times are offsets on the leader's monotonic clock. The zero value is ready.
//
// Leaders differ on what they count, but none counts time from before the last tick in its log was proposed, or more than
// longestTick at once. Only a tick's proposer knows how early that was. So only this leader's own ticks give a bound.
type Ceiling struct{ previous, latest ownTick }

type ownTick struct {
	index uint64 // zero if there is none
	clock int64  // once it is applied
	at    time.Duration
}

func (t ownTick) clockBy(now time.Duration) int64 {
	return t.clock + min(now-t.at, longestTick).Milliseconds()
}

// Proposed is told of a tick, and of the clock after it. The one before must be committed.
func (c *Ceiling) Proposed(index uint64, clock int64, at time.Duration) {
	c.previous = c.latest
	c.latest = ownTick{index, clock, at}
}

// At returns the bound, or UnknownCeiling.
func (c *Ceiling) At(commit uint64, now time.Duration) int64 {
	switch {
	case c.latest.index != 0 && c.latest.index <= commit:
		return c.latest.clockBy(now)
	case c.previous.index != 0:
		return max(c.previous.clockBy(now), c.latest.clockBy(now))
	}
	return UnknownCeiling
}
