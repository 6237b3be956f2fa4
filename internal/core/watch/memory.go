package watch

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// smallBytes is the size of a response that never waits for memory.
	smallBytes = 2 << 10
	// watcherOverhead is the memory of a watcher beside its keys, with its group and its lag.
	watcherOverhead = 448
)

// errUnread has the code on which etcd's client opens another stream and resumes.
var errUnread = status.Error(codes.Unavailable,
	"steadyhand: the watch stream has left events unread while others needed their memory")

// Limits bound a hub's memory.
type Limits struct {
	// EventBytes is for large responses being encoded, and for the response that filled each sink,
	// until the sink has room again or has written it. What a sink takes before that is its server's to limit. One
	// lane may use three quarters, and a larger response is oversized.
	EventBytes int
	// WatcherBytes is for the watchers themselves. It is divided among tenants.
	WatcherBytes int
}

// DefaultLimits suit a memory budget of 5 GiB.
func DefaultLimits() Limits { return Limits{EventBytes: 160 << 20, WatcherBytes: 80 << 20} }

// WaitingBytes is for the responses without events that wait for a full sink. It is divided among tenants.
func (l Limits) WaitingBytes() int { return min(l.WatcherBytes/4, 64<<20) }

func (l Limits) laneBytes() int { return l.EventBytes / 4 * 3 }

// Limit replaces the default limits. It must come before any stream is opened.
func (h *Hub) Limit(l Limits) {
	h.limits, h.watcherBytes = l, share.NewLedger(int64(l.WatcherBytes))
	h.waitingBytes = share.NewLedger(int64(l.WaitingBytes()))
}

// hasRoom keeps the last quarter for lanes that hold little, or two with unread streams would leave nothing.
// Nor do they take back what is freed for one that has none.
func (l *lane) hasRoom(bytes int) bool {
	limits, total := l.hub.limits, l.hub.eventBytes+bytes
	if l.holdsLittle(bytes) {
		return total <= limits.EventBytes
	}
	return total <= limits.laneBytes() && !slices.ContainsFunc(l.hub.lanes, (*lane).starvesWithNothing)
}

func (l *lane) holdsLittle(more int) bool {
	limits := l.hub.limits
	return l.eventBytes == 0 && more <= limits.laneBytes() || l.eventBytes+more <= limits.EventBytes/16
}

func (l *lane) starvesWithNothing() bool { return l.eventBytes == 0 && l.starved.streams > 0 }

// hasRoom keeps a further eighth for connections that hold nothing.
func (st *Stream) hasRoom(bytes int) bool {
	h, l := st.hub, st.lane
	return l.hasRoom(bytes) && (st.connection.holds == 0 || l.holdsLittle(bytes) || h.eventBytes+bytes <= h.limits.EventBytes/8*5)
}

// stepLimit is the size of the largest response that may be encoded at once, without asking for memory.
func (st *Stream) stepLimit() int {
	if st.hasRoom(stepBytes) {
		return stepBytes
	}
	return smallBytes
}

// charge adds a holder to a payload. Its bytes count once, however many it has.
func (l *lane) charge(p *payload, bytes int) {
	p.holders++
	if p.holders > 1 {
		return
	}
	if p == l.hub.lender.loan {
		bytes = 0
	}
	p.charged = bytes
	l.eventBytes += bytes
	l.hub.eventBytes += bytes
	if p.selection.size > 0 && l.payloads[p.selection] == nil {
		l.payloads[p.selection] = p
	}
}

func (l *lane) release(p *payload) {
	p.holders--
	if p.holders > 0 {
		return
	}
	l.hub.lender.repay(p)
	l.eventBytes -= p.charged
	l.hub.eventBytes -= p.charged
	if l.payloads[p.selection] == p {
		delete(l.payloads, p.selection)
	}
}

func (st *Stream) chargeUnread(p *payload) {
	st.lane.charge(p, len(p.events))
	st.lane.starved.hold(st.connection, 1)
	st.unread, st.unreadSince = p, st.hub.now
	st.inUnread = st.lane.unread.PushBack(st)
}

func (st *Stream) releaseUnread() {
	if st.unread != nil {
		st.lane.release(st.unread)
		st.lane.starved.hold(st.connection, -1)
		unlist(&st.lane.unread, &st.inUnread)
		st.unread = nil
	}
}

// endUnread ends one stream that has long kept memory which another is waiting for. It is one of the
// same lane if the lane is at its own limit, and otherwise one of the lane that has the most.
func (h *Hub) endUnread() (ended bool) {
	for _, l := range h.lanes {
		if l.starved.streams == 0 || l.canFeed() {
			continue
		}
		wanted := l.bytesNeeded(l.starved.first().encoding.lag.encoding)
		holder := l
		for _, other := range h.lanes {
			if l.eventBytes+wanted <= h.limits.laneBytes() && other.eventBytes > holder.eventBytes {
				holder = other
			}
		}
		oldest := holder.unread.Front()
		if oldest != nil && h.now-oldest.Value.(*Stream).unreadSince >= service.UnreadTimeout {
			oldest.Value.(*Stream).end(errUnread)
			return true
		}
	}
	return false
}

func (w *watcher) bytes() int64 {
	bytes := watcherOverhead + len(w.key) + len(w.end)
	if w.ownCredential {
		bytes += len(w.credential)
	}
	return int64(bytes)
}

// For says whom the stream counts against. It must come before the first request.
func (st *Stream) For(holder share.Holder) *Stream {
	st.holder = holder
	return st
}
