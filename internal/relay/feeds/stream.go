package feeds

import (
	"bytes"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// watchBytes limits the watches of all streams, from the request that makes one until it is canceled. Beyond its
	// share a watch is refused. Keys count keyWeight times, so that a link has room for them all when they move.
	watchBytes         = 256 << 20
	watchOverheadBytes = 1 << 10
	keyWeight          = 4
	// MovingBytes is the most that the requests for all watches take on a link.
	MovingBytes = watchBytes / keyWeight
	// requestBytes limits the other requests that wait, at queue.ItemOverhead each. Beyond its share a stream ends.
	requestBytes = 32 << 20
	// maxOwed is the most progress requests of one stream that are remembered.
	maxOwed = 16
)

var errTooManyFeeds = status.Error(codes.ResourceExhausted, "steadyhand: too many watches")

// A stream is one client's watch stream.
type stream struct {
	set        *Set
	sink       service.WatchSink
	credential []byte
	holder     atomic.Pointer[share.Holder] // only the loop changes it
	overrun    atomic.Bool                  // a request was refused, so it is about to end

	// The loop's.
	closed, full bool
	feed         *feed            // nil before the first request
	slot         int              // in feed.streams
	watches      map[int64]*watch // that its client has seen created
	live         int              // of those, not ended
	nextID       int64            // for a watch whose client chose none
	owed         int              // progress requests not yet answered
	debt         *debt            // nil unless large events have filled its sink

	rest, restUntil time.Duration // see firstRest

	// What it has of watchRoom and requestRoom. A watch counts for each stream that shares its topic.
	watchBytes, requestBytes int64
}

// A request is what is kept of a client's. With nothing set, it asks for progress.
type request struct {
	create  *watch
	refusal string // why a watch cannot be created
	cancel  bool
	id      int64 // to cancel
}

// Open is service.Backend's OpenWatch.
func (set *Set) Open(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	s := &stream{set: set, sink: sink, credential: bytes.Clone(credential), watches: map[int64]*watch{}, rest: firstRest}
	s.holder.Store(&holder)
	set.host.Post(func() { set.host.Retain(s.credential, api.Scope{}) })
	return s
}

// Opening, resuming and closing count against no limit, since the servers limit the streams.

func (s *stream) Resume() { s.set.host.Post(s.resume) }
func (s *stream) Close()  { s.set.host.Post(s.close) }

func (s *stream) Request(from *pb.WatchRequest) {
	set, holder := s.set, *s.holder.Load()
	var q request
	switch {
	case s.overrun.Load():
		return
	case proto.Size(from) > service.DefaultRequestBytes:
		s.refuse(rpctypes.ErrGRPCRequestTooLarge)
		return
	case from.GetCancelRequest() != nil:
		q = request{cancel: true, id: from.GetCancelRequest().GetWatchId()}
	case from.GetProgressRequest() != nil:
	case from.GetCreateRequest() == nil:
		return // As in etcd.
	default:
		q.create = newWatch(s, from.GetCreateRequest())
		if !set.watchRoom.Take(holder, q.create.topic.spec.bytes()) {
			q = request{refusal: api.ReasonOverShare}
		}
	}
	if q.create == nil && !set.requestRoom.Take(holder, queue.ItemOverhead) {
		s.refuse(api.ErrNotServing)
		return
	}
	set.host.Post(func() { s.request(q, holder) })
}

// nameClient lets a replica's audit log say who was denied a watch.
func (s *stream) nameClient(creation *pb.WatchRequest) *pb.WatchRequest {
	api.SetWatchClient(creation, service.SenderOf(s.sink).AppendClient(nil))
	return creation
}

func (s *stream) refuse(err error) {
	s.overrun.Store(true)
	s.set.host.Post(func() { s.leave(err) })
}

// request takes over the charge for q.
func (s *stream) request(q request, charged share.Holder) {
	set, f := s.set, s.feed
	if q.create != nil {
		t := q.create.topic
		s.takeOver(charged, t.spec.bytes(), 0)
		if s.resumes() && set.parted.has(t) {
			t.cursor.Resumed = true
		}
	} else {
		s.takeOver(charged, 0, queue.ItemOverhead)
	}
	switch {
	case s.closed:
		s.release(s.watchBytes, s.requestBytes)
		return
	case f == nil && !set.feedRoom.Admits(*s.holder.Load(), 1):
		s.end(errTooManyFeeds)
		return
	case f == nil:
		set.newFeed(s).add(s)
	case s.mayActAtOnce(q):
		s.act(q)
		return
	case f.pool != nil:
		s.split()
	}
	s.restUntil = set.host.Now() + s.rest
	s.feed.queue = append(s.feed.queue, q)
	s.feed.proceed()
}

// mayActAtOnce reports whether q needs neither a replica's answer, nor to wait for the answer to an earlier request.
func (s *stream) mayActAtOnce(q request) bool {
	f, asksProgress := s.feed, q == request{}
	if f.pool != nil {
		return asksProgress || (q.create == nil && !s.full)
	}
	return asksProgress && len(f.queue) == 0 && (s.live > 0 || len(f.creating) == 0)
}

// act carries out any request but a creation.
func (s *stream) act(q request) {
	f := s.feed
	s.release(0, queue.ItemOverhead)
	switch w := s.watches[q.id]; {
	case q.refusal != "":
		s.deliver(f.header.refusal(q.refusal), nil)
	case !q.cancel:
		s.owe()
	case w != nil:
		if f.pool == nil {
			f.cancel(s.set.idAtReplica(w.id))
		}
		s.forget(w)
		s.deliver(f.header.cancellation(w.id), nil)
	}
}

func (s *stream) forget(w *watch) {
	if !w.topic.ended {
		s.feed.unsubscribe(w)
		s.finish()
	}
	delete(s.watches, w.id)
	s.forRange(w, s.set.host.Release)
	s.release(w.topic.spec.bytes(), 0)
}

// finish notes that one of its watches will have no more responses.
func (s *stream) finish() {
	s.live--
	if s.live == 0 {
		s.owed = 0
	}
}

func (s *stream) release(ofWatches, ofRequests int64) {
	s.watchBytes -= ofWatches
	s.requestBytes -= ofRequests
	s.set.watchRoom.Release(*s.holder.Load(), ofWatches)
	s.set.requestRoom.Release(*s.holder.Load(), ofRequests)
}

// takeOver makes s answer for what has been charged to a holder.
func (s *stream) takeOver(from share.Holder, ofWatches, ofRequests int64) {
	s.watchBytes += ofWatches
	s.requestBytes += ofRequests
	if set, to := s.set, *s.holder.Load(); from != to {
		set.watchRoom.Release(from, ofWatches)
		set.watchRoom.Force(to, ofWatches)
		set.requestRoom.Release(from, ofRequests)
		set.requestRoom.Force(to, ofRequests)
	}
}

// recognize is told that a replica has accepted the credential of a stranger's stream, whose feed is its own and holds
// nothing. From then on both count against the user, since a client may well have logged in elsewhere.
func (s *stream) recognize() {
	set, f, stranger := s.set, s.feed, *s.holder.Load()
	user := share.Holder{Tenant: set.host.Accepted(s.credential), Client: stranger.Client}
	ofWatches, ofRequests := s.watchBytes, s.requestBytes
	s.watchBytes, s.requestBytes = 0, 0
	s.holder.Store(&user)
	s.takeOver(stranger, ofWatches, ofRequests)
	set.feedRoom.Release(f.holder, 1)
	set.feedRoom.Force(user, 1)
	f.holder = user
}

func (s *stream) owe() {
	if s.owed < maxOwed && s.live > 0 { // without a watch, nobody answers
		s.owed++
		s.feed.asking = append(s.feed.asking, s)
		s.feed.probe()
	}
}

// deliver passes on a response that the feed has taken account of. The stream must not be full.
func (s *stream) deliver(head, events []byte) {
	s.set.work++
	s.full = !s.sink.Send(head, events)
}

func (s *stream) resume() {
	s.full = false
	s.set.unread.release(s)
	if s.feed != nil {
		s.feed.resume()
	}
}

func (s *stream) close() {
	if s.closed {
		return
	}
	s.closed = true
	s.set.unread.release(s)
	s.set.work++
	if s.feed != nil {
		s.set.rememberParted(s)
		s.feed.remove(s)
	}
	s.release(s.watchBytes, s.requestBytes)
	s.releaseReceipts()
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
	for _, w := range s.watches {
		if !w.topic.ended && s.feed.cursorOf(w.topic).Next <= w.known {
			return true
		}
	}
	return false
}

// leave ends the stream, and first tells a client that will resume how far each watch has got, unless it has yet to begin
// or knows already. etcd's older clients resume at a notice's revision, and would get that event again.
func (s *stream) leave(err error) {
	if f := s.feed; f != nil && f.fragmenting == nil && s.resumes() {
		for _, w := range s.watches {
			if w.topic.ended || s.full {
				continue
			}
			if next := f.cursorOf(w.topic).Next; next > max(w.known, 1) && next-1 <= f.header.revision {
				s.deliver(f.header.notice(w.id, next-1), nil)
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
