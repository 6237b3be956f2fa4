package health

import (
	"slices"
	"time"
)

// queueRule is for replies that are late much of the time. No single one counts for more.
var queueRule = rule{acute: time.Hour, tolerated: 0.15, tolerance: 50 * ms, mostAWindow: 40 * ms}

// observeQueue finds a link that is only just wide enough. Its queue wanders, so prompt replies keep clearing a standingDelay.
// A replica that is merely busy has such replies too, so they count only against a link that is narrower than another.
func (d *Detector) observeQueue(m *member, reply time.Duration, usual norm, elapsed, now time.Duration) {
	m.queue.observe(queueRule, reply-m.throttling, usual, elapsed, now)
	if m.queue.tripped(now) && d.queuesSooner(m, now) {
		m.replies.until = now + accusationHold
		m.replies.delay = m.queue.delay
		m.replies.usual = m.queue.usual
	}
}

// queuesSooner reports whether data waits for m's link, while another carries as much without that.
func (d *Detector) queuesSooner(m *member, now time.Duration) bool {
	link := m.report.Link
	return link.Queues && m.fresh(now) && slices.ContainsFunc(d.members, func(other *member) bool {
		return other.fresh(now) && !other.report.Link.Queues && other.report.Link.Recent >= link.Recent
	})
}
