package feeds

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing/watching"
)

const (
	// unreadBytes limits the events that have filled sinks, which count no more than their own limits.
	unreadBytes = 128 << 20
	// Events of up to smallEventBytes are part of what a stream costs.
	smallEventBytes = 16 << 10
)

// errUnread has the code on which clients open another stream and resume.
var errUnread = status.Error(codes.Unavailable, "steadyhand: the watch left its events unread while the relay needed the memory")

// unreadEvents accounts for the large events that have filled sinks.
//
// Invariants:
//   - Such events count once, against one of the streams that have yet to read them, for as long as there is any.
//   - They are delivered only to streams that are admitted. Any other leaves its replica, and later reads the history.
type unreadEvents struct {
	room        *share.Ledger
	bytes       int64 // its limit
	wantedUntil time.Duration
}

// A debt is one response's events.
type debt struct {
	bytes   int64
	since   time.Duration
	payer   share.Holder // of the first of the streams
	streams []*stream    // those after the first may have read it
}

// admits reports whether s may be sent so many bytes of events.
func (u *unreadEvents) admits(s *stream, bytes int, now time.Duration) bool {
	if bytes <= smallEventBytes || u.room.Admits(*s.holder.Load(), int64(bytes)) {
		return true
	}
	u.wantedUntil = now + watching.ProbeInterval
	return false
}

// delivered follows the sending of a topic's events.
func (u *unreadEvents) delivered(t *topic, bytes int, now time.Duration) {
	if bytes <= smallEventBytes {
		return
	}
	d := &debt{bytes: int64(bytes), since: now}
	for _, w := range t.watches {
		if s := w.stream; s.full && s.debt == nil {
			s.debt = d
			d.streams = append(d.streams, s)
		}
	}
	u.charge(d)
}

func (u *unreadEvents) charge(d *debt) {
	if len(d.streams) > 0 {
		d.payer = *d.streams[0].holder.Load()
		u.room.Force(d.payer, d.bytes)
	}
}

// release notes that the sink of s no longer holds what filled it.
func (u *unreadEvents) release(s *stream) {
	d := s.debt
	s.debt = nil
	if d == nil || d.streams[0] != s {
		return
	}
	u.room.Release(d.payer, d.bytes)
	for len(d.streams) > 0 && d.streams[0].debt != d {
		queue.TakeFirst(&d.streams)
	}
	u.charge(d)
}

// mustGiveWay reports whether s has long held more than its part of room that another waits for.
func (u *unreadEvents) mustGiveWay(s *stream, now time.Duration) bool {
	return s.debt != nil && now-s.debt.since >= service.UnreadTimeout && u.room.OverShare(*s.holder.Load(), u.bytes/2)
}

func (u *unreadEvents) isWanted(now time.Duration) bool { return now < u.wantedUntil }

// Written implements service.ChargedStream.
func (s *stream) Written() { s.set.host.Post(func() { s.set.unread.release(s) }) }

// awaitsRoom reports whether f has left its replica for want of room, and there is still none.
func (f *feed) awaitsRoom() bool {
	return f.awaitedBytes > 0 && !f.set.unread.admits(f.streams[0], f.awaitedBytes, f.set.host.Now())
}

func (f *feed) endUnread(now time.Duration) {
	if !f.set.unread.isWanted(now) {
		return
	}
	f.eachStream(func(s *stream) {
		if f.set.unread.mustGiveWay(s, now) {
			s.end(errUnread)
		}
	})
}
