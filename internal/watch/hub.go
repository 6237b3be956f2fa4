// Package watch delivers the store's changes to watchers, with etcd's Watch semantics.
//
// It queues no events. A watcher is either up to date, and is given each new change as it is
// pumped, or lagging, and reads the store's history when its stream has room. So a slow
// client costs no memory, and at worst is told that its revision has been compacted.
//
// Everything here runs on the goroutine that owns the store.
package watch

import (
	"container/list"
	"sort"
	"time"

	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
)

// DefaultProgressEvery is etcd's interval between periodic progress notices.
const DefaultProgressEvery = 10 * time.Minute

// A Hub serves all the watch streams of one store.
type Hub struct {
	// ProgressEvery is the interval between notices to idle watchers that asked for them.
	// Set it before opening streams.
	ProgressEvery time.Duration

	store  *store.Store
	header func() (clusterID, memberID, term uint64)

	// Up-to-date watchers have had all changes before position, which end at revision.
	current  index
	position uint64
	revision int64

	streams  list.List // of *Stream
	periodic list.List // of *Stream with progress_notify watchers, the next due first
	asking   list.List // of *Stream that owe an answer to a progress request
	lagging  list.List // of *watcher, in turn; those of a full stream drop out until Resume
	now      time.Duration

	reviewed   *auth.State
	unreviewed int // streams, from the front, that have yet to be checked against it

	block            []byte
	matched, touched []*group
	changes          []store.Change
}

// NewHub returns a hub without streams. Header supplies the rest of each response's header.
func NewHub(s *store.Store, header func() (clusterID, memberID, term uint64)) *Hub {
	return &Hub{
		ProgressEvery: DefaultProgressEvery,
		store:         s,
		header:        header,
		current:       index{keys: map[string]*group{}},
	}
}

// Open starts a stream.
func (h *Hub) Open(sink service.WatchSink) *Stream {
	st := &Stream{hub: h, sink: sink}
	st.inStreams = h.streams.PushBack(st)
	return st
}

// Counts returns the number of streams, and of watchers that are reading history.
func (h *Hub) Counts() (streams, lagging int) { return h.streams.Len(), h.lagging.Len() }

// EndAll ends every stream. Call it before the store is reset or imported into; until the
// store is Whole again, a stream ends at its first request.
func (h *Hub) EndAll(err error) {
	for h.streams.Len() > 0 {
		h.streams.Front().Value.(*Stream).end(err)
	}
}

// Pump gives up-to-date watchers all new changes, spends about budget records on lagging
// ones, and sends the progress notices that are due. It reports whether lagging watchers
// could use more. Call it between applying entries and Store.Tidy, after requests and
// resumptions, and at least every 100 ms.
func (h *Hub) Pump(now time.Duration, budget int) (more bool) {
	h.now = now
	h.deliver()
	more = h.reviewAccess(budget)
	for budget > 0 && h.lagging.Len() > 0 {
		w := h.lagging.Front().Value.(*watcher)
		h.lagging.MoveToBack(w.inLagging)
		budget -= h.catchUp(w, min(budget, turnRecords))
	}
	for e := h.asking.Front(); e != nil; {
		st := e.Value.(*Stream)
		e = e.Next()
		st.answerProgress()
	}
	for range h.periodic.Len() {
		st := h.periodic.Front().Value.(*Stream)
		if st.progressDue > now {
			break
		}
		st.progressDue = now + h.ProgressEvery
		h.periodic.MoveToBack(st.inPeriodic)
		st.notifyIdle()
	}
	return more || h.lagging.Len() > 0
}

// deliver brings the up-to-date watchers to the store's present revision.
func (h *Hub) deliver() {
	switch {
	case h.current.empty() || h.position == h.store.Head():
	case h.position < h.store.Tidied():
		h.demoteAll()
	default:
		for c := range h.store.Changes(h.position) {
			h.matched = h.current.match(c.Key(), h.matched[:0])
			for _, g := range h.matched {
				if len(g.changes) == 0 {
					h.touched = append(h.touched, g)
				}
				g.changes = append(g.changes, c)
			}
		}
		for _, g := range h.touched {
			h.deliverTo(g)
		}
		clear(h.touched)
		h.touched = h.touched[:0]
	}
	h.position, h.revision = h.store.Head(), h.store.Revision()
}

// demoteAll is for when the store was tidied without a pump: each watcher must then find out
// for itself whether it missed anything.
func (h *Hub) demoteAll() {
	for e := h.streams.Front(); e != nil; e = e.Next() {
		e.Value.(*Stream).watchers.Scan(func(_ int64, w *watcher) bool {
			if w.group != nil {
				h.demote(w, max(w.next, h.revision+1))
			}
			return true
		})
	}
}

// maxIdleChanges is the largest list that is kept for reuse.
const maxIdleChanges = 256

func (h *Hub) deliverTo(g *group) {
	var encoded [viewCount][]batch
	for i := len(g.watchers) - 1; i >= 0; i-- { // backwards, since demoting one moves the last
		w, changes := g.watchers[i], g.changes
		batches := &encoded[w.view]
		if w.next > changes[0].Revision() { // its start is not reached, so it cannot share
			skip := sort.Search(len(changes), func(i int) bool { return changes[i].Revision() >= w.next })
			changes, batches = changes[skip:], new([]batch)
		}
		for n := 0; len(changes) > 0; n++ {
			if w.stream.full {
				h.demote(w, changes[0].Revision())
				break
			}
			if n == len(*batches) {
				*batches = append(*batches, encodeBatch(changes, w.view, 0))
			}
			b := (*batches)[n]
			w.send(b.events, b.through)
			changes = changes[b.changes:]
		}
	}
	if g.changes = g.changes[:0]; cap(g.changes) > maxIdleChanges {
		g.changes = nil
	}
}
