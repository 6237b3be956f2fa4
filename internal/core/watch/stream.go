package watch

import (
	"bytes"
	"container/list"
	"time"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

const (
	// Past either of these, a stream refuses new watchers.
	maxWatchers = 1 << 16
	maxKeyBytes = 16 << 20
	// maxWaiting limits the responses, of at most 200 bytes each, that a client can ask for
	// while its sink is full. Past it the stream ends, as it does past its share of what all may have
	// waiting. The first freeWaiting count against no share.
	maxWaiting  = 1 << 14
	freeWaiting = 8
	// waitingOverhead is the memory of a response's place among them.
	waitingOverhead = 64

	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
	reasonTooMany     = "steadyhand: too many watchers on one stream"
	reasonOverShare   = api.ReasonOverShare
)

// errNotReading has the code on which etcd's client opens another stream.
var errNotReading = status.Error(codes.Unavailable, "steadyhand: the watch stream sends requests but does not read the responses")

// A Stream is one client's etcd Watch stream.
type Stream struct {
	hub    *Hub
	sink   service.WatchSink
	holder share.Holder
	tenant *tenant // nil until its first watcher
	lane   *lane   // the tenant's

	connection *connection // likewise

	watchers, lagging btree.Map[int64, *watcher]
	nextID            int64
	keyBytes          int
	latestStart       int64 // no watcher starts later; exact while that is in the future

	credential []byte
	onDenial   func(credential []byte, r *pb.WatchRequest, err error) // may be nil
	checked    *auth.State                                            // the last against which its watchers were
	revoked    bool
	shared     bool      // a watcher has had a credential of its own
	doubted    []request // a creation that waits for the store to catch up, and all that came behind it
	postponed  int       // how many have ever been added to those
	catchingUp int       // rounds that are under way

	ending  bool // by EndAll
	full    bool
	waiting [][]byte // responses without events
	// fragmenting has sent part of a revision. Clients put fragments together by stream, so
	// nothing else may come before the rest.
	fragmenting *watcher
	encoding    *watcher // the one that waits for a large revision to be encoded
	unread      *payload // the response that filled the sink
	unreadSince time.Duration
	awaitsLoan  bool // it is in lender.waiting

	reached int64  // no watcher has begun after, or been sent, a later revision
	askedAt int64  // the store's revision at the latest progress request, or 0 once that is answered
	awaited int64  // the revision by which it is listed in lane.awaiting, or 0
	number  uint64 // orders those that await the same

	progressDue                     time.Duration
	inStreams, inPeriodic, inAsking *list.Element // inStreams is nil once closed
	inUnread, inLagging, inStarved  *list.Element
	nextTurn                        int64 // the ID from which to look for a lagging watcher
}

// A watcher is up to date (group is set), lagging (lag is set) or canceled by compaction.
type watcher struct {
	span
	stream *Stream
	id     int64
	start  int64
	next   int64 // it wants no earlier revision; if lagging, it has had none from here on
	sent   int64 // the revision of its last event
	view   view

	credential    []byte
	ownCredential bool // it is not the stream's

	fragment, progress bool
	resumed            bool // see api.MarkResumed
	active             bool // has had events since the last periodic notice was due

	group *group
	slot  int
	lag   *lag
	place service.Place
}

// Request handles a client's request. Unknown ones are ignored, as in etcd.
func (st *Stream) Request(r *pb.WatchRequest) {
	st.request(request{r, st.credential, false})
}

func (st *Stream) request(r request) {
	var current int64
	if st.hub.CatchUp == nil {
		current = st.hub.store.Revision()
	}
	if st.takesRequests() && (len(st.doubted) > 0 || !st.handle(r, current)) {
		st.postpone(r)
	}
}

// takesRequests ends the stream if it cannot.
func (st *Stream) takesRequests() bool {
	switch h := st.hub; {
	case st.inStreams == nil:
	case !h.store.Whole():
		st.end(api.ErrNotServing)
	case len(st.waiting) >= maxWaiting, len(st.waiting) > freeWaiting && !h.waitingBytes.Admits(st.holder, 1):
		st.end(errNotReading)
	}
	return st.inStreams != nil
}

// handle is given the revision of a CatchUp that began after the request came, or zero. Its result is that of create.
func (st *Stream) handle(r request, current int64) (answered bool) {
	switch {
	case r.GetCreateRequest() != nil:
		return st.create(r, current)
	case r.GetCancelRequest() != nil:
		st.cancel(r.GetCancelRequest().GetWatchId())
	case r.GetProgressRequest() != nil:
		st.askedAt = st.hub.store.Revision()
		st.answerProgress()
		if st.isLeaving() && (st.notifyEach() || st.notifyBehind()) {
			st.end(api.ErrNotServing)
		}
	}
	return true
}

// Resume says that the sink has room again. Lagging watchers go on at the next Pump.
func (st *Stream) Resume() {
	if !st.full || st.inStreams == nil {
		return
	}
	st.full = false
	st.releaseUnread()
	st.proceed()
	if st.isLeaving() && st.notifyBehind() { // before a pump fills it again
		st.end(api.ErrNotServing)
	}
}

// Written says that a sink which is still full no longer holds what it was sent.
func (st *Stream) Written() { st.releaseUnread() }

// blocked reports whether a response cannot be sent now, unless it is the next fragment.
func (st *Stream) blocked() bool { return st.full || st.fragmenting != nil }

// proceed sends the responses that have waited, and gives lagging watchers their turns again.
func (st *Stream) proceed() {
	for len(st.waiting) > 0 && !st.blocked() {
		st.full = !st.sink.Send(st.takeWaiting(), nil)
	}
	if st.lane != nil {
		st.lane.enlist(st)
	}
	st.reviewProgress()
}

// addWaiting copies the response, which would otherwise keep the whole of its block.
func (st *Stream) addWaiting(response []byte) {
	if len(st.waiting) >= freeWaiting {
		st.hub.waitingBytes.Force(st.holder, int64(len(response)+waitingOverhead))
	}
	st.waiting = append(st.waiting, bytes.Clone(response))
}

func (st *Stream) takeWaiting() (response []byte) {
	if len(st.waiting) > freeWaiting {
		st.hub.waitingBytes.Release(st.holder, int64(len(st.waiting[freeWaiting])+waitingOverhead))
	}
	response, st.waiting[0] = st.waiting[0], nil
	if st.waiting = st.waiting[1:]; len(st.waiting) == 0 {
		st.waiting = nil
	}
	return response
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
	st.askedAt = 0
	st.unlistProgress()
	for len(st.waiting) > 0 {
		st.takeWaiting()
	}
	st.dropDoubted(len(st.doubted))
	st.releaseUnread()
	h.leave(st)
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

// reply sends a response without events, or keeps it until the stream is no longer blocked.
func (st *Stream) reply(r head) {
	if !st.allowed() {
		return
	}
	encoded := st.hub.encodeHead(r)
	if st.blocked() {
		st.addWaiting(encoded)
	} else {
		st.full = !st.sink.Send(encoded, nil)
	}
}

// send passes events to the sink, which must not be full.
func (w *watcher) send(b *batch, fragment bool) {
	st := w.stream
	if len(b.events) == 0 || !st.allowed() {
		return
	}
	w.active, w.sent = true, b.last
	st.reached = max(st.reached, b.through)
	st.full = !st.sink.Send(st.hub.encodeHead(head{rev: b.through, id: w.id, fragment: fragment}), b.events)
	if st.full {
		st.chargeUnread(b.payload)
	}
}

// create reports false, and does nothing, if the store must first catch up: the request is
// linearizable, or only users that may be old are in the way.
func (st *Stream) create(r request, current int64) (answered bool) {
	linearizable := api.IsLinearizable(r.GetCreateRequest())
	if current == 0 && linearizable {
		return false
	}
	h := st.hub
	w, revision := newWatcher(st, r.GetCreateRequest()), h.store.Revision()
	w.credential, w.ownCredential = r.credential, r.own
	st.shared = st.shared || r.own
	if reason := st.refusal(w); reason != "" {
		if current == 0 && reason == st.accessRefusal(w) {
			return false
		}
		st.reportDenial(r, reason)
		st.reply(head{rev: revision, id: api.WholeStream, created: true, canceled: true, reason: reason})
		return true
	}
	if floor := api.FloorOf(r.GetCreateRequest()); floor > revision && !w.isGuard() {
		w.start, w.next, w.resumed = floor+1, floor+1, true
	}
	// "Now" is the read's revision, and not the store's: a client may have written since it asked, without awaiting the creation.
	began := revision
	if linearizable && w.start == 0 && current < revision {
		began = max(current, h.store.Compacted())
		w.start, w.next = began+1, began+1
	}
	h.join(st)
	for taken := w.id == 0; taken; st.nextID++ {
		w.id = st.nextID
		_, taken = st.watchers.Get(w.id)
	}
	st.watchers.Set(w.id, w)
	st.keyBytes += len(w.key) + len(w.end)
	h.watcherBytes.Force(st.holder, w.bytes())
	st.latestStart = max(st.latestStart, w.start)
	if w.progress && st.inPeriodic == nil {
		st.progressDue, st.inPeriodic = h.now+h.ProgressEvery, h.periodic.PushBack(st)
	}
	if sink, ok := st.sink.(service.TrackingSink); ok {
		sink.Track(&w.place)
	}
	st.reply(head{rev: began, id: w.id, created: true})
	if w.isGuard() {
		return true
	}

	if w.start == 0 {
		w.next = revision + 1
		st.reached = revision
	}
	if w.next > revision {
		st.lane.promote(w)
	} else {
		st.lane.startLag(w)
		w.lag.first = true
	}
	return true
}

func newWatcher(st *Stream, r *pb.WatchCreateRequest) *watcher {
	w := &watcher{
		span: span{key: string(r.Key), end: string(r.RangeEnd)}, stream: st, id: r.WatchId,
		start: r.StartRevision, next: r.StartRevision, fragment: r.Fragment, progress: r.ProgressNotify,
		resumed: api.IsResumed(r),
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
	case w.key == service.ExpiredWatchKey && w.end == w.key:
		return rpctypes.ErrGRPCInvalidAuthToken.Error()
	case w.end != "" && w.end != unbounded && w.key >= w.end:
		return reasonEmptyRange
	case w.id != 0 && taken:
		return reasonDuplicateID
	case st.watchers.Len() >= maxWatchers || st.keyBytes+len(w.key)+len(w.end) > maxKeyBytes:
		return reasonTooMany
	}
	if reason := st.accessRefusal(w); reason != "" {
		return reason
	}
	if !st.hub.watcherBytes.Admits(st.holder, w.bytes()) {
		return reasonOverShare
	}
	return ""
}

func (st *Stream) cancel(id int64) {
	w, ok := st.watchers.Get(id)
	if !ok {
		return
	}
	st.remove(w)
	st.proceed() // it may have been sending fragments
	if w.start == st.latestStart && w.start > st.lane.revision {
		st.latestStart = 0
		st.watchers.Scan(func(_ int64, other *watcher) bool {
			st.latestStart = max(st.latestStart, other.start)
			return st.latestStart < w.start
		})
	}
	st.reply(head{rev: st.hub.store.Revision(), id: id, canceled: true})
}

func (st *Stream) remove(w *watcher) {
	if w.group != nil {
		w.place.Stop()
		st.lane.current.remove(w)
	}
	if w.lag != nil {
		st.lane.endLag(w)
	}
	st.watchers.Delete(w.id)
	st.keyBytes -= len(w.key) + len(w.end)
	st.hub.watcherBytes.Release(st.holder, w.bytes())
}

func (st *Stream) notifyIdle() {
	st.watchers.Scan(func(_ int64, w *watcher) bool {
		begun := w.resumed || w.start <= st.lane.revision
		if w.progress && !w.active && !st.blocked() && w.group != nil && begun && w.next-1 <= st.lane.revision {
			st.reply(head{rev: st.lane.revision, id: w.id})
		}
		w.active = false
		return true
	})
}
