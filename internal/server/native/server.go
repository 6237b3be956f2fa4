// Package native serves the protocol of package api on top of a replica.
//
// A connection at rest has no goroutine: its shard's poller reads it, and its shard's flusher
// writes to it. Thousands of stacks would lengthen every garbage collection, and thousands of
// goroutines woken at once would queue ahead of the replica's loop. Only a connection that must
// wait, for the rest of a frame or for room, gets a goroutine for as long as it does. The loop
// only ever appends to a queue, so no client can delay it.
package native

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/hedge"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// limits bound what clients can cost. Each says what happens when it is reached.
type limits struct {
	// A connection is not read while it has this many calls, or bytes of them, unanswered.
	// The backend's admission control limits the total.
	calls, callBytes int
	// A connection is congested while it has this much unsent, or more than its share of what all
	// may have. It is then not read, and its watch streams pause.
	congestedBytes int
	// Calls already in flight can still add answers. One over smallAnswerBytes is replaced by
	// a request to retry if the connection has backlogBytes unsent, or more than its share,
	// unless it is a write's and can be spared.
	smallAnswerBytes, backlogBytes int
	// A connection that accepts no bytes for this long is closed.
	writeStall time.Duration
	// Further watch streams are ended with an error, as are those beyond a share of totalStreams.
	streams int
}

const (
	defaultUnsentBytes = 128 << 20
	totalStreams       = 1 << 19
)

var defaultLimits = limits{
	calls: 1024, callBytes: 16 << 20,
	congestedBytes:   1 << 20,
	smallAnswerBytes: 4 << 10, backlogBytes: 32 << 20,
	writeStall: 10 * time.Second,
	streams:    math.MaxInt, // A stream is one watch, and gRPC has no such limit on those.
}

// A Server speaks the native protocol on the connections that it is given.
type Server struct {
	backend    service.Backend
	log        *slog.Logger
	limits     limits
	frameBytes int // see LimitRequests

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup // connections, and all goroutines but the shards'
	shards  *poll.Shards[*conn]

	tracer service.Tracer
	hedges *hedge.Gate
	clock  func() time.Duration // the gate's

	relays                         []net.IPNet
	revocations                    func() (lists []byte, digest uint64)
	allowances                     allowances
	unsentRoom, frameRoom, streams *share.Limit
	spareRoom                      *share.Limit // see conn.spare
	offerRoom, standInRoom         *share.Limit
	results                        waitingResults
	stubs                          stubs
	listed                         relayList

	idle           atomic.Pointer[idle.Gate]
	latest         atomic.Pointer[notices] // the newest
	verdictChanges atomic.Uint64           // raised after latest has the change

	// Every answer writes this, so it shares no cache line with the fields that every call reads.
	_           cpu.CacheLinePad
	unsentBytes atomic.Int64 // over all connections
	_           cpu.CacheLinePad

	mu            sync.Mutex
	turns         [noticeTurns]map[*conn]struct{} // connections, by when they get their periodic notice
	toldMembers   [noticeTurns]bool               // that turn has come since the members last changed
	accepted      int
	led           bool            // the last status had a leader
	ledAt         time.Time       // until when there was one
	announced     *service.Status // the last that was news to every connection
	relaysToSpare bool            // as in latest
	slow          []uint64        // the verdicts in latest
}

// NewServer returns a server for b. It must be closed.
func NewServer(b service.Backend, log *slog.Logger) *Server {
	s := &Server{backend: b, log: log, limits: defaultLimits, tracer: service.NoTracer{}}
	s.shards = poll.NewShards(poll.ShardCount(), (*conn).polled, newFlush)
	started := time.Now()
	s.GateHedges(new(hedge.Gate), func() time.Duration { return time.Since(started) })
	s.allowances.seed = maphash.MakeSeed()
	s.frameRoom, s.streams = share.NewLimit(largeFrameBytes), share.NewLimit(totalStreams)
	s.offerRoom, s.standInRoom = share.NewLimit(offeredBytes), share.NewLimit(allStandInsBytes)
	s.LimitRequests(service.DefaultRequestBytes)
	s.LimitUnsent(defaultUnsentBytes)
	s.ShareRevocations(func() ([]byte, uint64) { return nil, 0 })
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for i := range s.turns {
		s.turns[i] = map[*conn]struct{}{}
	}
	s.running.Go(s.announce)
	return s
}

// SendBy has answers and events wait for their turn on the replica's link. Call it before ServeConn.
func (s *Server) SendBy(link *egress.Link) { s.shards.SendBy(link) }

// GatherFor leaves requests unread for as long as g says that they would only wait. Call it before ServeConn.
func (s *Server) GatherFor(g poll.Gatherer) { s.shards.GatherFor(g) }

// GateHedges has the server decline the hedges that gate does not admit. The caller tells the gate of its
// peers' messages, by the same clock; without that, every hedge is run. Call it before ServeConn.
func (s *Server) GateHedges(gate *hedge.Gate, clock func() time.Duration) {
	s.hedges, s.clock = gate, clock
}

// TraceWith has a tracer follow every command. Call it before ServeConn.
func (s *Server) TraceWith(tracer service.Tracer) { s.tracer = tracer }

// LimitUnsent lets up to twice bytes wait for all clients together, and as much again of writes' results. Call it before ServeConn.
func (s *Server) LimitUnsent(bytes int) {
	s.unsentRoom, s.spareRoom = share.NewLimit(2*int64(bytes)), share.NewLimit(2*int64(bytes))
}

// LimitFrames sets how much of large frames may be arriving at once. Call it before ServeConn.
func (s *Server) LimitFrames(bytes int) { s.frameRoom = share.NewLimit(int64(bytes)) }

// LimitAllStreams replaces totalStreams. It must come before ServeConn.
func (s *Server) LimitAllStreams(n int) { s.streams = share.NewLimit(int64(n)) }

// LimitStreams replaces the limit on one connection's watches, unless n is 0. It must come before ServeConn.
func (s *Server) LimitStreams(n int) { s.limits.streams = cmp.Or(n, s.limits.streams) }

// ServeConn takes over a connection whose preface has been read. It may return before the
// connection has ended.
func (s *Server) ServeConn(socket net.Conn) { s.serve(newConn(s, socket)) }

// ServeMember is ServeConn for another replica, which forwards its clients' calls and is believed about who they are.
// The connection is closed if that member is removed.
func (s *Server) ServeMember(member uint64, socket net.Conn) {
	c := newConn(s, socket)
	c.caller, c.relay = &service.Caller{Member: true}, true
	c.member = member
	s.serve(c)
}

func (s *Server) serve(c *conn) {
	switch {
	case !s.add(c):
		_ = c.socket.Close()
	case !c.park():
		c.read(nil, nil)
	}
}

// add registers c and queues its first notice, under one lock so that it misses no change.
func (s *Server) add(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	c.poller, c.flusher = s.shards.Assign(c.raw)
	s.running.Add(1)
	s.accepted++
	c.number, c.turn = uint64(s.accepted), s.accepted%noticeTurns
	c.verdictChanges = s.verdictChanges.Load()
	c.knowsMembers.Store(true) // so that identify leaves them to the first notice
	c.identify(c.caller.Credential(s.backend, nil))
	s.turns[c.turn][c] = struct{}{}
	status, _ := s.statusForClients()
	c.notify(s.noticeFrames(status), true)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeWriter(poll.Prompt)
	return true
}

func (s *Server) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.turns[c.turn], c)
	s.running.Done()
}

// Close ends every connection and waits for them. Clients retry their unanswered calls elsewhere.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	for _, conns := range s.turns {
		for c := range conns {
			c.close()
		}
	}
	s.mu.Unlock()
	s.shards.StopWriting()
	s.running.Wait() // The pollers must first hear that their connections have ended.
	s.shards.StopReading()
}

// Dismissals returns a function for each client, which ends its connection as Close does.
func (s *Server) Dismissals() (dismissals []func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conns := range s.turns {
		for c := range conns {
			dismissals = append(dismissals, c.close)
		}
	}
	return dismissals
}

// Clients returns the number of open connections.
func (s *Server) Clients() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for _, conns := range s.turns {
		n += len(conns)
	}
	return n
}
