package watch

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A progress request that cannot be answered costs nothing until what it waits for has happened: its
// lane has reached a revision, or its stream has room again, or has no lagging watcher left.

func newAwaiting() *btree.BTreeG[*Stream] {
	return btree.NewBTreeGOptions(func(a, b *Stream) bool {
		return a.awaited < b.awaited || a.awaited == b.awaited && a.number < b.number
	}, btree.Options{NoLocks: true})
}

// answerProgress looks at about budget streams, and reports whether there are more.
func (h *Hub) answerProgress(budget int) (more bool) {
	for n := 0; n < budget && h.asking.Len() > 0; n++ {
		h.asking.Front().Value.(*Stream).answerProgress()
	}
	more = h.asking.Len() > 0
	for _, l := range h.lanes {
		for n := 0; ; n++ {
			st, ok := l.awaiting.Min()
			if !ok || st.awaited > l.revision {
				break
			}
			if n > budget/len(h.lanes) {
				more = true
				break
			}
			st.answerProgress()
		}
	}
	return more
}

// answerProgress answers a progress request if it now can. The client resumes every watcher
// from the revision after the one announced, so none may be lagging, or start later than that.
// etcd waits one revision more, which leaves a watch that has just resumed unanswered until
// the next write.
func (st *Stream) answerProgress() {
	st.unlistProgress()
	switch needed := max(st.askedAt, st.latestStart-1, st.reached); {
	case st.watchers.Len() == 0: // etcd does not answer
		st.askedAt = 0
	case st.blocked() || st.lagging.Len() > 0:
	case st.lane.revision < needed:
		st.awaited = needed
		st.lane.awaiting.Set(st)
	default:
		st.askedAt = 0
		if (st.ending || st.isLeaving()) && st.anyNeedsNoNotice() {
			st.notifyOthers()
			if !st.ending {
				st.sink.End(api.ErrNotServing) // Its server closes the stream, which a pump may not do here.
			}
			return
		}
		st.reply(head{rev: st.lane.revision, id: api.WholeStream})
	}
}

func (st *Stream) isLeaving() bool {
	sink, ok := st.sink.(service.ResumingSink)
	return ok && sink.Leaving()
}

// needsNoNotice reports whether a watcher can resume from what its client has heard. It must then get no notice that it did
// not ask for. Kubernetes would pass that on as a bookmark. And etcd's older clients resume at a notice's revision, and would
// get that event, perhaps again. The newer half of the history is taken to outlast a move, unless this replica is out
// of service, and so cannot know what the others keep.
func (w *watcher) needsNoNotice() bool {
	st := w.stream
	heard := w.heard()
	return heard >= st.lane.revision || (!st.ending && st.isRecent(heard))
}

// heard is the revision after which the watcher's client would resume.
func (w *watcher) heard() int64 { return max(w.sent, w.start-1) }

// isRecent reports whether a revision is in the newer half of the history.
func (st *Stream) isRecent(revision int64) bool {
	return revision-st.hub.store.Compacted() >= st.lane.revision-revision
}

func (st *Stream) anyNeedsNoNotice() (found bool) {
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		found = w.needsNoNotice()
		return !found
	})
	return found
}

// notifyOthers gives a notice of its own to each watcher that needs one.
func (st *Stream) notifyOthers() {
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		if w.group != nil && w.next-1 <= st.lane.revision && !w.needsNoNotice() {
			st.reply(head{rev: st.lane.revision, id: w.id})
		}
		return true
	})
}

// notifyEach stands in for a notice to the whole stream, if that waits for a watcher that starts after this
// replica's revision, which may stand still. Such a watcher resumes from its start. It reports whether it did so.
func (st *Stream) notifyEach() bool {
	if st.awaited == 0 || st.latestStart-1 <= st.hub.store.Revision() {
		return false
	}
	st.notifyOthers()
	return true
}

// notifyBehind stands in for a notice to a whole stream that is full or lags, and at a slow replica may never catch up.
// Each watcher that needs it is told its own place. It reports whether all now know theirs, and the stream
// may end. It does nothing if a watcher is so far behind that another replica may lack its events.
func (st *Stream) notifyBehind() bool {
	isBehind := st.askedAt != 0 && (st.full || st.lagging.Len() > 0)
	owesResponses := st.fragmenting != nil || len(st.waiting) > 0
	if !isBehind || owesResponses || !st.lagsAreRecent() || !st.allowed() {
		return false
	}
	allKnow := true
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		switch through := w.deliveredThrough(); {
		case through <= w.heard() || w.needsNoNotice():
		case st.full:
			allKnow = false
		default:
			st.reply(head{rev: through, id: w.id})
		}
		return allKnow
	})
	return allKnow
}

func (st *Stream) lagsAreRecent() (all bool) {
	all = true
	st.lagging.Scan(func(_ int64, w *watcher) bool {
		all = st.isRecent(w.deliveredThrough())
		return all
	})
	return all
}

// deliveredThrough is a revision up to which the watcher lacks nothing, or 0 if it has ended or has yet to begin.
func (w *watcher) deliveredThrough() int64 {
	switch delivered := w.stream.lane.revision; {
	case w.lag != nil:
		return w.next - 1
	case w.group != nil && w.next-1 <= delivered:
		return delivered
	}
	return 0
}

// reviewProgress has the next pump look at the stream's progress request, if it has one.
func (st *Stream) reviewProgress() {
	if st.askedAt != 0 && st.inAsking == nil {
		st.inAsking = st.hub.asking.PushBack(st)
	}
}

func (st *Stream) unlistProgress() {
	unlist(&st.hub.asking, &st.inAsking)
	if st.awaited != 0 {
		st.lane.awaiting.Delete(st)
		st.awaited = 0
	}
}
