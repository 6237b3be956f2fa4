package native

import (
	"bytes"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

var (
	errTooManyStreams = status.Error(codes.ResourceExhausted, "steadyhand: too many watches")
	errNotShared      = status.Error(codes.Unimplemented, "steadyhand: a watch cannot have its own credential here")
	errStreamEnded    = status.Error(codes.Unavailable, "steadyhand: the watch stream ended")
)

// A stream is the sink of one watch stream. It pauses its source while the client has a window of
// responses unread, or the connection is congested.
type stream struct {
	conn   *conn
	id     uint64
	holder share.Holder

	takesRepeats bool // see api.WatchControl

	// The reader's.
	credential   []byte // with which it was opened
	releaseToken func() // nil unless the stream keeps one in use

	// Guarded by conn.mu. Only the reader sets source, once, so it may read it freely.
	source     service.WatchStream
	uncredited uint64
	unsent     int // responses
	paused     bool
	ended      bool
}

// controlWatch runs on the reader.
func (c *conn) controlWatch(message []byte, w waiting) error {
	var control api.WatchControl
	if err := control.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	scope, err := c.redeem(control.Receipt, control.WantedScope, w)
	if err != nil {
		return err
	}
	credential := c.credential(control.Credential, control.Receipt, scope, nil)
	tenant := c.identify(credential)
	if err := c.pace(tenant, len(message), w); err != nil {
		return err
	}
	if control.WantReceipt {
		c.standIn(control.Credential, control.Receipt, scope)
		c.sendReceipt(credential, control.Receipt, scope)
		c.passReceipt(control.Credential, control.Receipt, scope)
	}
	request := new(pb.WatchRequest)
	if err := proto.Unmarshal(control.Request, request); err != nil {
		return err
	}
	if control.Open {
		// The stream keeps its credential, which must not keep the frame.
		holder := share.Holder{Tenant: tenant, Client: c.number}
		if control.Shared && tenant != share.Unauthenticated {
			holder = c.holder()
		}
		if err := c.openStream(&control, bytes.Clone(credential), holder); err != nil {
			return err
		}
	}
	c.mu.Lock()
	s := c.streams[control.Stream]
	if s == nil {
		c.mu.Unlock()
		return nil
	}
	s.uncredited -= min(s.uncredited, control.Credit)
	if control.Close {
		s.ended = true
		delete(c.streams, s.id)
		delete(c.stalled, s)
		c.server.streams.Release(s.holder, 1)
	}
	ended := s.ended
	c.mu.Unlock()

	if control.Close {
		s.close()
	} else if !ended {
		if control.OwnCredential {
			s.requestAs(credential, c.checkWatch(request, credential, control.Receipt))
		} else if len(control.Request) > 0 {
			s.source.Request(c.checkWatch(request, s.credential, control.Receipt))
		}
		s.resume()
	}
	return nil
}

func (s *stream) requestAs(credential []byte, request *pb.WatchRequest) {
	if source, ok := s.source.(service.SharedStream); ok {
		source.RequestAs(credential, request)
	} else {
		s.End(errNotShared)
	}
}

// close needs a source.
func (s *stream) close() {
	s.source.Close()
	if s.releaseToken != nil {
		s.releaseToken()
	}
}

func (c *conn) openStream(open *api.WatchControl, credential []byte, holder share.Holder) error {
	s, err := c.addStream(open.Stream, holder)
	if s == nil {
		return err
	}
	s.credential, s.takesRepeats = credential, open.TakesRepeats
	source := c.server.backend.OpenWatch(s, credential, holder)
	if !open.Shared { // or it may outlast the user who opened it
		s.releaseToken = service.HoldToken(c.server.backend, credential)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.source = source
	return nil
}

// addStream returns nil, and tells the client, if there are too many streams.
func (c *conn) addStream(id uint64, holder share.Holder) (*stream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams[id] != nil {
		return nil, errors.New("the watch stream is already open")
	}
	room := len(c.streams) < c.server.limits.streams && c.server.streams.Take(holder, 1)
	if !room {
		c.enqueue(outgoing{kind: api.Kind_KIND_WATCH_DATA, id: id, err: errTooManyStreams})
		return nil, nil
	}
	if c.streams == nil {
		c.streams = map[uint64]*stream{}
	}
	s := &stream{conn: c, id: id, holder: holder}
	c.streams[id] = s
	return s, nil
}

// Sender is for service.SenderOf.
func (s *stream) Sender() service.Sender { return service.SenderAt(s.conn.socket.RemoteAddr(), nil) }

// Send implements service.WatchSink.
func (s *stream) Send(head, events []byte) (room bool) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ended || c.closed {
		return false
	}
	c.enqueue(outgoing{kind: api.Kind_KIND_WATCH_DATA, id: s.id, body: head, tail: events, from: s})
	s.unsent++
	s.uncredited += uint64(len(head) + len(events))
	room = s.hasRoom()
	s.paused = s.paused || !room
	return room
}

// lastEvents are those of the last response in a batch that was written whole, if a relay would have kept it.
// A change that many of a relay's watches get is encoded once, and so crosses its link once.
type lastEvents []byte

// repeats is told of each watch frame in turn, and reports whether its events may be left out.
func (last *lastEvents) repeats(o *outgoing) bool {
	if len(o.tail) > 0 && len(o.tail) == len(*last) && &o.tail[0] == &(*last)[0] && o.from.takesRepeats {
		return true
	}
	if *last = o.tail; len(o.body)+len(o.tail) > api.WatchWindowBytes {
		*last = nil
	}
	return false
}

// sent needs conn.mu, which keeps its news ahead of a later resumption, and so from being taken for the next response's.
func (s *stream) sent() {
	s.unsent--
	if source, ok := s.source.(service.ChargedStream); ok && s.paused && s.unsent == 0 {
		source.Written()
	}
}

// End implements service.WatchSink. The stream counts towards the limits until the client closes it.
func (s *stream) End(err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.ended {
		return
	}
	if err == nil {
		err = errStreamEnded
	}
	s.ended = true
	s.conn.enqueue(outgoing{kind: api.Kind_KIND_WATCH_DATA, id: s.id, err: err})
}

// hasRoom needs conn.mu. When it reports false, resume will be called again: by the reader on the
// next credit, or by the writer when the congestion ends.
func (s *stream) hasRoom() bool {
	c := s.conn
	if s.uncredited >= api.WatchWindowBytes {
		return false
	}
	if !c.congested() {
		return true
	}
	if c.stalled == nil {
		c.stalled = map[*stream]struct{}{}
	}
	c.stalled[s] = struct{}{}
	return false
}

// resume restarts a paused source if there is room.
func (s *stream) resume() {
	s.conn.mu.Lock()
	source := s.source
	ready := s.paused && !s.ended && source != nil && s.hasRoom()
	if ready {
		s.paused = false
	}
	s.conn.mu.Unlock()
	if ready {
		source.Resume()
	}
}
