package watch

import "github.com/quarrystone/steadyhand/internal/core/store"

// A watcher that asked for previous values gets them, or ends as compacted. The exception
// is etcd's: a client's Compact takes the previous values up to its revision.

// bareThrough returns the last revision whose events a lagging watcher is sent without their previous values, among some changes.
func (h *Hub) bareThrough(w *watcher, changes []store.Change) (bare int64) {
	if w.lag.held == 0 {
		bare = h.store.CompactedByClient()
	}
	for _, c := range changes {
		if c.Revision() > h.store.Compacted() {
			break
		}
		if w.view.admits(c) && w.view.hasPrevious(c, bare) && c.LacksPrevious() {
			bare = c.Revision()
		}
	}
	return bare
}

// endWithoutPrevious ends a watcher for whom a revision is no longer whole. It names a later one, from which its client can begin again.
func (l *lane) endWithoutPrevious(w *watcher, revision int64) {
	l.cancelLagging(w, head{id: w.id, canceled: true, compacted: max(l.hub.store.Compacted(), revision+1)})
}
