// Package native serves the protocol of package api on top of a replica.
//
// Each connection has a reader, which hands requests to the backend, and a writer, which encodes
// and sends whatever has been queued since its last write. The replica's loop only ever appends
// to a queue, so no client can delay it.
package native

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/service"
)

// limits bound what clients can cost. Each says what happens when it is reached.
type limits struct {
	// A connection is not read while it has this many calls, or bytes of them, unanswered.
	// The backend's admission control limits the total.
	calls, callBytes int
	// A connection is congested while it has this much unsent, or has anything unsent while
	// all together have totalBytes. It is then not read, and its watch streams pause.
	congestedBytes int
	totalBytes     int64
	// Calls already in flight can still add answers. One over smallAnswerBytes is replaced by
	// a request to retry if the connection has backlogBytes unsent, if it has anything unsent
	// while all together have totalBytes, or if they have twice that.
	smallAnswerBytes, backlogBytes int
	// A connection that accepts no bytes for this long is closed.
	writeStall time.Duration
	// Further watch streams are ended with an error.
	streams      int
	totalStreams int64
}

var defaultLimits = limits{
	calls: 1024, callBytes: 16 << 20,
	congestedBytes: 1 << 20, totalBytes: 128 << 20,
	smallAnswerBytes: 4 << 10, backlogBytes: 32 << 20,
	writeStall: 10 * time.Second,
	streams:    1 << 14, totalStreams: 1 << 19,
}

// A Server speaks the native protocol on the connections that it is given.
type Server struct {
	backend service.Backend
	log     *slog.Logger
	limits  limits

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	unsentBytes, streams atomic.Int64 // over all connections

	mu       sync.Mutex
	turns    [noticeTurns]map[*conn]struct{} // connections, by when they get their periodic notice
	accepted int
	roster   []service.Member // as last announced to every connection
}

// NewServer returns a server for b. It must be closed.
func NewServer(b service.Backend, log *slog.Logger) *Server {
	s := &Server{backend: b, log: log, limits: defaultLimits}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for i := range s.turns {
		s.turns[i] = map[*conn]struct{}{}
	}
	s.running.Go(s.announce)
	return s
}

// ServeConn serves a connection whose preface has been read. It returns when the connection has
// ended, and closes it.
func (s *Server) ServeConn(socket net.Conn) {
	c := newConn(s, socket)
	turn, ok := s.add(c)
	if !ok {
		_ = socket.Close()
		return
	}
	defer s.running.Done()
	c.serve()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.turns[turn], c)
}

// add registers c and queues its first notice, under one lock so that it misses no change.
func (s *Server) add(c *conn) (turn int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return 0, false
	}
	s.running.Add(1)
	s.accepted++
	turn = s.accepted % noticeTurns
	s.turns[turn][c] = struct{}{}
	status, _ := s.backend.Status()
	c.notify(noticeFrame(status, true), true)
	return turn, true
}

// Close ends every connection and waits for them. Clients retry their unanswered calls elsewhere.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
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
