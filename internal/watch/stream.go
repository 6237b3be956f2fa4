package watch

import (
	"container/list"
	"time"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/service"
)

const (
	// Past either of these, a stream refuses new watchers.
	maxWatchers = 1 << 16
	maxKeyBytes = 16 << 20
	// maxWaiting limits the responses, of at most 200 bytes each, that a client can ask for
	// while its sink is full. Past it the stream ends.
	maxWaiting = 1 << 14

	// wholeStream is the watch ID of a response that concerns no one watcher.
	wholeStream = -1

	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
	reasonTooMany     = "steadyhand: too many watchers on one stream"
)

// errNotReading has the code on which etcd's client opens another stream.
var errNotReading = status.Error(codes.Unavailable, "steadyhand: the watch stream sends requests but does not read the responses")

// A Stream is one client's etcd Watch stream.
type Stream struct {
	hub  *Hub
	sink service.WatchSink

	watchers, lagging btree.Map[int64, *watcher]
	nextID            int64
	keyBytes          int
	latestStart       int64 // no watcher starts later; exact while that is in the future

	credential []byte
	checked    *auth.State // the last against which its watchers were
	revoked    bool

	full    bool
	waiting []response // control responses, and the remaining fragments of one batch

	progressDue                     time.Duration
	inStreams, inPeriodic, inAsking *list.Element // inStreams is nil once closed
}

type response struct{ head, events []byte }

// A watcher is up to date (group is set), lagging (lag is set) or canceled by compaction.
type watcher struct {
	span
	stream *Stream
	id     int64
	start  int64
	next   int64 // it wants no earlier revision; if lagging, it has had none from here on
	view   view

	fragment, progress bool
	active             bool // has had events since the last periodic notice was due

	group     *group
	slot      int
	lag       *lag
	inLagging *list.Element
}

// Request handles a client's request. Unknown ones are ignored, as in etcd.
func (st *Stream) Request(r *pb.WatchRequest) {
	h := st.hub
	switch {
	case st.inStreams == nil:
		return
	case !h.store.Whole():
		st.end(api.ErrNotServing)
		return
	case len(st.waiting) >= maxWaiting:
		st.end(errNotReading)
		return
	}
	h.deliver()
	switch {
	case r.GetCreateRequest() != nil:
		st.create(r.GetCreateRequest())
	case r.GetCancelRequest() != nil:
		st.cancel(r.GetCancelRequest().GetWatchId())
	case r.GetProgressRequest() != nil:
		if st.inAsking == nil {
			st.inAsking = h.asking.PushBack(st)
		}
		st.answerProgress()
	}
}

// Resume says that the sink has room again. Lagging watchers go on at the next Pump.
func (st *Stream) Resume() {
	if !st.full || st.inStreams == nil {
		return
	}
	st.full = false
	for len(st.waiting) > 0 && !st.full {
		r := st.waiting[0]
		st.waiting[0], st.waiting = response{}, st.waiting[1:]
		st.full = !st.sink.Send(r.head, r.events)
	}
	st.lagging.Scan(func(_ int64, w *watcher) bool {
		if w.inLagging == nil {
			w.inLagging = st.hub.lagging.PushBack(w)
		}
		return true
	})
}

// Close frees the stream, whose sink hears nothing more. It may be called again.
func (st *Stream) Close() {
	for st.watchers.Len() > 0 {
		_, w, _ := st.watchers.Max()
		st.remove(w)
	}
	h := st.hub
	unlist(&h.streams, &st.inStreams)
	unlist(&h.periodic, &st.inPeriodic)
	unlist(&h.asking, &st.inAsking)
	st.waiting = nil
}

func (st *Stream) end(err error) {
	st.Close()
	st.sink.End(err)
}

func unlist(l *list.List, e **list.Element) {
	if *e != nil {
		l.Remove(*e)
		*e = nil
	}
}

func (st *Stream) send(head, events []byte) {
	if !st.allowed() {
		return
	}
	if st.full {
		st.waiting = append(st.waiting, response{head, events})
	} else {
		st.full = !st.sink.Send(head, events)
	}
}

func (st *Stream) reply(r head) {
	r.rev = st.hub.revision
	st.send(st.hub.encodeHead(r), nil)
}

func (w *watcher) send(events []byte, rev int64) {
	for len(events) > 0 {
		n := len(events)
		if w.fragment && n+maxHeadBytes >= fragmentBytes {
			n = firstFragment(events)
		}
		w.stream.send(w.stream.hub.encodeHead(head{rev: rev, id: w.id, fragment: n < len(events)}), events[:n:n])
		events, w.active = events[n:], true
	}
}

func (st *Stream) create(r *pb.WatchCreateRequest) {
	h := st.hub
	w := newWatcher(st, r)
	if reason := st.refusal(w); reason != "" {
		st.reply(head{id: wholeStream, created: true, canceled: true, reason: reason})
		return
	}
	for taken := w.id == 0; taken; st.nextID++ {
		w.id = st.nextID
		_, taken = st.watchers.Get(w.id)
	}
	st.watchers.Set(w.id, w)
	st.keyBytes += len(w.key) + len(w.end)
	st.latestStart = max(st.latestStart, w.start)
	if w.progress && st.inPeriodic == nil {
		st.progressDue, st.inPeriodic = h.now+h.ProgressEvery, h.periodic.PushBack(st)
	}
	st.reply(head{id: w.id, created: true})

	if w.start == 0 {
		w.next = h.revision + 1
	}
	if w.next > h.revision {
		h.current.add(w)
	} else {
		h.startLag(w)
	}
}

func newWatcher(st *Stream, r *pb.WatchCreateRequest) *watcher {
	w := &watcher{
		span: span{key: string(r.Key), end: string(r.RangeEnd)}, stream: st, id: r.WatchId,
		start: r.StartRevision, next: r.StartRevision, fragment: r.Fragment, progress: r.ProgressNotify,
	}
	if w.key == "" {
		w.key = "\x00" // the least key there can be
	}
	if r.PrevKv {
		w.view |= prevKV
	}
	for _, filter := range r.Filters {
		switch filter {
		case pb.WatchCreateRequest_NOPUT:
			w.view |= noPut
		case pb.WatchCreateRequest_NODELETE:
			w.view |= noDelete
		}
	}
	return w
}

func (st *Stream) refusal(w *watcher) (reason string) {
	_, taken := st.watchers.Get(w.id)
	switch {
	case w.start < 0:
		return rpctypes.ErrCompacted.Error()
	case w.end != "" && w.end != unbounded && w.key >= w.end:
		return reasonEmptyRange
	case w.id != 0 && taken:
		return reasonDuplicateID
	case st.watchers.Len() >= maxWatchers || st.keyBytes+len(w.key)+len(w.end) > maxKeyBytes:
		return reasonTooMany
	}
	return st.accessRefusal(w)
}

func (st *Stream) cancel(id int64) {
	w, ok := st.watchers.Get(id)
	if !ok {
		return
	}
	st.remove(w)
	if w.start == st.latestStart && w.start > st.hub.revision {
		st.latestStart = 0
		st.watchers.Scan(func(_ int64, other *watcher) bool {
			st.latestStart = max(st.latestStart, other.start)
			return st.latestStart < w.start
		})
	}
	st.reply(head{id: id, canceled: true})
}

func (st *Stream) remove(w *watcher) {
	if w.group != nil {
		st.hub.current.remove(w)
	}
	if w.lag != nil {
		st.hub.endLag(w)
	}
	st.watchers.Delete(w.id)
	st.keyBytes -= len(w.key) + len(w.end)
}

// answerProgress answers a progress request if it now can. The client resumes every watcher
// from the revision after the one announced, so none may be lagging, or start later than that.
// etcd waits one revision more, which leaves a watch that has just resumed unanswered until
// the next write.
func (st *Stream) answerProgress() {
	switch {
	case st.watchers.Len() == 0: // etcd does not answer
	case st.full || st.lagging.Len() > 0 || st.latestStart > st.hub.revision+1:
		return
	default:
		st.reply(head{id: wholeStream})
	}
	unlist(&st.hub.asking, &st.inAsking)
}

func (st *Stream) notifyIdle() {
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		if w.progress && !w.active && !st.full && w.group != nil && w.start <= st.hub.revision {
			st.reply(head{id: w.id})
		}
		w.active = false
		return true
	})
}
