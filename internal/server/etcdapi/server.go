// Package etcdapi serves etcd's v3 gRPC services over a service.Backend.
//
// Requests and responses pass through as bytes: the backend validates the former and encodes
// the latter. What this package adds is what an unmodified etcd client needs in order to
// get away from a slow replica, since such a client takes turns among all the replicas that
// it is connected to, whatever their speed. See Stance.
package etcdapi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	maxStreamsPerConn = 16384
	callStall         = time.Minute
	writeStall        = 30 * time.Second
	withdrawGrace     = 2 * time.Second
)

var errTryElsewhere = service.ErrTryElsewhere

// A Server answers etcd clients. Its methods are safe for concurrent use.
type Server struct {
	probes http.ServeMux
	calls  callstats.Table

	backend  service.Backend
	tracer   service.Tracer
	log      *slog.Logger
	leader   *leaderMonitor
	callGate *callGate
	lines    *locks.Service
	ended    sync.Once // the waits in lines

	withdrawn  <-chan struct{} // set by ended, as is withdrawBy
	withdrawBy time.Time

	// streamLeader is leader for streams of watches and renewals, and for logins.
	streamLeader *leaderMonitor
	// inquiries never retires, and has no connections. It answers a local call for the status.
	inquiries *generation

	healthWatches healthWatches

	serveTunnel func(net.Conn) // see AcceptTunnels

	ctx        context.Context // ends with Close
	cancel     context.CancelFunc
	running    sync.WaitGroup
	backlogs   *backlogs
	transports sync.Map // the keys are the *h2.Server of the generations that may have clients
	// overdraft is held by the one JSON write whose response is being encoded although there is no room for that.
	overdraft  atomic.Bool
	conversion conversionLimit

	resubmitAt atomic.Int64 // by the usher's clock, the last turn that a write waiting for room has reserved

	keepsClients atomic.Bool // see KeepClients
	cannotServe  atomic.Bool // it was cut off or out of service at the latest Adopt

	mu          sync.Mutex
	limits      h2.Limits
	current     *generation // nil until a client needs one
	parkedConns parkedConns
	openings    openings
	crowd       int // the constant, but in tests
	goodbyes    chan struct{}
	starvedAt   time.Time
	toldAt      time.Time // when the goodbyes ended
}

// NewServer returns a server whose stance is Welcoming. It must be closed.
func NewServer(b service.Backend, log *slog.Logger) *Server {
	s := &Server{backend: b, tracer: service.NoTracer{}, log: log, leader: newLeaderMonitor(), callGate: newUsher(), limits: h2.Limits{
		MessageBytes: api.DefaultBodyBytes, Streams: maxStreamsPerConn, WriteStall: writeStall, CallStall: callStall,
	}}
	s.streamLeader = newLeaderMonitor()
	s.streamLeader.grace = api.StreamGrace // etcd's Go client reopens its streams meanwhile, so new ones have it too.
	s.streamLeader.onLost = s.wakeStreams
	s.limits.Unauthenticated, s.limits.Identify, s.limits.Recognize = new(share.Allowance), s.holderOf, s.recognize
	s.LimitMemory(defaultMessageBytes, defaultCallBytes)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.crowd, s.goodbyes = crowd, make(chan struct{})
	close(s.goodbyes)
	s.lines = locks.New(s.local())
	s.lines.Lifetime, s.lines.Outlast = s.ctx, s.outlast
	s.lines.AsNobody = func(ctx context.Context) context.Context {
		return context.WithValue(ctx, credentialKey{}, api.Vouch(""))
	}
	s.lines.Revision = func() int64 {
		st, _ := b.Status()
		return st.Revision
	}
	s.inquiries = s.newGeneration()
	s.running.Go(func() { s.leader.run(s.ctx, b) })
	s.running.Go(func() { s.streamLeader.run(s.ctx, b) })
	s.running.Go(func() { s.callGate.run(s.ctx) })
	s.healthWatches.stanceChanged = make(chan struct{}, 1)
	s.running.Go(func() { s.healthWatches.run(s.ctx, s) })
	return s
}

// LimitStreams replaces the limit on one connection's calls, unless n is 0. It must come before ServeConn.
func (s *Server) LimitStreams(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits.Streams = cmp.Or(n, s.limits.Streams)
}

// SendBy has responses wait for their turn on the replica's link. Call it before ServeConn.
func (s *Server) SendBy(link *egress.Link) { s.limits.Link = link }

// GatherFor leaves requests unread for as long as g says that they would only wait. Call it before ServeConn.
func (s *Server) GatherFor(g poll.Gatherer) { s.limits.Gatherer = g }

// ServeConn takes over a connection that starts with the HTTP/2 preface, and returns at once.
// Received is what has been read from it already. Closed, unless nil, is called at its end.
func (s *Server) ServeConn(conn net.Conn, received []byte, closed func()) {
	s.serve(h2.Socket{Conn: conn, Received: received, Closed: closed, Probes: &s.probes}, true)
}

// Probes returns the routes for health checks that come over HTTP/2, and are not gRPC.
func (s *Server) Probes() *http.ServeMux { return &s.probes }

func (s *Server) serve(socket h2.Socket, isNew bool) {
	socket.Note = &connState{host: hostOf(socket.RemoteAddr())}
	if s.callGate.stance() != Welcoming || s.cannotServe.Load() {
		socket = socket.WithOpening()
	}
	mayHavePlace := !socket.Proxied()
	s.mu.Lock()
	g := s.open()
	keepsOut := s.callGate.stance().dismisses() || s.cannotServe.Load()
	waits := mayHavePlace && (g == nil || isNew && keepsOut) && s.ctx.Err() == nil && s.parkedConns.enter(socket)
	if mayHavePlace && isNew && !waits && s.callGate.stance().dismisses() {
		s.parkedConns.doubt(hostOf(socket.RemoteAddr()))
	}
	s.mu.Unlock()
	if !waits && (g == nil || !g.transport.Serve(socket)) {
		socket.Discard()
	}
}

// open returns the generation that takes new clients, or nil if none does. It requires s.mu.
func (s *Server) open() *generation {
	if s.current == nil && s.callGate.stance() != Shedding && s.ctx.Err() == nil {
		s.current = s.newGeneration()
		s.current.transport = h2.NewServer(s.current.remote, s.limits)
		s.transports.Store(s.current.transport, nil)
	}
	return s.current
}

// wakeStreams has every stream of watches or renewals look whether it must end.
func (s *Server) wakeStreams() {
	for transport := range s.transports.Range {
		transport.(*h2.Server).WakeAll()
	}
}

// Clients returns the number of open connections, apart from those being sent away.
func (s *Server) Clients() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil {
		return 0
	}
	return s.current.transport.Conns()
}

// Dismissals returns a function for each client, which sends it away. They are for pacing what Close would do at once.
func (s *Server) Dismissals() []func() {
	s.mu.Lock()
	g := s.current
	s.mu.Unlock()
	if g == nil {
		return nil
	}
	return g.transport.Dismissals(errTryElsewhere)
}

// EndWaits sends away the calls that wait for a lock or an election, and any that come later. It gives them
// withdrawGrace to withdraw their keys, for which the backend must still be serving.
func (s *Server) EndWaits() {
	s.ended.Do(func() { s.withdrawn, s.withdrawBy = s.lines.Stop(errTryElsewhere), time.Now().Add(withdrawGrace) })
	select {
	case <-s.withdrawn:
	case <-time.After(time.Until(s.withdrawBy)):
	}
}

// Close sends all clients away as Shedding does, and waits until they are gone.
func (s *Server) Close() {
	s.EndWaits()
	s.Adopt(Shedding)
	s.mu.Lock()
	s.cancel()
	s.retireCurrent()
	s.parkedConns.dismiss(0)
	s.mu.Unlock()
	s.running.Wait()
}
