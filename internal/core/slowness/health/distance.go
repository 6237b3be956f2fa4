package health

import "time"

// A distanceGauge watches for a path that has grown longer, by too little for the rule on standing delay.
// A write crosses the leader's links in two round trips, so on fast machines a millisecond can double its time.
//
// It looks at the least round trip of a spell, which neither pauses nor a queue that drains can raise. The
// yardstick is the link's own best, since a replica that has always been far away is not a sick one.
type distanceGauge struct {
	gauge
	shortest time.Duration // of all round trips to this run of the replica

	mildLevel time.Duration // like level, for a rise that is harmful only on a pair
	mild      bool          // that has lasted as long as an accusation needs

	// The probes answered since the last that was not even mildly late.
	answers           int
	quickest, slowest time.Duration
	brief             bool // the mild rise has lasted long enough to count if it recurs
	spells            recurrence

	flicker flicker
}

const (
	// A spell that is too short for an accusation counts towards one if it lasts this fraction as long,
	// and for so many probes. A shorter one is what any busy replica has.
	briefFraction = 8
	briefAnswers  = 4
	// That takes spellsToAccuse of them. Each is remembered for spellMemory times its length, so that they fill
	// more of the time than a p99 overlooks, and at most for maxSpellGap.
	spellsToAccuse = 3
	spellMemory    = 30
	maxSpellGap    = 4 * time.Second
)

// A recurrence counts spells that follow each other closely.
type recurrence struct {
	count    int
	during   bool
	forgetAt time.Duration
}

// observe takes the length of the present spell, or zero. It reports whether that is one too many.
func (r *recurrence) observe(length, now time.Duration) bool {
	if length == 0 {
		return false
	}
	if now >= r.forgetAt {
		r.count = 0
	}
	if !r.during {
		r.count++
	}
	r.during, r.forgetAt = true, max(r.forgetAt, now+min(spellMemory*length, maxSpellGap))
	return r.count >= spellsToAccuse
}

// harmfulRise is the least growth of a round trip that could double the p99 of a write, which is two
// round trips and a sync. Load and noise lengthen a quorum's slowest replies far more than they do
// anyone's quickest, so where they are at work this is out of their reach.
func harmfulRise(replyTail, sync time.Duration) time.Duration { return replyTail + sync/2 }

func (g *distanceGauge) answered(roundTrip time.Duration) {
	g.flicker.latest = roundTrip
	if g.answers++; g.answers == 1 {
		g.quickest, g.slowest = roundTrip, roundTrip
	}
	g.quickest, g.slowest = min(g.quickest, roundTrip), max(g.slowest, roundTrip)
	if g.shortest == 0 || roundTrip < g.shortest {
		g.shortest = roundTrip
	}
}

// distanceNorm is what a path is held to.
type distanceNorm struct {
	usual, mean time.Duration // a quorum's round trip, at the moment and on average
	harmful     time.Duration
	normalPause time.Duration
	paired      bool // two replicas' paths are each mildly longer
	briefly     bool // the same, for a brief spell
}

// tolerance is how long a path must stay longer.
func (n distanceNorm) tolerance() time.Duration {
	return queueTolerance + queueWeight*drainFactor*min(n.normalPause, QuotaPeriod)
}

// observe takes the latest round trip, of which the replica's quota explains so much.
//
// A write through a delayed frontend to a delayed leader meets the delay four times. So on a pair, a quarter of the
// harmful rise is enough. Where all paths have grown, nobody's quickest reply exceeds a quorum's average.
func (g *distanceGauge) observe(delay, excused time.Duration, n distanceNorm, elapsed, now time.Duration) {
	stands := func(level *time.Duration, rise time.Duration) bool {
		if g.shortest == 0 || delay <= g.shortest+rise+excused {
			*level = 0
			return false
		}
		*level += elapsed
		return *level >= n.tolerance()
	}
	g.mild = stands(&g.mildLevel, max(n.harmful/4, n.mean))
	worse := delay > n.usual+n.harmful/8 // or else a quorum's paths have grown as much
	lasts := stands(&g.level, max(n.harmful, n.usual)) || g.mild && n.paired && worse

	if g.mildLevel == 0 {
		g.answers, g.spells.during = 0, false
	}
	brief := n.tolerance() / briefFraction
	g.brief = g.mildLevel >= brief && g.answers >= briefAnswers
	var spell time.Duration
	// A link that is nearly full has such spells too. But a queue wanders, where a path grows by one step.
	step := g.slowest-g.quickest <= g.quickest-g.shortest
	if g.brief && worse && (g.level >= brief || n.briefly) && (step || g.spells.during) {
		spell = g.mildLevel
	}
	flickers := g.flicker.observe(g.shortest, max(n.harmful, n.usual)+excused, elapsed)
	if recurs := g.spells.observe(spell, now); recurs || lasts || flickers {
		g.until, g.delay, g.usual = now+accusationHold, delay, n.usual
	}
}

// pairedPaths reports whether two replicas' paths are mildly longer, and those of a quorum are not on the way to
// that. One that is plainly slow does not count, since its clients leave it.
func (d *Detector) pairedPaths(tolerance time.Duration, longer func(*distanceGauge) bool, now time.Duration) bool {
	mild, unchanged := 0, 0
	for _, m := range d.members {
		if m.distance.mildLevel < tolerance/2 {
			unchanged++
		}
		if longer(&m.distance) && !m.pauses.tripped(now) && !m.replies.tripped(now) && !m.behind.tripped(now) {
			mild++
		}
	}
	return mild >= 2 && unchanged >= d.quorum
}
