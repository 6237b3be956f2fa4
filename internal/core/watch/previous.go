package watch

import "github.com/quarrystone/steadyhand/internal/core/store"

// A watcher that asked for previous values gets them, or ends as compacted. There are two exceptions, both as in etcd:
//
//   - A client's Compact takes the previous values up to its revision.
//   - A new watch may begin at the present revision even if that has been trimmed. If it were
//     refused, a client that lists and then watches from the list's revision could never begin.

// excusedThrough returns the last revision whose events may reach a watcher without their previous values.
func (h *Hub) excusedThrough(w *watcher) int64 {
	if s := h.store; !w.resumed && w.start == s.Revision() {
		return w.start
	}
	return h.store.CompactedByClient()
}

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
