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

func (g *distanceGauge) observe(delay, usual, harmful, noise, elapsed, now time.Duration) {
	if g.shortest == 0 || delay <= g.shortest+harmful {
		g.level = 0
		return
	}
	g.level += elapsed
	g.delay, g.usual = delay, usual
	if g.level >= queuePatience+queueWeight*drainFactor*min(noise, QuotaPeriod) {
		g.until = now + accusationHold
	}
}
