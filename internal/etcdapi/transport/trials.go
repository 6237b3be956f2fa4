package transport

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// Sending a client away helps one that has other endpoints, and strands one that has not. Neither says which it is, so it
// is put on trial. One of its calls is bounced, with an error on which it tries its next endpoint. If the call comes back, the
// client may have no other. If it does not, the client has been served elsewhere.
//
// Silence proves nothing by itself, where packets are lost and processes pause. So a PING follows the bounce, and another
// follows its answer after retryWithin. The second answer comes behind whatever the client sent meanwhile.

const (
	// retryWithin is ten times as long as etcd's client waits before it repeats a call.
	retryWithin = 250 * time.Millisecond
	// A call with less than leastTimeLeft is not bounced, since that could cost it its deadline.
	leastTimeLeft = 400 * time.Millisecond
	// A call may come back by chance, so a client is tried again: after firstRest, and then four times as long each time.
	firstRest, longestRest = 250 * time.Millisecond, time.Minute
	// mostDoubts is how many further trials a client must pass, at most, for the calls that have come back.
	mostDoubts = 2
	// A trial is given up after trialLasts, and its finding is good for as long.
	trialLasts = 10 * time.Second
)

// A trial is what is known of a client's other endpoints. The connection's mutex guards it.
type trial struct {
	doubts   int
	rest     time.Duration
	restEnds time.Time

	// The rest is of the call that is being followed, unless stream is 0.
	call    uint64
	stream  uint32
	round   int64 // see Server.VoidTrials
	began   time.Time
	waiting uint64 // the payload of the PING that is unanswered
}

// MayBounce reports whether a call is worth bouncing, and if so expects that it will be. The name must be the same when it
// comes back. Once a call of a client has come back, its others are left alone, but for one now and then.
func (s *Stream) MayBounce(name uint64) bool {
	c, now := s.conn, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	t := &c.trial
	if round := c.server.trialRound.Load(); t.round != round || now.Sub(t.began) >= trialLasts {
		t.stream, t.round = 0, round
	}
	switch followed := t.stream != 0 && t.call == name; {
	case !s.deadline.IsZero() && s.deadline.Sub(now) < leastTimeLeft:
		t.cameBack(name, now)
		return false
	case followed || t.stream == 0 && !now.Before(t.restEnds) && !s.over():
		t.call, t.stream, t.began, t.waiting = name, s.id, now, 0
		return true
	}
	return t.doubts == 0
}

// CameBack says that a call is let in because it has been bounced often enough.
func (s *Stream) CameBack(name uint64) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.trial.cameBack(name, time.Now())
}

// Stranded reports whether the client seems to have no other endpoint.
func (s *Stream) Stranded() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.conn.trial.doubts > 0
}

func (t *trial) cameBack(name uint64, now time.Time) {
	if t.stream != 0 && t.call == name {
		t.stream, t.doubts, t.rest = 0, min(t.doubts+1, mostDoubts), min(max(4*t.rest, firstRest), longestRest)
		t.restEnds = now.Add(t.rest)
	}
}

// appendPing adds the first or second PING of the trial. It needs c.mu.
func (c *conn) appendPing(b []byte, which uint64) []byte {
	c.trial.waiting = uint64(c.trial.stream)<<2 | which
	return appendFrame(b, http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, c.trial.waiting))
}

// pingAnswered needs c.mu.
func (c *conn) pingAnswered(payload uint64) {
	t := &c.trial
	if t.stream == 0 || t.waiting == 0 || payload != t.waiting {
		return
	}
	stream := t.stream
	switch t.waiting = 0; {
	case payload&3 == 1:
		time.AfterFunc(retryWithin, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if t.stream == stream && !c.closed {
				c.control = c.appendPing(c.control, 2)
				c.wakeLocked()
			}
		})
	case t.round != c.server.trialRound.Load():
		t.stream = 0
	case t.doubts > 0:
		t.stream, t.doubts = 0, t.doubts-1
	default:
		t.stream, t.rest = 0, 0
		c.server.mu.Lock()
		defer c.server.mu.Unlock()
		if !c.closed {
			c.server.mobile[c] = time.Now()
		}
	}
}

// VoidTrials must be called when bouncing stops, since a call could then come back unnoticed.
func (s *Server) VoidTrials() { s.trialRound.Add(1) }

// DismissMobile sends away the clients that have lately been served elsewhere, as GoAway does, and recalls their calls with err.
func (s *Server) DismissMobile(before Farewell, err error) {
	var found []*conn
	s.mu.Lock()
	for c, at := range s.mobile {
		if time.Since(at) < trialLasts {
			found = append(found, c)
		}
	}
	clear(s.mobile)
	s.mu.Unlock()
	for _, c := range found {
		c.mu.Lock()
		doubted := c.trial.doubts > 0
		c.mu.Unlock()
		if !doubted {
			c.farewell(before)
			c.goAway()
			c.recall(err, false)
		}
	}
}

// Dismissed is closed once the client has been told to make its next calls elsewhere.
func (s *Stream) Dismissed() <-chan struct{} { return s.conn.dismissed }
