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
}

// harmfulRise is the least growth of a round trip that could double the p99 of a write, which is two
// round trips and a sync. Load and noise lengthen a quorum's slowest replies far more than they do
// anyone's quickest, so where they are at work this is out of their reach.
func harmfulRise(replyTail, sync time.Duration) time.Duration { return replyTail + sync/2 }

func (g *distanceGauge) answered(roundTrip time.Duration) {
	if g.shortest == 0 || roundTrip < g.shortest {
		g.shortest = roundTrip
	}
}

// distanceNorm is what a path is held to.
type distanceNorm struct {
	usual, mean time.Duration // a quorum's round trip, at the moment and on average
	harmful     time.Duration
	noise       time.Duration
	paired      bool // two replicas' paths are each mildly longer
}

// observe takes the latest round trip, of which the replica's quota explains so much.
//
// A write through a delayed door to a delayed leader meets the delay four times. So on a pair, a quarter of the
// harmful rise is enough. Where all paths have grown, nobody's quickest reply exceeds a quorum's average.
func (g *distanceGauge) observe(delay, excused time.Duration, n distanceNorm, elapsed, now time.Duration) {
	stands := func(level *time.Duration, rise time.Duration) bool {
		if g.shortest == 0 || delay <= g.shortest+rise+excused {
			*level = 0
			return false
		}
		*level += elapsed
		return *level >= queuePatience+queueWeight*drainFactor*min(n.noise, QuotaPeriod)
	}
	g.mild = stands(&g.mildLevel, max(n.harmful/4, n.mean))
	worse := delay > n.usual+n.harmful/8 // or else a quorum's paths have grown as much
	if stands(&g.level, max(n.harmful, n.usual)) || g.mild && n.paired && worse {
		g.until, g.delay, g.usual = now+accusationHold, delay, n.usual
	}
}

// pairedPaths reports whether two replicas' paths are mildly longer, and those of a quorum are not on the way to
// that. One that is plainly slow does not count, since its clients leave it.
func (d *Detector) pairedPaths(now time.Duration) bool {
	mild, unchanged := 0, 0
	for _, m := range d.members {
		if m.distance.mildLevel < queuePatience/2 {
			unchanged++
		}
		if m.distance.mild && !m.pauses.tripped(now) && !m.replies.tripped(now) && !m.behind.tripped(now) {
			mild++
		}
	}
	return mild >= 2 && unchanged >= d.quorum
}
