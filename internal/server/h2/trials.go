package h2

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
)

// Sending a client away helps one that has other endpoints, and strands one that has not. Neither says which it is, so it
// is put on trial. One of its calls is bounced, with an error on which it tries its next endpoint. If the call comes back, the
// client may have no other. If it does not, the client has been served elsewhere.
//
// Silence proves nothing by itself, where packets are lost and processes pause. So a PING follows the bounce, and another
// follows its answer after retryWithin. The second answer comes behind the headers of whatever the client sent meanwhile.
// It may overtake their requests, so it is repeated until those have come.
//
// That takes a starved process seconds, if it has many clients. So those of a crowd are tried once beforehand.

const (
	// retryWithin is ten times as long as etcd's client waits before it repeats a call.
	retryWithin = 250 * time.Millisecond
	// A call with less than leastTimeLeft is not bounced, since that could cost it its deadline.
	leastTimeLeft = 400 * time.Millisecond
	// Nor is one whose request took longestUpload to arrive, since it might have to be sent twice more.
	longestUpload = time.Second
	// A call may come back by chance, so a client is tried again: after firstRest, and then twice as long each time until one does not.
	firstRest, longestRest = 60 * time.Millisecond, time.Minute
	// mostDoubts is how many further trials a client must pass, at most, for the pairs of calls that have come back.
	mostDoubts = 2
	// A trial is given up after trialLasts.
	trialLasts = 10 * time.Second
	// A connection is not tried beforehand until it has lasted so long, and its client has had time to make its others. Up to
	// settledSpread is added, since a call that every replica bounces comes back to the first.
	settledAfter, settledSpread = time.Second, 3 * time.Second

	// A starved server goes on reading mostSpared fragile connections. The calls of thousands would time out.
	mostSpared = 256
	// With a twentieth of a core, closing unmutedAtOnce connections takes about unmuteEvery.
	unmutedAtOnce = 64
	unmuteEvery   = 50 * time.Millisecond
)

// A trial is what is known of a client's other endpoints. The connection's mutex guards it.
type failoverProbe struct {
	mobile   bool // it has been served elsewhere
	returned bool // the latest call came back, which is a doubt if the next does too
	doubts   int
	rest     time.Duration
	restEnds time.Time

	// The rest is of the call that is being followed, unless stream is 0.
	call    uint64
	stream  uint32
	round   int64 // see Server.VoidTrials
	began   time.Time
	waiting uint64 // the payload of the PING that is unanswered
	through uint32 // the last stream that may be the call come back, or 0 until the second answer
}

// MayBounce reports whether a call is worth bouncing, and if so expects that it will be. The name must be the same when it
// comes back. Once two calls of a client have come back in a row, its others are left alone, but for one now and then.
func (s *Stream) MayBounce(name uint64) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	t := &s.conn.failoverProbe
	return t.mobile || s.follow(name) || t.doubts == 0 && s.hasTime(time.Now())
}

// Untried reports whether the connection has settled, and its trials have not reached a finding.
func (s *Stream) Untried() bool {
	return !s.conn.tried.Load() && time.Now().After(s.conn.settledAt)
}

// MayTry is MayBounce for a server that is well, and so bounces only the call that is on trial.
func (s *Stream) MayTry(name uint64) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	onTrial := s.follow(name)
	if onTrial {
		s.stats.End(callstats.Trial)
	}
	return onTrial
}

// follow reports whether a call is on trial, or is from now on. It needs the connection's mutex.
func (s *Stream) follow(name uint64) bool {
	c, t, now := s.conn, &s.conn.failoverProbe, time.Now()
	if round := c.server.trialRound.Load(); t.round != round || now.Sub(t.began) >= trialLasts {
		t.stream, t.round = 0, round
	}
	switch {
	case !s.hasTime(now):
		c.cameBack(name, now)
	case t.stream != 0 && t.call == name, t.stream == 0 && !now.Before(t.restEnds) && !s.over():
		t.call, t.stream, t.began, t.waiting, t.through = name, s.id, now, 0, 0
		return true
	}
	return false
}

func (s *Stream) hasTime(now time.Time) bool {
	var upload time.Duration
	if !s.uploadBegan.IsZero() {
		upload = now.Sub(s.uploadBegan)
	}
	return upload < longestUpload && (s.deadline.IsZero() || s.deadline.Sub(now) >= leastTimeLeft+2*upload)
}

// CameBack says that a call is let in because it has been bounced often enough.
func (s *Stream) CameBack(name uint64) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.cameBack(name, time.Now())
}

// Mobile reports whether the client has been served elsewhere.
func (s *Stream) HasOtherEndpoints() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.conn.failoverProbe.mobile
}

// HasNoOtherEndpoint reports whether the client seems to have no other endpoint.
func (s *Stream) HasNoOtherEndpoint() bool { return s.conn.hasNoOtherEndpoint() }

func (c *conn) hasNoOtherEndpoint() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failoverProbe.doubts > 0
}

// cameBack needs c.mu.
func (c *conn) cameBack(name uint64, now time.Time) {
	t := &c.failoverProbe
	if t.stream == 0 || t.call != name {
		return
	}
	if t.stream, t.returned = 0, !t.returned; t.returned {
		return
	}
	t.doubts, t.rest = min(t.doubts+1, mostDoubts), min(max(2*t.rest, firstRest), longestRest)
	t.restEnds = now.Add(t.rest)
	if t.doubts == mostDoubts {
		c.tried.Store(true)
	}
}

// appendPing adds the first or second PING of the trial. It needs c.mu.
func (c *conn) appendPing(b []byte, which uint64) []byte {
	c.failoverProbe.waiting = uint64(c.failoverProbe.stream)<<2 | which
	return appendFrame(b, http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, c.failoverProbe.waiting))
}

// pingAnswered needs c.mu.
func (c *conn) pingAnswered(payload uint64) {
	t := &c.failoverProbe
	if t.stream == 0 || t.waiting == 0 || payload != t.waiting {
		return
	}
	stream := t.stream
	if payload&3 == 2 && t.through == 0 {
		t.through = c.lastStream
	}
	switch t.waiting = 0; {
	case payload&3 == 1 || c.awaitsRepetition():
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
		t.stream, t.doubts, t.returned, t.rest = 0, t.doubts-1, false, 0
	default:
		t.stream, t.mobile = 0, true
		c.tried.Store(true)
		c.server.anyMobile.Store(true)
	}
}

// mayRepeatTrial reports whether a call whose request has not come may be the one on trial. It needs the connection's mutex.
func (s *Stream) mayRepeatTrial() bool {
	t := &s.conn.failoverProbe
	return !s.started && t.stream != 0 && s.id > t.stream && (t.through == 0 || s.id <= t.through)
}

// awaitsRepetition needs c.mu.
func (c *conn) awaitsRepetition() bool {
	for _, s := range c.streams {
		if s.mayRepeatTrial() && !s.over() {
			return true
		}
	}
	return false
}

// VoidTrials must be called when bouncing stops or changes its rules, since a call could then come back unnoticed.
func (s *Server) VoidTrials() { s.trialRound.Add(1) }

// DismissMobile sends away the clients that have been served elsewhere, as GoAway does, and recalls their calls with err.
// It is cheap if there are no new ones.
func (s *Server) DismissMobile(before Farewell, err error) {
	if !s.anyMobile.Swap(false) {
		return
	}
	var dismissed []*conn
	for _, c := range s.list(false) {
		if !c.isMobile() {
			continue
		}
		if !c.dismissed.Load() {
			c.raw.CapBackoff()
			dismissed = append(dismissed, c)
		}
		c.farewell(before)
		c.goAway()
		c.recall(err, false)
	}
	awaitLastCalls(dismissed, err)
}

// AbandonMobile is DismissMobile for a process that has no CPU to spare. With one cheap system call for each client it also bounces
// the calls that it has not read, but for those of some fragile connections. It returns when every socket has been offered its goodbye.
// Until then it reads from nobody. Afterwards it reads those who have left a few at a time, so that those who stay do not wait
// while thousands of connections are closed. No call may wait for that: one that has only partly arrived ends with err.
func (s *Server) AbandonMobile(before Farewell, err error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	var leaving []*conn
	blind, spared := newBlindBounce(err), 0
	for _, c := range s.list(false) {
		if !c.isMobile() {
			continue
		}
		c.farewell(before)
		if c.goAway(); spared < mostSpared && c.fragile.Load() {
			spared++
		} else {
			leaving = append(leaving, c)
			c.bounceUnread(blind)
			c.endUnstarted(err)
		}
		c.recall(err, false)
	}
	s.shards.AwaitFlushed()
	leaving = slices.DeleteFunc(leaving, (*conn).hasUnsent)
	for _, c := range leaving {
		c.mute(true)
	}
	unmute(leaving)
}

// unmute has the connections read again, a few now and the others in the background.
func unmute(conns []*conn) {
	n := min(len(conns), unmutedAtOnce)
	for _, c := range conns[:n] {
		c.mute(false)
	}
	if n < len(conns) {
		time.AfterFunc(unmuteEvery, func() { unmute(conns[n:]) })
	}
}

func (c *conn) isMobile() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failoverProbe.mobile && !c.proxied.Load()
}

// hasUnsent reports whether a response may be waiting for the client to extend a window.
func (c *conn) hasUnsent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		if s.unsentBytes > 0 {
			return true
		}
	}
	return false
}

// DismissClient is GoAway for the call's connection.
func (s *Stream) DismissClient(before Farewell) {
	s.conn.farewell(before)
	s.conn.goAway()
}

// Dismissed reports whether the client has been told to make its next calls elsewhere.
func (s *Stream) Dismissed() bool { return s.conn.dismissed.Load() }
