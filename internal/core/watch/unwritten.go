package watch

import "github.com/quarrystone/steadyhand/internal/core/store"

// The store writes the changes of a large range deletion after those of later revisions. Watchers of
// other keys pass over such a revision. Those that it may concern lag until it is all there.

// overlaps reports whether a span has any key of a deletion's range.
func (s span) overlaps(d store.Unwritten) bool {
	deleted := span{key: string(d.Key), end: string(d.End)}
	return s.contains(d.Key) || deleted.key <= s.key && (deleted.end == unbounded || s.key < deleted.end)
}

// awaitsChanges reports whether a watcher needs a change that may be unwritten.
func (h *Hub) awaitsChanges(w *watcher) bool {
	for d, found := h.store.UnwrittenAfter(w.next - 1); found; d, found = h.store.UnwrittenAfter(d.Revision) {
		if w.overlaps(d) {
			return true
		}
	}
	return false
}

// passUnwritten takes a lane past its next revision, and reports that it did, if that is an unwritten
// deletion. No round may be under way.
func (l *lane) passUnwritten() bool {
	d, found := l.hub.store.UnwrittenAfter(l.revision)
	if !found || d.From != l.position {
		return false
	}
	for e := l.hub.streams.Front(); e != nil; e = e.Next() {
		st := e.Value.(*Stream)
		if st.lane != l {
			continue
		}
		st.watchers.Scan(func(_ int64, w *watcher) bool {
			if w.group != nil && w.next <= d.Revision && w.overlaps(d) {
				l.demote(w)
				l.hub.moveHold(w, d.From)
			}
			return true
		})
	}
	l.position, l.revision = d.To, d.Revision
	return true
}
