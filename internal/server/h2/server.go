// Package h2 is the server's side of gRPC over HTTP/2, without compression.
//
// It takes the place of grpc-go's server for two reasons. A connection at rest has no goroutine:
// its shard's poller reads it and its shard's flusher writes to it, so thousands of clients neither
// lengthen garbage collections nor queue ahead of the replica's loop. And its owner decides when
// and how each client is told to go away, which is the only means of steering one.
package h2

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A Method serves one kind of call.
type Method struct {
	// Start runs on a goroutine that reads many connections, so it must not block. It must see
	// to it that Finish is called, or give the call a Handler.
	Start func(*Stream)
	// Streaming methods start with the call. Others start once their one request is complete.
	Streaming bool
	// HandlerBytes is what the method's goroutines or its Handler cost. If it is not 0, the latest request that they have
	// read is charged to the call too. Otherwise the method must pass it to something that has its own limit.
	HandlerBytes int
	// Releases marks a brief call for which other calls may be waiting. If they have filled Limits.Calls,
	// it may use Limits.Renewals, as long as half of that stays free.
	Releases bool
	// Waits marks a call that waits for one which Releases. Beside it, any brief call on its connection may be that.
	Waits bool
	// Renews says that its calls keep leases alive.
	Renews bool
	// Unrepeated says that etcd's Go client leaves it to gRPC to repeat such a call, so that even a bounce may fail it.
	Unrepeated bool
	// Postponable says that its Handler's first Step may wait while a crowd connects, whose other calls then come first.
	Postponable bool
	// Few says that the method allows so few calls, each with small responses, that none need give way when it is unread.
	Few bool
	// ResponseBytes is the room that Stream.Promise sets aside.
	ResponseBytes int
	// PassOn, unless nil, says whether every other such call of etcd's Go client is refused unread. gRPC repeats that
	// once, by itself, on the client's next connection, or on this one if it has no other. It must not block.
	// Unless the method Renews, the refusal waits for the first request.
	PassOn func(*Stream) bool
	// Expired, unless nil, says whether a stranger's call is sure to be refused for its token, given its Values. It must be quick.
	Expired func(context.Context) bool
	// Stats, unless nil, counts its calls.
	Stats *callstats.Method
}

// Limits bound what clients can cost.
type Limits struct {
	// MessageBytes is the largest request. A call with a larger one fails.
	MessageBytes int
	// Streams is how many calls a connection may have. Further ones are refused. A call counts
	// until it is finished and sent, even if its client has given it up.
	Streams int
	// Calls bounds, in bytes, what open calls cost in themselves, beyond a few on each connection.
	// Further ones are refused.
	Calls *share.Limit
	// Renewals, unless nil, is more of the same for calls which keep leases alive. See also Method.Releases.
	Renewals *share.Limit
	// Bytes bounds the requests that are unread or that handlers keep, and the unsent responses. A call
	// that would pass its caller's share waits, unless it holds next to nothing.
	Bytes *share.Limit
	// Room is where it waits. It need be given only if Bytes has other users.
	Room *Room
	// Strangers paces the reading of connections on which no user has made a call.
	Unauthenticated *share.Allowance
	// Identify says whom a call counts against, given its Values. It must be quick.
	Identify func(context.Context) share.Holder
	// Recognize, unless nil, is Identify for a stranger who is about to be paced. It may take a moment to find out.
	Recognize func(context.Context) share.Holder
	// CallStall is how long a request may take to arrive, and a final response may go unread.
	CallStall time.Duration
	// WriteStall is how long a socket may accept nothing before it is closed.
	WriteStall time.Duration
	// Link, unless nil, gives each write to another machine its turn.
	Link *egress.Link
	// Gatherer, unless nil, says when input may be left to gather.
	Gatherer poll.Gatherer
}

// A Socket is a connection from which some bytes may have been read already.
type Socket struct {
	net.Conn
	Received []byte
	// Closed, unless nil, is called once the connection has been.
	Closed func()
	// Note is for the methods: see Stream.Note.
	Note any
	// Probes, unless nil, serves health checks that are not gRPC. It gets no headers or body, and its answers must be short.
	Probes *http.ServeMux
}

// Discard closes a socket that nobody will serve.
func (s Socket) Discard() {
	_ = s.Close()
	if s.Closed != nil {
		s.Closed()
	}
}

// A Server serves the connections that it is given. Its methods are safe for concurrent use.
type Server struct {
	methods map[string]Method
	limits  Limits
	control *share.Limit // see newControlLimit

	stop       context.CancelFunc
	running    sync.WaitGroup // the goroutines that read and write, but for the shards'
	shards     *poll.Shards[*conn]
	extraTurn  chan struct{} // a lock whose waiters are served in order; see catchUp
	closed     <-chan struct{}
	reading    sync.RWMutex // held by the pollers, unless AbandonMobile has it
	trialRound atomic.Int64
	anyMobile  atomic.Bool  // since DismissMobile last looked
	seconds    atomic.Int64 // since it began, roughly; see expireStalled
	unsettled  unsettled

	mu      sync.Mutex
	conns   map[*conn]struct{}
	served  uint // connections, ever
	leaving bool
	drained chan struct{}
}

// NewServer returns a server for methods, which are keyed by path. It must be closed.
func NewServer(methods map[string]Method, limits Limits) *Server {
	if limits.Room == nil {
		limits.Room = NewRoom(limits.Bytes)
	}
	s := &Server{
		methods: methods, limits: limits, shards: poll.NewShards(poll.ShardCount(), (*conn).polled, newFlush),
		conns: map[*conn]struct{}{}, drained: make(chan struct{}), unsettled: unsettled{conns: map[*conn]struct{}{}},
	}
	s.shards.SendBy(limits.Link)
	s.shards.GatherFor(limits.Gatherer)
	s.control = newControlLimit(limits.Bytes)
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.closed, s.extraTurn = stop, ctx.Done(), make(chan struct{}, 1)
	s.running.Go(func() { s.expireStalled(ctx) })
	return s
}

// Serve takes over a socket, unless clients are being sent away. It does not block.
func (s *Server) Serve(socket Socket) (taken bool) { return s.take(newConn(s, socket)) }

func (s *Server) take(c *conn) (taken bool) {
	socket := c.socket
	s.mu.Lock()
	if s.leaving {
		s.mu.Unlock()
		return false
	}
	c.poller, c.flusher = s.shards.Assign(c.raw)
	c.flusher.BeginHandshake(c.servedAt)
	s.conns[c] = struct{}{}
	c.serial = s.served
	s.served++
	s.running.Add(1)
	s.mu.Unlock()
	defer s.running.Done()

	if len(socket.Received) == 0 {
		c.wake() // for our settings, which otherwise wait for the rest of the preface
	}
	if c.receive(socket.Received) && c.receiveOpening() && (c.turnIsOver() || !c.park()) {
		s.running.Go(c.resume)
	}
	return true
}

// Conns returns the number of open connections.
func (s *Server) Conns() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

func (s *Server) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.conns, c); s.leaving && len(s.conns) == 0 {
		close(s.drained)
	}
}

// list returns the open connections. With leave, there will be no others.
func (s *Server) list(leave bool) []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if leave && !s.leaving {
		if s.leaving = true; len(s.conns) == 0 {
			close(s.drained)
		}
	}
	return slices.Collect(maps.Keys(s.conns))
}

// A Farewell is called once for each client, before it is first told to go. EtcdClient is as
// for its latest call, and false for a proxy.
type Farewell func(remote net.Addr, etcdClient bool)

// GoAway asks every client to make its next calls elsewhere, and to hang up when it has none left
// here. Calls that still arrive are served.
func (s *Server) GoAway(before Farewell) {
	for _, c := range s.list(true) {
		c.farewell(before)
		c.goAway()
	}
}

// Recall ends with err the unfinished calls that were marked as repeatable: those of etcd's Go client, which
// does repeat them, and if others is set, the rest.
func (s *Server) Recall(err error, others bool) {
	for _, c := range s.list(false) {
		c.recall(err, others)
	}
}

// Drained is closed once clients are being sent away, and none is left.
func (s *Server) Drained() <-chan struct{} { return s.drained }

// Close ends every connection, and cancels its calls.
func (s *Server) Close() {
	s.shards.StopReading()
	for _, c := range s.list(true) {
		c.close()
	}
	s.stop()
	s.shards.StopWriting()
	s.running.Wait()
}

// ReadLessWhenSlow says whether to take less from each connection at a time while reading them is slow.
func (s *Server) ReadLessWhenSlow(on bool) { s.shards.ReadLessWhenSlow(on) }
