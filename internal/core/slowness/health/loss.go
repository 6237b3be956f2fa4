package health

import "time"

const (
	// A link may lose this share of its packets, plus twice what a quorum's links do.
	toleratedLoss = 0.001
	// It is lossy once it has lost lossTolerance packets more than that. One count adds at most
	// mostLostAtOnce, since a single full buffer drops many packets and is not a pattern.
	lossTolerance  = 6
	mostLostAtOnce = 3
	// On a quiet link, a card that loses 1% goes this long between losses quite often.
	lossHold = 600 * ms
	// lossMemory is how many packets a link's long-run share is taken over.
	lossMemory = 20_000
)

// A lossGauge watches the packets that TCP had to send again between this replica and one other.
// Delays cannot stand in for it. A mild loss stalls one connection at a time, so that no majority
// sees it at once, and TCP may hide it between replicas while clients still suffer.
type lossGauge struct {
	level float64 // packets lost beyond the tolerated share
	until time.Duration
	// recentUntil is for how long it counts as having just lost a packet.
	recentUntil time.Duration

	spellSent, spellLost float64 // since level was last zero
	longSent, longLost   float64
	share, usual         float64 // the evidence
}

func (g *lossGauge) observe(sent, lost, usual float64, now time.Duration) {
	if lost > 0 {
		g.recentUntil = now + Freshness
	}
	kept := max(0, 1-sent/lossMemory)
	g.longSent, g.longLost = kept*g.longSent+sent, kept*g.longLost+lost
	g.spellSent, g.spellLost = g.spellSent+sent, g.spellLost+lost
	g.level = min(g.level+min(lost, mostLostAtOnce)-(toleratedLoss+2*usual)*sent, lossTolerance+mostLostAtOnce)
	switch {
	case g.level <= 0:
		g.level, g.spellSent, g.spellLost = 0, 0, 0
	case lost > 0 && g.level > lossTolerance:
		g.until, g.share, g.usual = now+lossHold, g.spellLost/max(g.spellSent, g.spellLost), usual
	}
}

// longRun errs high while few packets have been seen, so that a quiet link is no yardstick.
func (g *lossGauge) longRun() float64 { return (g.longLost + 0.5) / (g.longSent + 1) }

func (g *lossGauge) tripped(now time.Duration) bool { return now < g.until }

// lately is the share of the present spell, if that is a pattern. It stands while the link stalls.
func (g *lossGauge) lately() float64 {
	if g.level <= lossTolerance {
		return 0
	}
	return g.share
}

// forgetLoss is told that a member's verdict has ended. What its links lost may have been its own fault, and must not
// pass for usual. If all links lose as much, they show that again at once, since the long run errs high meanwhile.
func (d *Detector) forgetLoss(mended *member) {
	for _, m := range d.members {
		if m == mended || mended == d.self {
			m.loss.longSent, m.loss.longLost = 0, 0
		}
	}
}
