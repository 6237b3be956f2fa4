package etcdapi

import (
	"context"
	"io"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
)

// Local returns a way to call the services from within the process. A call runs the very
// handler that gRPC would, so it is admitted, checked and sent away like any other. Its
// credentials are those of its context: the peer, and the incoming metadata.
func (s *Server) Local() grpc.ClientConnInterface { return s.local() }

func (s *Server) local() localConn {
	return func(name string) *generation {
		if name == pb.Maintenance_Status_FullMethodName {
			return s.inquiries
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.open()
	}
}

// A localConn finds the generation that takes a call, which is nil while the server is shedding.
type localConn func(name string) *generation

// A method is the handler of one call. Either unary or stream is set.
type method struct {
	server  *Server
	service any
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
}

// add offers a service both over gRPC and to local callers.
func (g *generation) add(desc *grpc.ServiceDesc, service any) {
	desc = g.guarded(desc)
	add := func(shortName, kind string, m method) {
		m.server = g.Server
		name := "/" + desc.ServiceName + "/" + shortName
		remote := g.offer(name, m)
		remote.Stats = g.calls.Method(callstats.Name{Service: desc.ServiceName, Method: shortName, Type: kind}, isTimed(name))
		if slices.Contains(alternating, name) {
			remote = g.outOfStep(remote)
		}
		if remote.Streaming {
			remote = noteStreams(remote)
		}
		g.methods[name], g.remote[name] = m, g.heedOpenings(remote)
	}
	for _, m := range desc.Methods {
		add(m.MethodName, "unary", method{service: service, unary: m.Handler})
	}
	for _, s := range desc.Streams {
		add(s.StreamName, typeOfStream(s), method{service: service, stream: s.Handler})
	}
}

func (c localConn) find(name string) (method, error) {
	g := c(name)
	if g == nil {
		return method{}, errTryElsewhere
	}
	m, ok := g.methods[name]
	if !ok {
		return m, status.Errorf(codes.Unimplemented, "steadyhand: %s is not implemented", name)
	}
	return m, nil
}

func (c localConn) Invoke(ctx context.Context, name string, req, resp any, _ ...grpc.CallOption) (err error) {
	m, err := c.find(name)
	if err != nil {
		return err
	}
	defer m.server.contain(func(cause error) { err = cause })
	answer, err := m.unary(m.service, ctx, func(into any) error { return transcode(req, into) }, nil)
	if err != nil {
		return err
	}
	return transcode(answer, resp)
}

// NewStream starts a handler that runs until it ends or ctx does.
func (c localConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, name string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	m, err := c.find(name)
	if err != nil {
		return nil, err
	}
	s := &localStream{requests: make(chan []byte), responses: make(chan []byte), halfClosed: make(chan struct{})}
	s.taken = make(chan struct{}, 1)
	var end context.CancelFunc
	s.ctx, end = context.WithCancel(ctx)
	go func() {
		defer end()
		defer close(s.responses)
		defer m.server.contain(func(err error) { s.err = err })
		s.err = m.stream(m.service, handlerSide{s})
	}()
	if !desc.ClientStreams { // as in gRPC, whose stubs would return io.EOF in place of the handler's error
		return callerSide{s, nil}, nil
	}
	return callerSide{s, io.EOF}, nil
}

// transcode passes on a message as the network would. Its encoding may be shared, and must not change.
func transcode(from, into any) error {
	parts, err := marshal(from)
	if err != nil {
		return err
	}
	if len(parts) == 1 {
		return unmarshal(parts[0], into)
	}
	return unmarshal(api.Join(0, parts...), into)
}

// A localStream queues nothing: each side waits for the other to take its message. A response is charged to the
// caller's room from before it is copied until the caller asks for the next, and the handler waits for so long.
type localStream struct {
	ctx                 context.Context // also ends when the handler returns
	requests, responses chan []byte
	taken               chan struct{} // the caller has done with a response
	received            bool          // by the caller, since it last said so
	halfClosed          chan struct{}
	halfClose           sync.Once
	err                 error // the handler's, valid once responses is closed
}

func (s *localStream) Context() context.Context { return s.ctx }

// send returns ifEnded if the stream ends first.
func (s *localStream) send(to chan<- []byte, m any, ifEnded error) error {
	var data []byte
	if err := transcode(m, &data); err != nil {
		return err
	}
	select {
	case to <- data:
		return nil
	case <-s.ctx.Done():
		return ifEnded
	}
}

type callerSide struct {
	*localStream
	ended error // SendMsg's, once the handler has returned
}

func (callerSide) Header() (metadata.MD, error) { return nil, nil }
func (callerSide) Trailer() metadata.MD         { return nil }
func (s callerSide) SendMsg(m any) error        { return s.send(s.requests, m, s.ended) }

func (s callerSide) CloseSend() error {
	s.halfClose.Do(func() { close(s.halfClosed) })
	return nil
}

func (s callerSide) RecvMsg(m any) error {
	if s.received {
		s.received = false
		roomOf(s.ctx).tryHold(0)
		signal(s.taken)
	}
	switch data, ok := <-s.responses; {
	case ok:
		s.received = true
		return unmarshal(data, m)
	case s.err != nil:
		return s.err
	}
	return io.EOF
}

type handlerSide struct{ *localStream }

var errCallerLeft = status.Error(codes.Canceled, context.Canceled.Error())

func (handlerSide) SetHeader(metadata.MD) error  { return nil }
func (handlerSide) SendHeader(metadata.MD) error { return nil }
func (handlerSide) SetTrailer(metadata.MD)       {}

func (s handlerSide) SendMsg(m any) error {
	parts, err := marshal(m)
	if err != nil {
		return err
	}
	if room := roomOf(s.ctx); !room.tryHold(parts.size()) {
		if err := room.awaitHold(s.ctx, parts.size()); err != nil {
			return err
		}
	}
	if err := s.send(s.responses, parts, errCallerLeft); err != nil {
		return err
	}
	select {
	case <-s.taken:
		return nil
	case <-s.ctx.Done():
		return errCallerLeft
	}
}

func (s handlerSide) RecvMsg(m any) error {
	select {
	case data := <-s.requests:
		return unmarshal(data, m)
	case <-s.halfClosed:
		return io.EOF
	case <-s.ctx.Done():
		return errCallerLeft
	}
}
