package checkpointer

import (
	"cmp"
	"time"
)

const (
	// firstLimit, in bytes a second, is a little less than the smallest cloud disks take.
	firstLimit = 100e6
	// leastRate is what a checkpoint gets of a disk that has nothing to spare.
	leastRate = 1e6
	// ampleRate is enough for one that is not behind. The disk's limit can be found only by making the log wait.
	ampleRate = 30e6

	// reviewPeriod is longer than the periods by which disks are rationed. Within one of those, a burst seems to cost nothing.
	reviewPeriod = 200 * time.Millisecond
	// periodWeight is the latest period's part in the sustained rate.
	periodWeight = 0.25
	// The sustained rate is too high for settlingPeriods, since an idle disk takes a burst.
	settlingPeriods = 5
	// tolerableQueue is how much longer than the quickest a flush may take without being late, and
	// tolerableLateness how much of a period flushes may be late by in all.
	tolerableQueue    = 3 * time.Millisecond
	tolerableLateness = 0.05
	// The limit falls by a tenth at once, and after a second rises in steps that a log can hardly feel.
	cutFactor     = 0.9
	deepCutFactor = 0.7 // if every flush was late
	growthFactor  = 1.03
	cutLasts      = time.Second
	// quickestLasts is how soon a disk that has become slower for good is taken as it is.
	quickestLasts = 5 * time.Minute

	leastStepBytes = 128 << 10
	longestRest    = 250 * time.Millisecond
)

// A Pacer gives checkpoints what the log leaves of the disk. It belongs to whoever writes the chunks.
//
// It keeps one limit on the bytes a second of both together, a little under the rate at which flushes become
// late. The log takes what it needs, and chunks are spread evenly over the rest. The zero value is ready.
type Pacer struct {
	limit   float64
	growAt  time.Duration
	behind  bool
	ceiling ceiling
	// sustained is the rate of both together over the last few periods. That of one is often a sixth out.
	sustained float64
	periods   int // since the pacer was idle

	logged   int64 // the log's count of bytes, at the last chunk
	loggedAt time.Duration
	logRate  float64

	nextAt              time.Duration // when the chunks so far are paid for
	flushedAt, lastTook time.Duration

	quickest   time.Duration // what a flush costs with nothing in its way
	quickestAt time.Duration

	period period
}

type period struct {
	began, late time.Duration
	bytes       int64
	anyTimely   bool
}

// Wrote takes the size of a chunk, whether its file is Behind, and how many bytes the log has written in all.
func (p *Pacer) Wrote(bytes int, behind bool, logged int64, now time.Duration) {
	p.behind = behind
	if p.limit == 0 {
		p.limit = firstLimit
	}
	elapsed := now - p.loggedAt
	weight := min(float64(elapsed)/float64(reviewPeriod), 1)
	p.logRate = (1-weight)*p.logRate + float64(logged-p.logged)/max(elapsed, reviewPeriod).Seconds()
	p.period.bytes += logged - p.logged
	if wasIdle := now-max(p.nextAt, p.flushedAt) > reviewPeriod; wasIdle {
		p.period = period{began: now}
		p.sustained = 0
		p.periods = 0
	}
	p.period.bytes += int64(bytes)
	p.logged = logged
	p.loggedAt = now

	// Time that was lost is not made up for, beyond one step's.
	pay := time.Duration(float64(bytes) / p.rate() * float64(time.Second))
	p.nextAt = min(max(p.nextAt, now-p.timely())+pay, now+longestRest)
}

// rate is the checkpoint's share of the limit.
func (p *Pacer) rate() float64 { return max(p.limit-p.logRate, leastRate) }

// timely is the longest flush that is not late.
func (p *Pacer) timely() time.Duration { return p.quickest + max(p.quickest, tolerableQueue) }

// Rest is how long to leave the disk to the log before the next chunk, unless the file is urgent.
func (p *Pacer) Rest(now time.Duration) time.Duration { return max(p.nextAt-now, 0) }

// FlushDue reports whether to flush now. An urgent file goes on being written for half as long as the
// last flush took, so that it ends even where every sync has become slow, whatever its size.
func (p *Pacer) FlushDue(unflushed int64, urgent bool, now time.Duration) bool {
	gather := max(2*p.quickest, tolerableQueue)
	if urgent {
		gather = max(gather, p.lastTook/2)
	}
	return unflushed >= leastStepBytes && now-p.flushedAt >= gather
}

// Flushed takes the time of a flush. That includes any wait for a processor, which no rest would shorten,
// so the flush is late only by what exceeds the loop's recent delay.
func (p *Pacer) Flushed(took, loopDelay, now time.Duration) {
	if p.quickest == 0 || took < p.quickest || now-p.quickestAt > quickestLasts {
		p.quickest = took
		p.quickestAt = now
	}
	p.flushedAt = now
	p.lastTook = took
	late := max(took-p.timely()-loopDelay, 0)
	p.period.late += late
	p.period.anyTimely = p.period.anyTimely || late == 0
	if now-p.period.began >= reviewPeriod {
		p.review(now)
	}
}

func (p *Pacer) review(now time.Duration) {
	seconds := (now - p.period.began).Seconds()
	written := float64(p.period.bytes) / seconds
	p.sustained = (1-periodWeight)*cmp.Or(p.sustained, written) + periodWeight*written
	p.periods++
	limitWasUsed := written >= cutFactor*cutFactor*p.limit
	wantsMore := p.behind || p.rate() < ampleRate
	switch {
	case !p.period.anyTimely:
		p.limit = deepCutFactor * min(p.limit, written)
		p.growAt = now + cutLasts
	case p.period.late.Seconds() > tolerableLateness*seconds:
		if spellBegins := now >= p.growAt; spellBegins && p.periods > settlingPeriods {
			p.ceiling.becameLate(p.sustained, now)
		}
		p.limit = cutFactor * min(p.limit, written)
		p.growAt = now + cutLasts
	case now >= p.growAt && limitWasUsed && wantsMore:
		p.limit = growthFactor*max(p.limit, p.sustained) + leastRate
		if pastLastCut := now > p.growAt+2*cutLasts; pastLastCut { // The disk has become faster.
			p.limit *= growthFactor
		}
	}
	p.limit = min(p.limit, p.ceiling.allows(p.logRate, now))
	p.period = period{began: now}
}
