package catchup

import "time"

// A catch-up may delay clients a little, and always outruns the writes, since until it ends the cluster has less room for a fault.
// One for a replica that is still slow gains no such room, and never ends. So it gets only what its donor's link has spare.

const (
	// The pace is reviewed every spareReview. It is cut by spareCut if the link was crowded, and otherwise grows by spareGrowth.
	spareReview = 20 * time.Millisecond
	spareCut    = 0.7
	spareGrowth = 1.005
	// It is never under leastSpare pieces a second, so that a receiver does not take its donor for dead. Beyond mostSpare it is no limit.
	leastSpare = 20
	mostSpare  = 500
)

// A sparePace is shared by the streams of all slow receivers. The zero value sets no limit.
type sparePace struct {
	rate                   float64 // in whole pieces a second
	now, readyAt, reviewAt time.Duration
}

// Pace is told, before each Step, whether a queue for this replica's own link delays what it sends.
// It returns when a slow receiver may next be sent a piece.
func (d *Donor) Pace(crowded bool, now time.Duration) (readyAt time.Duration) {
	p := &d.spare
	p.now = now
	if now < p.reviewAt {
		return p.readyAt
	}
	p.reviewAt = now + spareReview
	switch {
	case crowded && p.rate == 0:
		p.rate = mostSpare * spareCut
	case crowded:
		p.rate = max(p.rate*spareCut, leastSpare)
	case p.rate >= mostSpare:
		p.rate = 0
	default:
		p.rate *= spareGrowth
	}
	return p.readyAt
}

func (p *sparePace) limits(s *outStream) bool { return p.rate > 0 && p.now < s.to.SlowUntil }

func (p *sparePace) allows(s *outStream) bool { return p.now >= p.readyAt || !p.limits(s) }

// spend charges a stream for some part of a whole piece.
func (p *sparePace) spend(s *outStream, pieces float64) {
	if p.limits(s) {
		p.readyAt = max(p.readyAt, p.now) + time.Duration(pieces/p.rate*float64(time.Second))
	}
}
