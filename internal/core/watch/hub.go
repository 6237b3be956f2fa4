// Package watch delivers the store's changes to watchers, with etcd's Watch semantics.
//
// It queues no events. A watcher is either up to date, and is given each new change as it is
// pumped, or lagging, and reads the store's history when its stream has room. So a slow
// client costs little memory, and at worst is told that its revision has been compacted.
//
// Each Pump does a bounded amount of work, which it divides among lanes, one for each tenant
// (lane.go). A revision that is too large for one step is encoded over several (large.go).
// Changes that many watch, and that come in quick succession, share responses (largegroups.go).
// Encoded events that clients have not taken count against a limit (memory.go).
//
// Everything here runs on the goroutine that owns the store.
package watch

import (
	"container/list"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// DefaultProgressEvery is etcd's interval between periodic progress notices.
const DefaultProgressEvery = 10 * time.Minute

// A Hub serves all the watch streams of one store.
type Hub struct {
	// ProgressEvery is the interval between notices to idle watchers that asked for them.
	// Set it before opening streams.
	ProgressEvery time.Duration
	// CatchUp, unless nil, calls done once the store has all that was committed before. It gives a revision that includes
	// all of that, and as little else as it can, or zero if it has failed.
	CatchUp func(_ share.Holder, done func(current int64))

	store  *store.Store
	header func() (clusterID, memberID, term uint64)

	lanes   []*lane
	tenants map[share.Tenant]*tenant
	holds   btree.Map[uint64, int] // how many lagging watchers need the changes from each position

	largeGroupWatchers int // tests lower it

	limits       Limits
	lender       lender
	eventBytes   int // in use
	watcherBytes *share.Ledger
	waitingBytes *share.Ledger // of responses for full streams

	streams  list.List // of *Stream
	periodic list.List // of *Stream with progress_notify watchers, the next due first
	asking   list.List // of *Stream whose progress requests may have become answerable
	now      time.Duration
	opened   uint64 // streams, ever

	reviewed   *auth.State
	unreviewed int // streams, from the front, that have yet to be checked against it

	block   []byte
	matched []*group
	scratch []byte
	changes []store.Change
}

// NewHub returns a hub without streams. Header supplies the rest of each response's header.
func NewHub(s *store.Store, header func() (clusterID, memberID, term uint64)) *Hub {
	h := &Hub{
		ProgressEvery:      DefaultProgressEvery,
		largeGroupWatchers: largeGroupWatchers,
		store:              s,
		header:             header,
		tenants:            map[share.Tenant]*tenant{},
	}
	h.Limit(DefaultLimits())
	return h
}

// Open starts a stream.
func (h *Hub) Open(sink service.WatchSink) *Stream {
	h.opened++
	st := &Stream{hub: h, sink: sink, number: h.opened}
	st.inStreams = h.streams.PushBack(st)
	return st
}

// Counts returns the number of streams, and of watchers that are reading history.
func (h *Hub) Counts() (streams, lagging int) {
	for _, l := range h.lanes {
		lagging += l.lagging.Len() + l.starved.streams
	}
	return h.streams.Len(), lagging
}

// EndAll ends every stream. Call it before the store is reset or imported into; until the
// store is Whole again, a stream ends at its first request.
func (h *Hub) EndAll(err error) {
	for h.streams.Len() > 0 {
		h.streams.Front().Value.(*Stream).dismiss(err)
	}
}

func (st *Stream) dismiss(err error) {
	if sink, ok := st.sink.(service.ResumingSink); ok && sink.Resumes() {
		st.ending, st.askedAt = true, 0 // Whatever revision has been delivered will do.
		st.answerProgress()
		if st.awaited != 0 { // Some of its watchers are ahead of their lane.
			st.notifyOthers()
		}
	}
	if st.inStreams != nil {
		st.end(err)
	}
}

// Pump does a slice of the work of delivery, in proportion to a budget in records, and sends the
// progress notices that are due. It reports whether there is more to do at once. Call it between
// applying entries and Store.Tidy, after requests and resumptions, at DueAt, and at least every 100 ms.
func (h *Hub) Pump(now time.Duration, budget int) (more bool) {
	h.now = now
	more = h.reviewAccess(budget)
	more = h.endUnread() || more // Others may hold the same memory.
	h.retryBorrowers()
	busy := 0
	for _, l := range h.lanes {
		if l.busy() {
			busy++
		}
	}
	for _, l := range h.lanes {
		l.pump(max(budget/max(busy, 1), 1))
		l.delivered.Advance(l.revision)
	}
	h.hold()
	more = h.answerProgress(budget) || more
	h.notifyIdle()
	return more || h.lender.dueAt() <= now || slices.ContainsFunc(h.lanes, (*lane).busy)
}

// DueAt returns when the next Pump is needed for events that are waiting to share a response or for the heap, which may be never.
func (h *Hub) DueAt() time.Duration {
	due := h.lender.dueAt()
	for _, l := range h.lanes {
		due = min(due, l.largeGroupsDueAt())
	}
	return due
}

// hold keeps the store from freeing the changes that watchers have missed through no fault of their
// own, as far back as the store allows.
func (h *Hub) hold() {
	var oldest uint64
	h.holds.Ascend(h.store.Tidied(), func(position uint64, _ int) bool {
		if h.store.Hold(position) {
			oldest = position
		}
		return oldest == 0
	})
	for _, l := range h.lanes {
		behind := l.position >= h.store.Tidied() && l.position < h.store.Head()
		if behind && (oldest == 0 || l.position < oldest) && h.store.Hold(l.position) {
			oldest = l.position
		}
	}
	if oldest == 0 {
		h.store.Release()
	} else {
		h.store.Hold(oldest)
	}
}

func (h *Hub) notifyIdle() {
	for range h.periodic.Len() {
		st := h.periodic.Front().Value.(*Stream)
		if st.progressDue > h.now {
			break
		}
		st.progressDue = h.now + h.ProgressEvery
		h.periodic.MoveToBack(st.inPeriodic)
		st.notifyIdle()
	}
}

// History is the ID of the store's.
func (st *Stream) History() uint64 { return st.hub.store.Lineage().ID() }
