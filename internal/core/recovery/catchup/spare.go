package catchup

import (
	"cmp"
	"slices"
	"time"
)

// A catch-up that fills its donor's link delays every commit that needs that donor. The link's owner sees only a long queue, and
// none outside the machine. So the donor also goes by its probes, and sends what the link has spare, but no less than the Demand.
// A catch-up for a replica that is still slow wins no room for a fault, and never ends, so alone it has no such floor.

const (
	// The pace is reviewed every spareReview. What exceeds the Demand is cut by spareCut if the link was crowded.
	// Otherwise the pace grows by spareGrowth, and in each second by the Demand.
	spareReview = 20 * time.Millisecond
	spareCut    = 0.7
	spareGrowth = 1.005
	// It is never under leastSpare pieces a second, so that a receiver does not take its donor for dead. Beyond mostSpare it is no limit.
	leastSpare = 20
	mostSpare  = 500
)

// A sparePace is shared by all of a donor's streams. The zero value sets no limit.
type sparePace struct {
	rate                   float64 // in whole pieces a second
	now, readyAt, reviewAt time.Duration
}

// Pace is told, before each Step, whether a queue for this replica's own link delays what it sends.
// It returns when the next piece may be sent.
func (d *Donor) Pace(crowded bool, now time.Duration) (readyAt time.Duration) {
	p := &d.spare
	p.now = now
	if now < p.reviewAt {
		return p.readyAt
	}
	p.reviewAt = now + spareReview
	var demand float64
	if slices.ContainsFunc(d.sending, func(s *outStream) bool { return now >= s.to.SlowUntil }) {
		demand = d.Demand(now) / float64(d.limits.PieceBytes)
	}
	switch {
	case crowded:
		p.rate = max(demand+spareCut*(cmp.Or(p.rate, mostSpare)-demand), demand, leastSpare)
	case p.rate == 0 || p.rate >= mostSpare:
		p.rate = 0
	default:
		p.rate = max(p.rate*spareGrowth+demand*spareReview.Seconds(), demand)
	}
	return p.readyAt
}

func (p *sparePace) allows() bool { return p.rate == 0 || p.now >= p.readyAt }

// spend charges for some part of a whole piece.
func (p *sparePace) spend(pieces float64) {
	if p.rate > 0 {
		takes := time.Duration(pieces / p.rate * float64(time.Second))
		p.readyAt = max(p.readyAt+takes, p.now) // A step that comes late does not lower the rate.
	}
}
