package h2

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// unsettled has the connections on which a call may stall, so that those at rest are never visited.
//
// Invariant: a connection is in it while one of its calls has not started, has part of a request, has ended with
// something unsent, or holds some of Limits.Bytes. It leaves at the first visit that finds none such.
type unsettled struct {
	mu    sync.Mutex // is taken under a connection's
	conns map[*conn]struct{}
}

func (u *unsettled) set(c *conn, in bool) {
	if c.unsettled == in {
		return
	}
	c.unsettled = in
	u.mu.Lock()
	defer u.mu.Unlock()
	if in {
		u.conns[c] = struct{}{}
	} else {
		delete(u.conns, c)
	}
}

func (u *unsettled) list() []*conn {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Keys(u.conns))
}

// mayStall needs c.mu.
func (c *conn) mayStall() { c.server.unsettled.set(c, !c.closed) }

// atRest needs the connection's mutex.
func (s *Stream) atRest() bool {
	return s.started && len(s.unread) == 0 && s.unsentBytes == 0 && s.charged == 0
}

// expireStalled ends the calls whose clients have, for Limits.CallStall, neither completed a request that
// they began nor taken any of a final or huge response; and those that must give way. Looking now and then spares every call a timer.
func (s *Server) expireStalled(ctx context.Context) {
	const looks = 4
	stalls, seconds := time.NewTicker(s.limits.CallStall/looks), time.NewTicker(time.Second)
	defer stalls.Stop()
	defer seconds.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-stalls.C:
			s.visit(func(stream *Stream) { stream.countStall(looks) })
		case <-seconds.C:
			if s.seconds.Add(1); s.limits.Room.anyWant() {
				s.visit((*Stream).giveWay)
			}
		}
	}
}

// visit calls f for every stream that may have stalled, with its connection's mutex.
func (s *Server) visit(f func(*Stream)) {
	for _, c := range s.unsettled.list() {
		c.mu.Lock()
		settled := true
		for _, stream := range c.streams {
			f(stream)
			settled = settled && stream.atRest()
		}
		if settled {
			s.unsettled.set(c, false)
		}
		c.mu.Unlock()
	}
}

// giveWay drops a response that has gone unread for service.UnreadTimeout, unless it is a write's. One that only waits for its
// turn on a connection that is being read is not unread. It needs the connection's mutex.
func (s *Stream) giveWay() {
	takenAt := s.takenAt
	if s.window > 0 {
		takenAt = max(takenAt, s.conn.takenAt)
	}
	unread := s.unsentBytes > 0 && time.Duration(s.conn.server.seconds.Load()-takenAt)*time.Second > service.UnreadTimeout
	if unread && s.charged > 0 && (s.method.Streaming || s.held) && !s.method.Few && s.conn.server.limits.Room.Wanted(s.holder) {
		s.drop()
	}
}

// drop ends a call that is harmless to repeat, amid a response. Trailers cannot follow half a message, and this is the one
// reset that gRPC reports as Unavailable, after which clients resume. It needs the connection's mutex.
func (s *Stream) drop() {
	s.stats.End(refusedOutcome)
	s.reset(http2.ErrCodeRefusedStream)
}

// countStall needs the connection's mutex.
func (s *Stream) countStall(most int) {
	_, whole := s.nextMessage()
	unfinished := !s.over() && (!s.started || len(s.unread) > 0 && !whole)
	limits := &s.conn.server.limits
	huge := s.charged > max(limits.Room.hugeBytes(), 4*limits.MessageBytes)
	untaken := s.unsentBytes > 0 && (s.trailers != nil || huge)
	switch {
	case !unfinished && !untaken:
		s.stalls = 0
	case s.stalls < most:
		s.stalls++
	case unfinished:
		s.fail(codes.DeadlineExceeded, "the rest of the request did not come in time")
	default:
		s.reset(http2.ErrCodeCancel)
	}
}
