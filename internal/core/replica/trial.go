package replica

import "time"

const (
	// A donor is timed over trialLasts, or over trialRoundTrips, in which its window has time to grow.
	// The result stands for trialStands times as long.
	trialLasts      = 250 * time.Millisecond
	trialRoundTrips = 16
	trialStands     = 20
)

// A trial times a donor of state. One that is in good standing can still be a poor donor,
// behind a link that carries the log but little more, and nothing but trying it shows that.
type trial struct {
	donor *peer
	since time.Duration
	bytes int
}

// A yield is the result of a peer's latest trial.
type yield struct {
	bytesASecond float64
	until        time.Duration
}

// timeDonor is told of each piece of state. At the end of a window, when nothing is on its way,
// it leaves a donor that has fallen short of the idle pace for one that is untried or was faster.
func (r *Replica) timeDonor(bytes int, windowEnded bool) {
	p, t := &r.fetcher, &r.fetcher.trial
	if t.donor != p.donor {
		*t = trial{donor: p.donor, since: p.askedAt}
	}
	lasts := max(trialLasts, trialRoundTrips*min(r.roundTrip(p.donor), p.firstTook))
	if t.bytes += bytes; !windowEnded || p.tied() || r.now-t.since < lasts {
		return
	}
	best := float64(t.bytes) / (r.now - t.since).Seconds()
	p.donor.yield, *t = yield{best, r.now + trialStands*lasts}, trial{}
	if best >= 0.9*float64(r.limits.CopyBytesASecond) {
		return
	}
	best *= 1.25 // a change costs a few round trips
	for _, other := range r.peers {
		switch y := other.yield; {
		case r.unsuitableDonor(other):
		case best*r.roundTrip(other).Seconds() > float64(r.limits.FetchBytes): // it sends at most a window in a round trip
		case r.now >= y.until:
			p.donor, p.window = other, 0
			return
		case y.bytesASecond > best:
			p.donor, p.window, best = other, 0, y.bytesASecond
		}
	}
}
