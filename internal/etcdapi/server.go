// Package etcdapi serves etcd's v3 gRPC services over a service.Backend.
//
// Requests and responses pass through as bytes: the backend validates the former and encodes
// the latter. What this package adds is what an unmodified etcd client needs in order to
// get away from a slow replica, since such a client takes turns among all the replicas that
// it is connected to, whatever their speed.
package etcdapi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/service"
)

const (
	// shedGrace is how long writes in flight may take to finish once their clients have been
	// sent away. Cutting one off leaves its caller with an unknown outcome, so the grace is
	// generous; nothing else waits for it.
	shedGrace = 3 * time.Second
	// closeGrace is the same when the replica is stopping.
	closeGrace = time.Second

	// maxMessageBytes leaves etcd's margin, so that a request a little over the limit gets
	// the backend's error, which clients recognise, and not gRPC's.
	maxMessageBytes = service.MaxRequestBytes + 512<<10

	// Fixed windows bound a stream's unread input, and spare each call the ping with which
	// gRPC would otherwise estimate the bandwidth.
	streamWindowBytes = 256 << 10
	connWindowBytes   = 1 << 20
	maxStreamsPerConn = 16384
	// readBufferBytes is held by every connection, and fits one typical call.
	readBufferBytes = 2 << 10
	// streamWorkers keep their grown stacks between calls. When all are taken, a call gets a
	// goroutine of its own.
	streamWorkers = 256
)

// errTryElsewhere has the one text on which etcd's Go client repeats a write. It may answer
// only a call that certainly has not been applied, or that is harmless to repeat.
var errTryElsewhere = status.Error(codes.Unavailable, "there is no connection available")

// A Server answers etcd clients. Its methods are safe for concurrent use.
type Server struct {
	backend service.Backend
	log     *slog.Logger
	headers headerCache
	leader  *leaderMonitor

	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	sinks   sync.Map                      // the keys are the open streams' *watchSink
	cut     atomic.Pointer[chan struct{}] // closed when the cut ends; nil unless there is one

	mu       sync.Mutex
	streams  uint32
	shedding bool
	cutAt    time.Time
	current  *generation // nil until a connection needs one
}

// A generation is the connections taken between two sheddings. Each has its own gRPC server,
// because stopping the server is gRPC's only way to send GOAWAY.
type generation struct {
	*Server
	grpc     *grpc.Server
	listener *handoffListener
	retired  chan struct{}
	methods  map[string]method // by full name, for local callers
}

// NewServer returns a server that takes connections until it is shed or closed.
func NewServer(b service.Backend, log *slog.Logger) *Server {
	s := &Server{backend: b, log: log, leader: newLeaderMonitor()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.running.Go(func() { s.leader.run(s.ctx, b) })
	return s
}

// LimitStreams replaces the limit on one connection's calls, unless n is 0. It must come before ServeConn.
func (s *Server) LimitStreams(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.streams = uint32(n)
}

// ServeConn takes over a connection that starts with the HTTP/2 preface, and returns at once.
func (s *Server) ServeConn(conn net.Conn) {
	s.mu.Lock()
	g := s.open()
	s.mu.Unlock()
	if g == nil || !g.listener.offer(&cuttableConn{conn, s}) {
		conn.Close()
	}
}

// open returns the generation that takes new clients, or nil if none does. It requires s.mu.
func (s *Server) open() *generation {
	if s.current == nil && !s.shedding && s.ctx.Err() == nil {
		s.current = s.newGeneration()
	}
	return s.current
}

// Shed(true) sends all clients to other replicas, and turns new ones away until Shed(false).
// Writes already submitted get a grace period in which to finish; all other calls and
// streams end at once, with an error on which clients retry. Shed does not block.
func (s *Server) Shed(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shedding = on
	s.endCut()
	if on {
		s.retireCurrent()
	}
}

// Clients returns the number of open connections, apart from those being sent away.
func (s *Server) Clients() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil {
		return 0
	}
	return int(s.current.listener.open.Load())
}

// Close sends all clients away as Shed does, and waits until they are gone.
func (s *Server) Close() {
	s.mu.Lock()
	s.endCut()
	s.retireCurrent()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
}

func (s *Server) newGeneration() *generation {
	g := &generation{Server: s, listener: newHandoffListener(), retired: make(chan struct{}), methods: map[string]method{}}
	g.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(cmp.Or(s.streams, maxStreamsPerConn)),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.NumStreamWorkers(streamWorkers),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.UnknownServiceHandler(unimplemented),
	)
	g.register()
	s.running.Go(func() {
		// Serve fails only if the generation was retired before it began.
		_ = g.grpc.Serve(g.listener)
	})
	return g
}

// retireCurrent requires s.mu.
func (s *Server) retireCurrent() {
	if g := s.current; g != nil {
		s.current = nil
		s.running.Go(g.retire)
	}
}

func (g *generation) retire() {
	g.log.Debug("sending etcd clients away")
	drained := make(chan struct{})
	g.running.Go(func() {
		g.grpc.GracefulStop()
		close(drained)
	})
	close(g.retired)

	deadline := time.After(shedGrace)
	select {
	case <-drained:
		return
	case <-deadline:
	case <-g.ctx.Done():
		select {
		case <-drained:
			return
		case <-deadline:
		case <-time.After(closeGrace):
		}
	}
	g.log.Debug("closing the connections of etcd clients that have not left")
	g.grpc.Stop()
}

func (g *generation) isRetired() bool {
	select {
	case <-g.retired:
		return true
	default:
		return false
	}
}
