package watch

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A watcher without fragments must get a revision's events in one response, since its client resumes from the revision
// after. One delete can make those larger than a lane's memory. Such a response is *oversized*. Like an oversized read it
// borrows what the heap is not using, one at a time, and is not charged to its lane. Streams that wait for that stand
// aside, so the lane's other watchers do not wait behind them.

// borrowRetry is how often the heap is asked again. It is asked at once when an oversized response has been sent.
const borrowRetry = service.UnreadTimeout / 40

// A lender decides when an oversized response may be built.
type lender struct {
	largestBytes int
	heapHasRoom  func(bytes int) bool

	loan    *payload  // the one that exists, or nil
	waiting []*Stream // each at most once; they may have been closed
	retryAt time.Duration
}

// AllowOversized lets responses of up to so many bytes be built beyond the limits, whenever the heap has room.
// HeapHasRoom must not block, and nil always has room.
func (h *Hub) AllowOversized(bytes int, heapHasRoom func(bytes int) bool) {
	h.lender.largestBytes, h.lender.heapHasRoom = bytes, heapHasRoom
}

// borrow gives memory to a measured encoding that is oversized, or else sets its stream aside until it may ask again.
func (l *lane) borrow(e *encoding, st *Stream) {
	d := &l.hub.lender
	if l.bytesNeeded(e) == 0 || d.loan == nil && (d.heapHasRoom == nil || d.heapHasRoom(e.measured.size)) {
		l.allocate(e, st)
		d.retryAt = 0 // Those that wait for the same events can share them.
		return
	}
	unlist(&l.lagging, &st.inLagging)
	if len(d.waiting) == 0 {
		d.retryAt = l.hub.now + borrowRetry
	}
	if !st.awaitsLoan {
		st.awaitsLoan, d.waiting = true, append(d.waiting, st)
	}
}

// repay is for any payload that has lost its last holder.
func (d *lender) repay(p *payload) {
	if d.loan == p {
		d.loan, d.retryAt = nil, 0
	}
}

func (d *lender) dueAt() time.Duration {
	if len(d.waiting) == 0 {
		return latency.Never
	}
	return d.retryAt
}

// retryBorrowers gives the waiting streams turns again, if that is due, and ends those that have long left the loan unread.
func (h *Hub) retryBorrowers() {
	d := &h.lender
	if h.now < d.dueAt() {
		return
	}
	wanted := false
	for _, st := range d.waiting {
		if st.awaitsLoan = false; st.lagging.Len() > 0 {
			wanted = true
			st.lane.enlist(st)
		}
	}
	d.waiting = nil
	for _, l := range h.lanes {
		for at := l.unread.Front(); at != nil && wanted; {
			st := at.Value.(*Stream)
			if at = at.Next(); st.unread == d.loan && h.now-st.unreadSince >= service.UnreadTimeout {
				st.end(errUnread)
			}
		}
	}
}
