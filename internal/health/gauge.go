package health

import "time"

// A rule says when one kind of delay is too much, given what is usual.
type rule struct {
	// A single delay beyond acute, plus four times the usual, is enough.
	acute time.Duration
	// A delay beyond margin, plus twice the usual, is late. Being late for more than the
	// tolerated share of the time is enough too, once the excess adds up to patience.
	margin    time.Duration
	tolerated float64
	patience  time.Duration
}

var (
	// Healthy machines pause for 5 ms often and for 15 ms now and then. A replica that is
	// late over 1% of the time is what a p99 sees.
	replyRule = rule{acute: 30 * time.Millisecond, margin: 4 * time.Millisecond, tolerated: 0.01, patience: 60 * time.Millisecond}
	// Lag follows every pause of the replica or its link, and takes a while to clear.
	lagRule = rule{acute: 60 * time.Millisecond, margin: 5 * time.Millisecond, tolerated: 0.02, patience: 80 * time.Millisecond}
	// A slow disk delays nobody while a quorum has good ones, and real disks are erratic.
	diskRule = rule{acute: 150 * time.Millisecond, margin: 3 * time.Millisecond, tolerated: 0.1, patience: 80 * time.Millisecond}
)

const (
	// An accusation stands at least this long, so that those of a majority overlap.
	accusationHold = 150 * time.Millisecond

	// In each window only so much lateness counts: one bad moment is not a pattern.
	window          = 100 * time.Millisecond
	latenessAWindow = 20 * time.Millisecond
)

// A gauge watches one kind of delay of one replica. It is a leaky bucket that fills with
// time spent late. An average would learn gradual decay as normal, and a count of slow
// events would miss a freeze, which has none.
type gauge struct {
	level        time.Duration
	windowEnd    time.Duration
	windowGain   time.Duration
	until        time.Duration
	delay, usual time.Duration // the evidence: the latest delay that was late
}

func (g *gauge) observe(r rule, delay, usual, elapsed, now time.Duration) {
	if now >= g.windowEnd {
		g.windowEnd, g.windowGain = now+window, 0
	}
	g.level = max(0, g.level-time.Duration(r.tolerated*float64(elapsed)))
	if excess := delay - (r.margin + 2*usual); excess > 0 {
		gain := min(elapsed, excess, latenessAWindow-g.windowGain)
		g.windowGain += gain
		// The cap lets the level sink below patience within a second of recovery.
		g.level = min(g.level+gain, r.patience+time.Duration(r.tolerated*float64(time.Second)))
		g.delay, g.usual = delay, usual
	}
	if g.level > r.patience || delay > r.acute+4*usual {
		g.until = now + accusationHold
	}
}

func (g *gauge) tripped(now time.Duration) bool { return now < g.until }

// maxProbes bounds the unanswered probes remembered for one replica. Only the oldest matter.
const maxProbes = 64

// probes times one replica's answers. An unanswered probe counts by its age, so a replica
// that has frozen looks worse with every moment.
type probes struct {
	pending   []time.Duration // when each was sent, oldest first
	roundTrip time.Duration
	excusedTo time.Duration // the observer's own latest pause ended here
	excused   time.Duration // and was this long
}

func (p *probes) sent(now time.Duration) {
	if len(p.pending) < maxProbes {
		p.pending = append(p.pending, now)
	}
}

func (p *probes) answered(sentAt, now time.Duration) {
	n := 0
	for n < len(p.pending) && p.pending[n] <= sentAt {
		n++
	}
	p.pending = append(p.pending[:0], p.pending[n:]...)
	p.roundTrip = p.age(sentAt, now)
}

func (p *probes) excuse(length, now time.Duration) { p.excused, p.excusedTo = length, now }

func (p *probes) age(sentAt, now time.Duration) time.Duration {
	if sentAt < p.excusedTo {
		return max(now-p.excusedTo, now-sentAt-p.excused)
	}
	return max(0, now-sentAt)
}

func (p *probes) delay(now time.Duration) time.Duration {
	if len(p.pending) == 0 {
		return p.roundTrip
	}
	return max(p.roundTrip, p.age(p.pending[0], now))
}
