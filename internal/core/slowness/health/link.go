package health

import (
	"fmt"
	"slices"
	"time"
)

// A full link delays everything, whether it is narrower than the others or all are too narrow for the
// load. What it delivers tells which. Only a leader's load fills a link, so the others' capacity is known
// from the times that they led, or tested it.

const (
	// A link that delivers this share of another's rate counts as its equal.
	equalShare = 0.8
	// A leader that is replaced at once never sheds its clients, who leave its peers about this share of
	// its link. So that is near enough, if the next leader's is full too.
	servingShare = 2.0 / 3
	// A full link that delivers under this share of what it just did has become narrower.
	narrowedShare = 0.6
	// A slow link's rate is measured so roughly that another must deliver this many times as much to count as wider.
	roughFactor = 2
	// slowLink, in bytes a second, is the rate below which one write can need seconds to reach the followers.
	slowLink = 4e6
	// fullLasts outlasts what a full link was accused of.
	fullLasts = time.Second
)

// AtSharedLimit reports whether the verdict against id is only for a link as full as another's would be.
// That is so if it is full, sending about as much as any link here ever has, and another was full at that rate.
func (d *Detector) AtSharedLimit(id uint64) bool {
	m := d.member(id)
	if r := m.verdict.Resource; r == Narrowed || r == Behind || !d.FullLinkMayExplain(id) || d.Gross(id, d.updated) {
		return false
	}
	limit, equal := d.sharedLimit(m)
	return limit > 0 && m.report.Link.Recent >= equal
}

// FullLinkMayExplain reports whether id's link has lately been full, and it has a verdict that this can draw.
// Late replies are put down to the processor wherever machines pause.
func (d *Detector) FullLinkMayExplain(id uint64) bool {
	r := d.member(id).verdict.Resource
	return (r == Network || r == Narrowed || r == Behind || r == CPU) && d.LatelyFull(id) && !d.Starved(id)
}

// Rate is the most that id's link has delivered in the last second, in bytes a second.
func (d *Detector) Rate(id uint64) int64 { return d.member(id).report.Link.Recent }

// LatelyFull reports whether id's link has been full in the last second.
func (d *Detector) LatelyFull(id uint64) bool { return d.updated < d.member(id).fullUntil }

// Outrun reports whether id's link has lately been full, while another has carried far more without that.
func (d *Detector) Outrun(id uint64) bool {
	toBeat := d.RoughRateToBeat(id)
	return d.LatelyFull(id) && slices.ContainsFunc(d.members, func(m *member) bool {
		return m.fresh(d.updated) && !d.LatelyFull(m.id) && m.report.Link.Recent >= toBeat
	})
}

// Untried reports whether id's link has never been full, so that nobody knows what it can carry.
func (d *Detector) Untried(id uint64) bool { return d.member(id).report.Link.Limit == 0 }

// RateToBeat is what another link must deliver to count as wider than id's.
func (d *Detector) RateToBeat(id uint64) int64 {
	limit, _ := d.sharedLimit(d.member(id))
	return int64(float64(limit) / equalShare)
}

// MayBeAnyLink reports whether the verdict against id is for its link, and no link here has been seen to do far better.
// Rates of a few megabits a second are measured too roughly for AtSharedLimit.
func (d *Detector) MayBeAnyLink(id uint64) bool {
	const farBetter = 4
	m := d.member(id)
	link := m.report.Link
	if r := m.verdict.Resource; r != Network && r != Narrowed && (r != CPU || link.Limit == 0) {
		return false
	}
	return link.Full == 0 || !slices.ContainsFunc(d.members, func(other *member) bool { return other.report.Link.Best > farBetter*link.Full })
}

// RoughRateToBeat is what another link must deliver to count as wider than id's, even at such rates.
func (d *Detector) RoughRateToBeat(id uint64) int64 {
	return roughFactor * d.Rate(id)
}

// MayAllBeNarrow reports whether id's link has just been full at a slow rate, and no link here has ever done clearly better.
func (d *Detector) MayAllBeNarrow(id uint64) bool {
	toBeat := d.RoughRateToBeat(id)
	return d.LatelyFull(id) && toBeat < roughFactor*slowLink &&
		!slices.ContainsFunc(d.members, func(m *member) bool { return m.report.Link.Best >= toBeat })
}

// AllNarrow reports whether, besides, more links have been full at no better rate than can be sick.
func (d *Detector) AllNarrow(id uint64) bool {
	narrow := 0
	for _, m := range d.members {
		if limit := m.report.Link.Limit; m.id == id || limit > 0 && limit < d.RoughRateToBeat(id) {
			narrow++
		}
	}
	return narrow >= d.quorum && d.MayAllBeNarrow(id)
}

// Congested reports whether a quorum's links have lately been full at a slow rate, or its replies queue for over some time.
func (d *Detector) Congested(queueing, now time.Duration) bool {
	full := 0
	for _, m := range d.members {
		if d.LatelyFull(m.id) && d.Rate(m.id) < slowLink {
			full++
		}
	}
	return full >= d.quorum || d.UsualQueueing(now) > queueing
}

// sharedLimit returns the rate at which a link other than m's was full, unless some link has done clearly
// better. Equal is the least rate that is about the best.
func (d *Detector) sharedLimit(m *member) (limit, equal int64) {
	var best int64
	for _, other := range d.members {
		best = max(best, other.report.Link.Best)
		if other != m {
			limit = max(limit, other.report.Link.Limit)
		}
	}
	if m != nil && float64(limit) >= servingShare*float64(best) {
		limit = max(limit, m.report.Link.Limit)
	}
	equal = int64(equalShare * float64(best))
	if limit < equal {
		return 0, equal
	}
	return limit, equal
}

// foundNarrow reports whether id's link has been full, and never at a rate like the best.
func (d *Detector) foundNarrow(id uint64) bool {
	m := d.member(id)
	_, equal := d.sharedLimit(m)
	return m.report.Link.Limit > 0 && m.report.Link.Limit < equal
}

// LinkPause is how long id may go unheard because links have just been full at a limit that they share.
// An entry may be a megabyte, and nothing behind it arrives until it has.
func (d *Detector) LinkPause(id uint64) time.Duration {
	limit, equal := d.sharedLimit(d.member(id))
	busy := func(m *member) bool { return m.report.Link.Recent >= equal }
	if limit == 0 || !slices.ContainsFunc(d.members, busy) {
		return 0
	}
	return timeAMegabyte(limit)
}

// narrowed reports whether m's link is full at a rate far below what it has just carried. That shows
// nothing if links are known to fill at the higher rate, where clients' answers can crowd out peers' messages.
func (d *Detector) narrowed(m *member) bool {
	link := m.report.Link
	if link.Full == 0 || link.Capacity > 0 || float64(link.Full) >= narrowedShare*float64(link.Recent) {
		return false
	}
	limit, equal := d.sharedLimit(nil)
	return limit == 0 || link.Recent < equal
}

// An accusation carries a rate as the time to send a megabyte.
func timeAMegabyte(bytesASecond int64) time.Duration {
	return time.Duration(1e6 / float64(bytesASecond) * float64(time.Second))
}

func rateText(aMegabyte time.Duration) string {
	return fmt.Sprintf("%.0f Mbit/s", 8/max(aMegabyte, 1).Seconds())
}
