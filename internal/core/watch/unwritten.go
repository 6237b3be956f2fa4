package watch

import "github.com/quarrystone/steadyhand/internal/core/store"

// The store writes the changes of a large range deletion after those of later revisions. Watchers of
// other keys pass over such a revision. Those that it may concern lag until it is all there.

func spanOf(d store.Unwritten) span { return span{key: string(d.Key), end: string(d.End)} }

// awaitsChanges reports whether a watcher needs a change that may be unwritten.
func (h *Hub) awaitsChanges(w *watcher) bool {
	for d, found := h.store.UnwrittenAfter(w.next - 1); found; d, found = h.store.UnwrittenAfter(d.Revision) {
		if w.overlaps(spanOf(d)) {
			return true
		}
	}
	return false
}

// passUnwritten works at taking a lane past its next revision, and reports that it did, if that is an unwritten
// deletion. No round may be under way. If the deletion is written first, a round serves the watchers that are left.
func (l *lane) passUnwritten(budget int) bool {
	d, found := l.hub.store.UnwrittenAfter(l.revision)
	if !found || d.From != l.position {
		return false
	}
	watchers, all := l.current.someWatchers(spanOf(d), budget)
	for _, w := range watchers {
		if w.next <= d.Revision {
			l.demote(w)
			l.hub.moveHold(w, d.From)
		}
	}
	l.demoting = !all
	if all {
		l.position, l.revision = d.To, d.Revision
	}
	return true
}
