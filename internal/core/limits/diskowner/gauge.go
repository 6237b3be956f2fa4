package diskowner

import (
	"cmp"
	"time"
)

// A gauge decides how many bytes a second the disk is given: the limit.
//
// The limit rests a little under the rate that was stated or proven. It falls while flushes are late, and returns when
// they are not. It goes higher only for work that is short of bytes, since a rationed disk shows its rate only by holding up the log.
type gauge struct {
	stated, modest float64

	limit   float64
	growAt  time.Duration
	ceiling ceiling

	proven  float64
	best    float64 // the most that proven has been
	proving tally
	busy    time.Duration // the part of that period that the log has spent in long syncs

	// These describe the present run of flushes.
	period      tally
	late        time.Duration // in this period
	anyTimely   bool
	sustained   float64 // the rate over the last few periods
	flushesFrom time.Duration
	flushedAt   time.Duration
	lastTook    time.Duration

	quickest   time.Duration // what a flush costs with nothing in its way
	quickestAt time.Duration
}

type tally struct {
	began time.Duration
	bytes float64
}

func (t tally) rate(now time.Duration) float64 { return t.bytes / (now - t.began).Seconds() }

func newGauge(cfg Config, now time.Duration) gauge {
	g := gauge{stated: cfg.Stated, modest: cfg.Modest, proven: cfg.Learnt.Proven, best: cfg.Learnt.Proven, proving: tally{began: now}, flushedAt: now - provingPeriod}
	if cfg.Learnt.Ceiling > 0 {
		g.ceiling = ceiling{rate: cfg.Learnt.Ceiling, seenAt: now, trustedUntil: now + ceilingLasts}
	}
	g.limit = g.safe()
	return g
}

// known reports whether the limit is more than a guess.
func (g *gauge) known() bool { return g.stated > 0 || g.ceiling.found() }

// capacity is the disk's rate when it is well. No fault lowers it below a modest disk's, so the floors that derive from it outlast one.
func (g *gauge) capacity() float64 { return cmp.Or(usablePart*g.stated, max(g.proven, g.modest)) }

// shown is the part that may be used of the most that the disk is known to have taken. It assumes nothing.
func (g *gauge) shown() float64 { return usablePart * cmp.Or(g.stated, g.best) }

// safe is the limit that needs no probing.
func (g *gauge) safe() float64 {
	return cmp.Or(usablePart*g.stated, max(usablePart*g.proven, g.modest))
}

// rate is the limit in force. A cut lapses once there have been no flushes to renew it.
func (g *gauge) rate(logRate float64, now time.Duration) float64 {
	if now-g.flushedAt >= provingPeriod {
		g.limit = g.safe()
	}
	g.limit = min(g.limit, g.ceiling.allows(logRate, now))
	if g.stated > 0 {
		g.limit = min(g.limit, g.safe())
	}
	return max(g.limit, leastShare*g.modest)
}

// synced is stored, for the log.
func (g *gauge) synced(bytes int, took, now time.Duration) {
	if took >= busySync {
		g.busy += took
	}
	g.stored(bytes, now)
}

// stored counts bytes that the disk has taken.
func (g *gauge) stored(bytes int, now time.Duration) {
	g.period.bytes += float64(bytes)
	g.proving.bytes += float64(bytes)
	if now-g.proving.began < provingPeriod {
		return
	}
	rate := g.proving.rate(now)
	wasFull := g.busy.Seconds() > cutFactor*(now-g.proving.began).Seconds() && rate > cutFactor*g.proven
	g.proving, g.busy = tally{began: now}, 0
	g.proven = max(g.proven, rate)
	g.best = max(g.best, g.proven)
	switch {
	case wasFull: // An overload has shown the ceiling, so no flush need seek it. If a fault has feigned it, other work soon passes it.
		g.ceiling = ceiling{rate: g.proven, seenAt: now, trustedUntil: now + ceilingLasts}
	case g.ceiling.found() && cutFactor*rate > g.ceiling.rate:
		g.ceiling = ceiling{}
	}
}

// flushed takes the time of a flush. That includes any wait for a processor, which no pacing would shorten,
// so the flush is late only by what exceeds the loop's recent delay. With short, the work wants more than the limit leaves it.
func (g *gauge) flushed(took, loopDelay time.Duration, short bool, now time.Duration) {
	if wasIdle := now-took-g.flushedAt >= provingPeriod; wasIdle {
		g.flushesFrom, g.sustained = now, 0
		g.beginPeriod(now)
	}
	if g.quickest == 0 || took < g.quickest || now-g.quickestAt > quickestLasts {
		g.quickest, g.quickestAt = took, now
	}
	g.flushedAt, g.lastTook = now, took
	late := max(took-g.quickest-max(g.quickest, tolerableQueue)-loopDelay, 0)
	g.late += late
	g.anyTimely = g.anyTimely || late == 0
	if now-g.period.began >= reviewPeriod {
		g.review(short, now)
		g.beginPeriod(now)
	}
}

func (g *gauge) beginPeriod(now time.Duration) {
	g.period, g.late, g.anyTimely = tally{began: now}, 0, false
}

func (g *gauge) review(short bool, now time.Duration) {
	elapsed, written := now-g.period.began, g.period.rate(now)
	g.sustained = (1-periodWeight)*cmp.Or(g.sustained, written) + periodWeight*written
	if !short {
		g.ceiling.suffices(elapsed, now)
	}
	switch {
	case !g.anyTimely:
		g.limit = cutFactor * cutFactor * cutFactor * min(g.limit, written)
		g.growAt = now + cutLasts
	case g.late.Seconds() > tolerableLateness*elapsed.Seconds():
		// An idle disk takes a burst, so the rate of the first periods is too high.
		spellBegins, settled := now >= g.growAt, now-g.flushesFrom > cutLasts
		if spellBegins && settled && g.ceiling.becameLate(g.sustained, now) {
			g.proven = g.ceiling.rate
		}
		g.limit = cutFactor * min(g.limit, written)
		g.growAt = now + cutLasts
	case now < g.growAt:
	case short && 2*written >= g.limit: // Up to a third of the time goes in flushes.
		g.limit = g.grown(now)
	default:
		g.limit = max(g.limit, min(g.grown(now), g.safe()))
	}
}

func (g *gauge) grown(now time.Duration) float64 {
	limit := growthFactor*max(g.limit, g.sustained) + leastShare*g.modest
	if pastLastCut := now > g.growAt+2*cutLasts; pastLastCut { // The disk has become faster.
		limit *= growthFactor
	}
	return limit
}

// gather is how long writes should be collected for one flush. Work that is short of bytes goes on for half as long as
// the last flush took, so that it ends even where every flush has become slow, whatever its size.
func (g *gauge) gather(pressing bool) time.Duration {
	gather := max(2*g.quickest, tolerableQueue)
	if pressing {
		return max(gather, g.lastTook/2)
	}
	return gather
}
