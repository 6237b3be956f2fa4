package relay

import (
	"bytes"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// watchBytes limits the watches of all streams, from the request that makes one until it is canceled. Beyond its
	// share a watch is refused. Keys count keyWeight times, so that a link has room for them all when they move.
	watchBytes         = 256 << 20
	watchOverheadBytes = 1 << 10
	keyWeight          = 4
	// requestBytes limits the other requests that wait, at overheadBytes each. Beyond its share a stream ends.
	requestBytes = 32 << 20
	// maxOwed is the most progress requests of one stream that are remembered.
	maxOwed = 16
)

// A stream is one client's watch stream. Its watches are on its feed.
type stream struct {
	relay      *Relay
	sink       service.WatchSink
	credential []byte
	holder     atomic.Pointer[share.Holder] // only the loop changes it
	overrun    atomic.Bool                  // a request was refused, so it is about to end

	// The loop's.
	closed bool
	feed   *feed // nil before the first request
	owed   int   // progress requests not yet answered
	full   bool
	// What it has of watchRoom and requestRoom. A watch counts for each stream that shares it.
	watchBytes, requestBytes int64
}

// A request is what is kept of a client's. With nothing set, it asks for progress.
type request struct {
	create  *watch
	refusal string // why a watch cannot be created
	cancel  bool
	id      int64 // to cancel
}

// OpenWatch implements service.Backend.
func (r *Relay) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	s := &stream{relay: r, sink: sink, credential: bytes.Clone(r.credential(credential))}
	s.holder.Store(&holder)
	r.inbox.Force(event{do: func() { r.keepReceipt(s.credential, api.Scope{}) }})
	return s
}

// Opening, resuming and closing are not counted against the inbox, since the servers limit the streams.

func (s *stream) Resume() { s.relay.inbox.Force(event{do: s.resume}) }
func (s *stream) Close()  { s.relay.inbox.Force(event{do: s.close}) }

func (s *stream) Request(from *pb.WatchRequest) {
	r, holder, create := s.relay, *s.holder.Load(), from.GetCreateRequest()
	var q request
	switch {
	case s.overrun.Load():
		return
	case proto.Size(from) > service.DefaultRequestBytes:
		s.refuse(rpctypes.ErrGRPCRequestTooLarge)
		return
	case from.GetCancelRequest() != nil:
		q.cancel, q.id = true, from.GetCancelRequest().GetWatchId()
	case from.GetProgressRequest() != nil:
	case create == nil:
		return // As in etcd.
	case !r.watchRoom.Take(holder, bytesOf(create)):
		q.refusal = api.ReasonOverShare
	default:
		q.create = newWatch(create)
	}
	if q.create == nil && !r.requestRoom.Take(holder, overheadBytes) {
		s.refuse(api.ErrNotServing)
		return
	}
	r.inbox.Force(event{do: func() { s.request(q, holder) }})
}

func bytesOf(create *pb.WatchCreateRequest) int64 {
	return int64(watchOverheadBytes + keyWeight*(len(create.Key)+len(create.RangeEnd)))
}

// newWatch keeps only what bytesOf has counted.
func newWatch(from *pb.WatchCreateRequest) *watch {
	create := &pb.WatchCreateRequest{
		Key: bytes.Clone(from.Key), RangeEnd: bytes.Clone(from.RangeEnd),
		ProgressNotify: from.ProgressNotify, PrevKv: from.PrevKv, Fragment: from.Fragment,
	}
	for _, filter := range []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE} {
		if slices.Contains(from.Filters, filter) {
			create.Filters = append(create.Filters, filter)
		}
	}
	return &watch{
		create: create, id: from.WatchId, numbered: from.WatchId == 0, resumed: api.IsResumed(from),
		quietFrom: from.StartRevision, next: from.StartRevision, known: from.StartRevision,
	}
}

func (s *stream) refuse(err error) {
	s.overrun.Store(true)
	s.relay.inbox.Force(event{do: func() { s.leave(err) }})
}

// request takes over the charge for q.
func (s *stream) request(q request, charged share.Holder) {
	r := s.relay
	if q.create != nil {
		s.takeOver(charged, bytesOf(q.create.create), 0)
		q.create.resumed = q.create.resumed || s.resumes() && r.parted.has(q.create)
	} else {
		s.takeOver(charged, 0, overheadBytes)
	}
	switch {
	case s.closed:
		s.release(s.watchBytes, s.requestBytes)
		return
	case s.feed == nil && !r.feedRoom.Admits(*s.holder.Load(), 1):
		s.end(errTooManyFeeds)
		return
	case s.feed == nil:
		r.newFeed(s)
	case q == request{} && len(s.feed.queue) == 0 && (s.feed.live > 0 || len(s.feed.creating) == 0):
		s.release(0, overheadBytes)
		s.owe()
		return
	case len(s.feed.streams) > 1:
		s.feed.split(s)
	}
	f := s.feed
	f.unshare()
	f.queue = append(f.queue, q)
	f.proceed()
}

func (s *stream) release(ofWatches, ofRequests int64) {
	s.watchBytes, s.requestBytes = s.watchBytes-ofWatches, s.requestBytes-ofRequests
	s.relay.watchRoom.Release(*s.holder.Load(), ofWatches)
	s.relay.requestRoom.Release(*s.holder.Load(), ofRequests)
}

// takeOver makes s answer for what has been charged to a holder.
func (s *stream) takeOver(from share.Holder, ofWatches, ofRequests int64) {
	s.watchBytes, s.requestBytes = s.watchBytes+ofWatches, s.requestBytes+ofRequests
	if r, to := s.relay, *s.holder.Load(); from != to {
		r.watchRoom.Release(from, ofWatches)
		r.watchRoom.Force(to, ofWatches)
		r.requestRoom.Release(from, ofRequests)
		r.requestRoom.Force(to, ofRequests)
	}
}

// recognize is told that a voter has accepted the credential of a stranger's stream, whose feed is its own and holds
// nothing. From then on both count against the user, since a client may well have logged in elsewhere.
func (s *stream) recognize() {
	r, f, stranger := s.relay, s.feed, *s.holder.Load()
	r.proven.add(s.credential)
	user := share.Holder{Party: r.Party(s.credential, share.Strangers), Client: stranger.Client}
	ofWatches, ofRequests := s.watchBytes, s.requestBytes
	s.watchBytes, s.requestBytes = 0, 0
	s.holder.Store(&user)
	s.takeOver(stranger, ofWatches, ofRequests)
	r.feedRoom.Release(f.holder, 1)
	r.feedRoom.Force(user, 1)
	f.holder = user
}

func (s *stream) owe() {
	if s.owed < maxOwed && s.feed.live > 0 { // without a watch, nobody answers
		s.owed++
		s.feed.ask(s)
	}
}

// deliver passes on a response that the feed has taken account of. A stream that is then full leaves a
// feed that it shares, and later reads a voter's history: so it holds up nobody.
func (s *stream) deliver(response []byte) {
	if s.full = !s.sink.Send(response, nil); s.full && len(s.feed.streams) > 1 {
		s.feed.split(s)
	}
}

func (s *stream) resume() {
	if s.full = false; s.feed != nil {
		s.feed.resume()
	}
}

func (s *stream) close() {
	if s.closed {
		return
	}
	if s.closed = true; s.feed != nil {
		s.relay.rememberParted(s)
		s.feed.remove(s)
	}
	s.release(s.watchBytes, s.requestBytes)
	s.relay.dropReceipt(s.credential, api.Scope{})
}

// resumes reports whether the client will open another stream by itself, and go on from what it has last heard.
func (s *stream) resumes() bool {
	sink, ok := s.sink.(service.ResumingSink)
	return ok && sink.Resumes()
}

// leavesWithoutNotice reports whether the stream waits for a notice only to leave, and has a watch that must not get one.
func (s *stream) leavesWithoutNotice() bool {
	if sink, ok := s.sink.(service.ResumingSink); !ok || !sink.Leaving() || s.full {
		return false
	}
	for _, w := range s.feed.watches {
		if s.feed.place(w) <= w.knownTo(s) {
			return true
		}
	}
	return false
}

// leave ends the stream, and first tells a client that will resume how far each watch has got, unless it has yet to begin
// or knows already. etcd's older clients resume at a notice's revision, and would get that event again.
func (s *stream) leave(err error) {
	if f := s.feed; f != nil && f.fragmenting == nil && s.resumes() {
		for _, w := range f.watches {
			if next := f.place(w); !w.ended && !s.full && next > max(w.knownTo(s), 1) && next-1 <= f.header.GetRevision() {
				s.full = !s.sink.Send(f.compose(&pb.WatchResponse{WatchId: w.id}, next-1), nil)
			}
		}
	}
	s.end(err)
}

func (s *stream) end(err error) {
	if !s.closed {
		s.close()
		s.sink.End(err)
	}
}
