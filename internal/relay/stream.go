package relay

import (
	"bytes"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
)

const (
	// backlogBytes limits what is held, over all streams, for clients that are not reading. Beyond
	// its share such a stream ends, and its client resumes when it is ready.
	backlogBytes = 128 << 20
	// maxOwed is the most progress requests of one stream that are remembered.
	maxOwed = 16
)

// A stream is one client's watch stream. While it has a single watch, which is how most are used,
// the relay knows its place in history: it can then share a feed, and move between voters unseen.
// Any other use makes it plain: it has a feed to itself, and ends if that has to move.
type stream struct {
	relay      *Relay
	sink       service.WatchSink
	credential []byte
	holder     share.Holder
	overrun    atomic.Bool // a request was refused, so it is about to end

	// The loop's.
	closed bool
	feed   *feed                  // nil before the first request, and while parked
	parked *pb.WatchCreateRequest // how to go on once the sink has room
	owed   int                    // progress requests not yet passed on
	full   bool
	held   [][]byte // of a plain stream, while it is full; the voter stops a window later
}

// OpenWatch implements service.Backend.
func (r *Relay) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	return &stream{relay: r, sink: sink, holder: holder, credential: bytes.Clone(r.credential(credential))}
}

// Resuming and closing are not counted against the inbox, since the servers limit the streams.

func (s *stream) Resume() { s.relay.inbox.Force(event{do: s.resume}) }
func (s *stream) Close()  { s.relay.inbox.Force(event{do: s.close}) }

func (s *stream) Request(request *pb.WatchRequest) {
	r, size := s.relay, int64(service.WatchRequestBytes(request)+overheadBytes)
	switch {
	case s.overrun.Load():
	case proto.Size(request) > service.MaxRequestBytes:
		s.refuse(rpctypes.ErrGRPCRequestTooLarge)
	case !r.room.Take(s.holder, size):
		s.refuse(api.ErrNotServing)
	default:
		r.inbox.Force(event{do: func() {
			r.room.Release(s.holder, size)
			s.request(request)
		}})
	}
}

func (s *stream) refuse(err error) {
	s.overrun.Store(true)
	s.relay.inbox.Force(event{do: func() { s.end(err) }})
}

func (s *stream) request(request *pb.WatchRequest) {
	r, create := s.relay, request.GetCreateRequest()
	switch {
	case s.closed:
	case s.feed != nil && s.feed.create == nil:
		s.feed.send(request)
	case s.feed == nil && s.parked == nil && create != nil && !create.Fragment:
		r.open(r.newFeed(s, create))
	case request.GetProgressRequest() != nil:
		if s.feed != nil || s.parked != nil { // without a watch, nobody answers
			s.owe()
		}
	default:
		if s.becomePlain(); s.feed != nil {
			s.feed.send(request)
		}
	}
}

func (s *stream) owe() {
	if s.owed == maxOwed {
		return
	}
	if s.owed++; s.feed != nil {
		s.feed.ask(s)
	}
}

// becomePlain gives s a feed of its own, on which its watch, if it has one, carries on.
func (s *stream) becomePlain() {
	create, announced := s.parked, s.parked != nil
	if s.feed != nil {
		create, announced = s.feed.resumption(), s.feed.announced
		s.feed.remove(s)
	}
	f := s.relay.newFeed(s, create)
	s.parked, f.announced = nil, announced
	s.relay.open(f)
	if f.create = nil; !s.closed && s.owed > 0 {
		f.send(progressRequest)
	}
}

// deliver passes on a response from a feed of a single watch. When the sink is full it gives up its
// place in the feed, and later reads the voter's history: so it queues nothing, and holds up nobody.
func (s *stream) deliver(response []byte) {
	if s.full = !s.sink.Send(response, nil); s.full {
		s.parked = s.feed.resumption()
		s.feed.remove(s)
	}
}

// pass passes on a response of a plain stream.
func (s *stream) pass(response []byte) {
	switch r := s.relay; {
	case !s.full:
		s.feed.consume(len(response))
		s.full = !s.sink.Send(response, nil)
	case !r.heldRoom.Admits(s.holder, heldBytes(response)):
		s.end(api.ErrNotServing)
	default:
		s.held = append(s.held, response)
		r.heldRoom.Force(s.holder, heldBytes(response))
	}
}

func heldBytes(response []byte) int64 { return int64(len(response) + overheadBytes) }

func (s *stream) resume() {
	if s.full = false; s.closed {
		return
	}
	if s.parked != nil {
		f := s.relay.newFeed(s, s.parked)
		s.parked, f.announced = nil, true
		s.relay.open(f)
	}
	for len(s.held) > 0 && !s.full {
		s.pass(s.release())
	}
}

func (s *stream) release() (response []byte) {
	response, s.held[0], s.held = s.held[0], nil, s.held[1:]
	s.relay.heldRoom.Release(s.holder, heldBytes(response))
	return response
}

func (s *stream) close() {
	if s.closed, s.parked = true, nil; s.feed != nil {
		s.feed.remove(s)
	}
	for len(s.held) > 0 {
		s.release()
	}
}

func (s *stream) end(err error) {
	if !s.closed {
		s.close()
		s.sink.End(err)
	}
}
