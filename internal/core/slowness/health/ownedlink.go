package health

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// A link's owner says how long the replica's own traffic makes work wait, and what the link sends when it is full.
// That wait is load, and another replica would do no better, unless this link is narrower than others are known to be.
// So it excuses the replica's late replies in the one case, and is itself the evidence in the other.

// shortFrom is the wait from which a link is short of capacity. It is more than the owner's pieces make, and less than writes that are held back do.
const shortFrom = 2 * queueMargin

// Link is what id's owner has just said of its link, or else nothing.
func (d *Detector) Link(id uint64) linkowner.Load {
	if m := d.member(id); m.fresh(d.updated) {
		return m.report.Link.Load
	}
	return linkowner.Load{}
}

// Tight reports whether id leads, has filled its link in doing so, and still has too little room. A link looks well once its
// clients have left, so this goes by the most that any member sends its peers, which a leader may have to send twice over.
func (d *Detector) Tight(id uint64) bool {
	link := d.member(id).report.Link
	return d.member(id).filledAsLeader && (link.Queues || slices.ContainsFunc(d.members, func(m *member) bool {
		return m.fresh(d.updated) && 2*m.report.Link.Recent > link.Capacity
	}))
}

// Narrow reports whether id's link has been measured, and others are clearly wider.
func (d *Detector) Narrow(id uint64) bool { return d.widerLink(d.member(id)) > 0 }

// Loaded reports whether id's own traffic makes its messages wait, on a link that is no narrower than the others.
func (d *Detector) Loaded(id uint64) bool {
	link := d.Link(id)
	return link.Capacity > 0 && link.QuorumWait > shortFrom && !d.Narrow(id)
}

// WiderThan returns what another link must send to count as wider than id's.
func (d *Detector) WiderThan(id uint64) int64 {
	return int64(linkowner.Wider * float64(d.member(id).report.Link.Capacity))
}

// widerLink returns the rate of a link that is clearly wider than m's, or zero. Links are taken to be alike, so what m's
// once carried will do. But only a minority can be sick: once a quorum's are as narrow, only what a link sends now counts.
func (d *Detector) widerLink(m *member) int64 {
	toBeat := d.WiderThan(m.id)
	if toBeat == 0 {
		return 0
	}
	var ever, now int64
	narrow := 0
	for _, other := range d.members {
		link := other.report.Link
		ever = max(ever, link.Carried)
		if link.Capacity > 0 && link.Capacity < toBeat {
			narrow++
		} else if other.fresh(d.updated) {
			now = max(now, min(link.Recent, link.Carried)) // The first is the fresher, and the second the more exact.
		}
	}
	switch {
	case now >= toBeat:
		return now
	case ever >= toBeat && narrow < d.quorum:
		return ever
	}
	return 0
}

// observeLink charges m if it is short of a capacity that others have, and otherwise returns the delay that its load explains.
func (d *Detector) observeLink(m *member, now time.Duration) (explained time.Duration) {
	link, wider := d.Link(m.id), d.widerLink(m)
	m.filledAsLeader = m.report.Leading && link.Capacity > 0 && (m.filledAsLeader || m.report.Link.Queues)
	if wider == 0 {
		return min(link.QuorumWait, QuotaPeriod)
	}
	if m.fresh(now) && (max(link.QuorumWait, link.AnswerWait) > shortFrom || d.Tight(m.id)) {
		m.narrowing = gauge{until: now + accusationHold, delay: timeAMegabyte(link.Capacity), usual: timeAMegabyte(wider)}
	}
	return 0
}
