package lease

import (
	"slices"
	"time"
)

const (
	usualTick   = UsualTickMillis * time.Millisecond
	longestTick = LongestTickMillis * time.Millisecond
	// A slow commit is remembered for paceMemory times its length. So stalls that recur, but too rarely
	// to be counted, cost the clock less than one part in paceMemory.
	paceMemory = 10
	// A tick may count for so many commits, which is enough for a change of leader.
	commitsATick = 8
	// A quorum that has been silent for so many commits is not merely slow. A change of leader does not silence it.
	commitsASilence = 2
	// returnWithin is how long holders have to come back after a long tick. No lease that is renewed during or after it ends sooner.
	returnWithin = 2500 * time.Millisecond
)

// A Timekeeper says how much of the time since the last tick the next may count. Every replica keeps one, so that a
// new leader knows the pace of commits. Times are offsets on the replica's monotonic clock. The zero value is ready.
//
// Time counts in full while the cluster works, however slowly. But a holder cannot renew during an outage, so that counts
// for no more than a tick usually may. A wait is an outage if it is far longer than any recent commit, if no quorum was
// heard for much of it, or if this replica did not run, which is also how a jump of its clock looks.
type Timekeeper struct {
	ranAt time.Duration
	since time.Duration // no earlier time counts
	pace  peak          // of the time that a commit takes
	// These are of what long ticks have counted beyond the usual.
	latest peak
	recent []peak // in falling order

	silent     bool // no quorum is heard
	silentFrom time.Duration
	outageAt   time.Duration // the latest moment of a silence that was too long
}

// A peak is the highest of some values, each of which lapses.
type peak struct{ value, until time.Duration }

func (p *peak) at(now time.Duration) time.Duration {
	if now > p.until {
		return 0
	}
	return p.value
}

// note keeps a lower value only if it outlasts the one that it has.
func (p *peak) note(value, until time.Duration) {
	if value >= p.value || until >= p.until {
		*p = peak{value, until}
	}
}

// Running must be called whenever the replica runs, which it does many times a second.
func (k *Timekeeper) Running(now time.Duration) {
	if now-k.ranAt > usualTick {
		k.since = now - usualTick
	}
	k.ranAt = now
}

// Hearing is told, as often as Running, whether the replica hears a quorum.
func (k *Timekeeper) Hearing(quorum bool, now time.Duration) {
	if !k.silent {
		k.silent, k.silentFrom = !quorum, now
		return
	}
	silence := now - k.silentFrom
	if silence > max(usualTick, commitsASilence*k.pace.at(k.silentFrom)) {
		k.outageAt = now
	}
	k.silent = !quorum
}

// Paced is told how long a leader has waited for a commit.
func (k *Timekeeper) Paced(took, now time.Duration) {
	if took <= longestTick {
		k.pace.note(took, now+paceMemory*took)
	}
}

// Witnessed returns the time between two moments, less any from before this replica last stopped running.
func (k *Timekeeper) Witnessed(from, to time.Duration) time.Duration {
	return max(to-max(from, k.since), 0)
}

// Ticked is told that a tick has been applied, and how much it counted.
func (k *Timekeeper) Ticked(counted, now time.Duration) {
	if excess := counted - usualTick; excess > 0 {
		k.latest.note(excess, now+usualTick)
		k.recent = slices.DeleteFunc(k.recent, func(p peak) bool { return p.at(now) <= excess })
		k.recent = append(k.recent, peak{excess, now + returnWithin})
	}
}

// longest is the most that a tick may count, if it is measured from a time.
func (k *Timekeeper) longest(from time.Duration) time.Duration {
	if from < k.outageAt {
		return usualTick
	}
	return min(max(usualTick, commitsATick*k.pace.at(from)), longestTick)
}

// Count returns how much of the time from the last tick until now is to be logged. It is never more than has passed.
func (k *Timekeeper) Count(from, now time.Duration) time.Duration {
	return min(k.Witnessed(from, now), k.longest(from))
}

// Grace is how far expiry should lag behind the clock after a long tick. A holder may wait for the answer to one renewal
// before it sends the next, and each may take as long as that tick did. One that gave up needs time to come back.
func (k *Timekeeper) Grace(now time.Duration) time.Duration {
	highest := 2 * k.latest.at(now)
	for _, p := range k.recent {
		highest = max(highest, p.at(now))
	}
	return highest
}
