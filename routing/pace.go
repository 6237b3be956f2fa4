package routing

import (
	"cmp"
	"math"
	"time"
)

// A pace is a token bucket for a backlog, and what the latest answers say of the room that the cluster has for it.
type pace struct {
	answers, span float64 // a count, and the seconds in which it was made; both decay over paceTime
	answeredAt    time.Duration
	run           float64       // of prompt answers; late ones shorten it
	untroubled    time.Duration // since the last mark; the wait for a very late answer counts for less

	// A rationed disk or processor gives no warning before every answer is late. So once the backlog has overrun the cluster,
	// its limit is well under the top rate that it had reached. Zero means that it has not.
	limit, top float64

	rate, tokens float64
	earnedAt     time.Duration
}

// begin is told that a backlog has been set aside.
func (p *pace) begin(now time.Duration) {
	p.limit, p.top, p.rate, p.tokens, p.earnedAt = 0, 0, 0, 0, now
}

func (p *pace) answered(took, calm, now time.Duration) {
	elapsed := now - cmp.Or(p.answeredAt, now)
	decay := math.Exp(-elapsed.Seconds() / paceTime.Seconds())
	p.answers, p.span, p.answeredAt = p.answers*decay+1, p.span*decay+(1-decay)*paceTime.Seconds(), now
	p.untroubled += scale(elapsed, min(lateFactor*float64(calm)/float64(max(took, 1)), 1))
	if took <= calm {
		p.run += min(elapsed.Seconds()/paceTime.Seconds()*paceRun, 1) // A busy client's many answers count no faster than time passes.
		return
	}
	// Some answers are late at any load. So each counts only for how late it is, and no time counts twice.
	p.run *= math.Exp(-float64(min(took-calm, elapsed)) / float64(minHedgeDelay/2))
	// A backlog that sent little, beside the client's other calls or in all, was not the cause.
	if p.run < leastShare*paceRun && p.top > max(2*leastShare*p.answerRate(), 1/minHedgeDelay.Seconds()) {
		p.limit, p.top = p.top*overrunShare, 0
	}
}

// answerRate is in calls a second.
func (p *pace) answerRate() float64 { return max(p.answers, 1) / max(p.span, staleAfter.Seconds()) }

// guess returns a capacity that grows for as long as no replica has a queue. So neither a fault that has ended, nor the late answers
// that a noisy machine always has, can keep a backlog from an idle cluster. It is small while an overload's effects must end, and
// reaches all the waiting calls in paceTime a little after drainWithin.
func (p *pace) guess(calls int) float64 {
	growth := func(d time.Duration) float64 { return math.Expm1(float64(min(d, unprovenLasts)) / float64(paceTime)) }
	return float64(calls) / paceTime.Seconds() * growth(p.untroubled) / growth(drainWithin+staleAfter)
}

// earn adds the tokens for the time that has passed, and sets a new rate. The bucket holds enough for a timer that is a little late.
func (p *pace) earn(rate float64, now time.Duration) {
	p.tokens = min(p.tokens+p.rate*(now-p.earnedAt).Seconds(), 1+p.rate*(minHedgeDelay/unitsPerDelay).Seconds())
	p.rate, p.top, p.earnedAt = rate, max(p.top, rate), now
}

func (p *pace) spend() { p.tokens = max(p.tokens-1, 0) }

// dueAt returns when there will be a token. It is for after earn.
func (p *pace) dueAt() time.Duration {
	return p.earnedAt + time.Duration(math.Ceil(max(1-p.tokens, 0)/p.rate*float64(time.Second)))
}
