package health

import "time"

// A rule says when one kind of delay is too much, given what is usual.
type rule struct {
	// A single delay beyond acute, plus four times the usual, is enough.
	acute time.Duration
	// A delay beyond margin, plus twice the usual, is late. Being late for more than the
	// tolerated share of the time is enough too, once the excess adds up to tolerance.
	margin    time.Duration
	tolerated float64
	tolerance time.Duration
	// In each window only so much lateness counts: one bad moment is not a pattern.
	mostAWindow time.Duration
}

const ms = time.Millisecond

var (
	// Healthy machines pause for 5 ms often and for 15 ms now and then. A replica that is
	// silent over 1% of the time is what a p99 sees.
	pauseRule = rule{acute: 25 * ms, margin: 4 * ms, tolerated: 0.01, tolerance: 60 * ms, mostAWindow: 20 * ms}
	// Lag follows every pause of the replica or its link, and takes a while to clear.
	lagRule = rule{acute: 60 * ms, margin: 6 * ms, tolerated: 0.02, tolerance: 100 * ms, mostAWindow: 20 * ms}
	// A busy state loop takes one long step after another, so only a wait far beyond a step counts.
	stallRule = rule{acute: 60 * ms, margin: 25 * ms, tolerated: 0.02, tolerance: 100 * ms, mostAWindow: 20 * ms}
	// A slow disk delays nobody while a quorum has good ones, and real disks are erratic.
	diskRule = rule{acute: 150 * ms, margin: 3 * ms, tolerated: 0.2, tolerance: 200 * ms, mostAWindow: 50 * ms}
)

const (
	// An accusation stands at least this long, so that those of a majority overlap.
	accusationHold = 150 * ms
	window         = 100 * ms
)

// A norm is what a quorum of replicas does better than.
type norm struct {
	now time.Duration
	// tail is the same for the worst hundredth of recent time. Where all machines pause
	// now and then, clients' p99 already includes that, and pausing as much is no fault.
	tail time.Duration
	// longest is the longest that most have made lately. The next may well be twice that.
	longest time.Duration
}

// explains is the longest single delay that would be no surprise.
func (n norm) explains() time.Duration { return max(4*n.now, 2*n.tail, 2*n.longest) }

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

func (g *gauge) observe(r rule, delay time.Duration, usual norm, elapsed, now time.Duration) {
	if now >= g.windowEnd {
		g.windowEnd, g.windowGain = now+window, 0
	}
	g.level = max(0, g.level-time.Duration(r.tolerated*float64(elapsed)))
	if delay > r.margin+2*max(usual.now, usual.tail) {
		gain := min(elapsed, r.mostAWindow-g.windowGain)
		g.windowGain += gain
		// The cap lets the level sink below tolerance soon after recovery.
		g.level = min(g.level+gain, r.tolerance+time.Duration(r.tolerated*float64(5*window)))
		g.delay, g.usual = delay, usual.now
	}
	if g.level > r.tolerance || delay > r.acute+usual.explains() {
		g.until = now + accusationHold
	}
}

// recursWithin is how soon a fault must come again to be a pattern, and not two accidents.
const recursWithin = 3 * time.Second

// longPauses watches for those that the noise could explain once, but hardly twice running. They are too
// few to fill a gauge, and still long enough for a p99 to see.
type longPauses struct {
	during   bool
	repeated bool
	forgetAt time.Duration
}

// observe reports whether the present silence is such a pause, and follows another.
func (p *longPauses) observe(silence time.Duration, usual norm, now time.Duration) bool {
	long := silence > max(pauseRule.acute, usual.explains())
	if long {
		if !p.during {
			p.repeated = now < p.forgetAt
		}
		p.forgetAt = now + recursWithin
	}
	p.during = long
	return long && p.repeated
}

const (
	// A reply is late beyond queueMargin, plus twice what a quorum's take.
	queueMargin = 2 * ms
	// Barely late replies must stay so for queueTolerance. Later ones count for more, up to queueWeight times.
	queueTolerance = 350 * ms
	queueWeight    = 6
	// A pause leaves a backlog, which a link that is 85% full takes about drainFactor times as long to clear.
	drainFactor = 6
)

// A standingDelay watches for replies that are all late. A burst or a backlog drains, and lets a
// prompt reply through, which clears the evidence. A long path or a link that is too narrow never does.
// It waits longer where machines normally pause, for as long as such a pause's backlog may last.
type standingDelay struct{ gauge }

func (s *standingDelay) observe(delay, usual, limit, normalPause, elapsed, now time.Duration) {
	if delay <= limit || limit <= 0 {
		s.level = 0
		return
	}
	s.level += time.Duration(float64(elapsed) * min(float64(delay)/float64(limit), queueWeight))
	s.delay, s.usual = delay, usual
	if s.level >= queueTolerance+queueWeight*drainFactor*min(normalPause, QuotaPeriod) {
		s.until = now + accusationHold
	}
}

// A recentMax is the greatest value of the present window and of the one before it.
type recentMax struct {
	present, previous time.Duration
	windowEnd         time.Duration
}

func (r *recentMax) observe(value, window, now time.Duration) {
	if now >= r.windowEnd {
		r.previous = r.present
		if now >= r.windowEnd+window {
			r.previous = 0
		}
		r.present = 0
		r.windowEnd = now + window
	}
	r.present = max(r.present, value)
}

func (r *recentMax) value(window, now time.Duration) time.Duration {
	r.observe(0, window, now)
	return max(r.present, r.previous)
}

// A tail estimates the delay that is exceeded a hundredth of the time, over a few seconds.
// It rises 99 times as fast while it is exceeded as it sinks while it is not.
type tail time.Duration

func (t *tail) observe(delay, elapsed time.Duration) {
	const sinkTime, floor, ceiling = 4 * time.Second, 100 * time.Microsecond, 50 * ms
	estimate, step := max(time.Duration(*t), floor), float64(min(elapsed, 10*ms))/float64(sinkTime)
	if delay > estimate {
		*t = tail(min(estimate+time.Duration(99*step*float64(estimate)), delay, ceiling))
	} else {
		*t = tail(estimate - time.Duration(step*float64(estimate)))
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
	best      time.Duration // about the least of the last few thousand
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
	if p.best == 0 || now-sentAt < p.best {
		p.best = now - sentAt
	}
	p.best += p.best / 4096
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
