package watch

import "github.com/quarrystone/steadyhand/internal/base/service"

// Pause is EndAll, but keeps the streams whose clients would not resume by themselves. Of their watchers it keeps
// only the next revision, so the store may then be imported into. Until Unpause or EndAll they are sent nothing,
// their requests wait, and no stream may be opened.
func (h *Hub) Pause(err error) {
	h.paused = true
	for e := h.streams.Front(); e != nil; {
		st := e.Value.(*Stream)
		e = e.Next()
		if sink, ok := st.sink.(service.PausingSink); ok && !st.blocked() && !st.catchingUp && sink.Pause() {
			st.pause()
		} else {
			st.dismiss(err)
		}
	}
}

// Paused reports whether the hub waits for Unpause or EndAll.
func (h *Hub) Paused() bool { return h.paused }

func (st *Stream) pause() {
	l := st.lane
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		if w.group != nil {
			w.resumed = w.resumed || w.next <= l.revision+1 // a compaction is no fault of one that was up to date
			l.demote(w)
		}
		if w.paused = w.lag != nil; w.paused {
			l.endLag(w)
		}
		return true
	})
	st.unlistProgress()
	st.hub.leave(st)
}

// Unpause has each watcher go on as if it had been moved here. The store must be whole, and of the same history.
func (h *Hub) Unpause() {
	h.paused = false
	for e := h.streams.Front(); e != nil; {
		st := e.Value.(*Stream)
		e = e.Next()
		st.watchers.Scan(func(_ int64, w *watcher) bool {
			if h.join(st); w.paused {
				w.paused = false
				st.lane.startLag(w)
			}
			return true
		})
		st.reviewProgress()
		for _, r := range st.takeDoubted() {
			st.request(r, h.CatchUp == nil)
		}
	}
}
