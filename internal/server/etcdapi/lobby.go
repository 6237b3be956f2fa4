package etcdapi

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// lobbyPatience is a little less than gRPC's own wait for a handshake, so that a client's place is
	// free when it dials again.
	lobbyPatience = 19 * time.Second
	// placeKept is how long a Slow server expects a client that it has sent away, once it has accepted all that have dialled again.
	placeKept = 5 * time.Second
	// mostDoubted is the most guests that one dial has let in. With more, newcomers would keep bringing a crowd back.
	mostDoubted = 8
)

// A lobby holds the connections of clients that were sent away, without a handshake. Their clients
// make no calls on them, and do not dial again; and when the replica is well they are let in at a
// pace of its choosing, and not of their back-off's.
//
// A client that tries one address at a time is better off refused. So each host has places only
// for the etcd clients that were sent away from it, which are connected to the other replicas too.
type lobby struct {
	places     map[netip.Addr]int
	waiting    []guest // oldest first
	admittedAt time.Time
	openAt     time.Time // when all were last due to be admitted
	queuedAt   time.Time // when expected clients may last have been waiting to be accepted
	expectedAt map[netip.Addr]time.Time
}

type guest struct {
	h2.Socket
	since time.Time
}

func hostOf(remote net.Addr) netip.Addr {
	if tcp, ok := remote.(interface{ AddrPort() netip.AddrPort }); ok {
		return tcp.AddrPort().Addr()
	}
	return netip.Addr{}
}

func (l *lobby) expect(remote net.Addr) {
	if l.places == nil {
		l.places, l.expectedAt = map[netip.Addr]int{}, map[netip.Addr]time.Time{}
	}
	l.places[hostOf(remote)]++
	l.expectedAt[hostOf(remote)] = time.Now()
}

// noteQueue says that expected clients may be waiting to be accepted.
func (l *lobby) noteQueue() { l.queuedAt = time.Now() }

// enter reports whether there was a place.
func (l *lobby) enter(socket h2.Socket) bool {
	host := hostOf(socket.RemoteAddr())
	if l.places[host] == 0 {
		return false
	}
	l.places[host]--
	l.expectedAt[host] = time.Now()
	l.noteQueue()
	l.waiting = append(l.waiting, guest{socket, time.Now()})
	return true
}

// doubt follows a dial that found no place. That may be a client that was sent away, whose place a newcomer has
// just taken. So its host's latest guests become overdue.
func (l *lobby) doubt(remote net.Addr) {
	if time.Since(l.expectedAt[hostOf(remote)]) >= placeKept {
		return
	}
	var doubted []guest
	for i := len(l.waiting) - 1; i >= 0 && len(doubted) < mostDoubted && time.Since(l.waiting[i].since) < placeKept; i-- {
		if socket := l.waiting[i].Socket; hostOf(socket.RemoteAddr()) == hostOf(remote) {
			doubted = append(doubted, guest{Socket: socket})
			l.waiting = slices.Delete(l.waiting, i, i+1)
		}
	}
	l.waiting = slices.Insert(l.waiting, 0, doubted...)
}

// admit returns those whose turn has come, now that the server is well.
func (l *lobby) admit() []h2.Socket {
	l.places, l.expectedAt, l.openAt = nil, nil, time.Now()
	return l.admitUpTo(l.openAt)
}

// admitOverdue is admit for a server that is not well, but still has answers to give. It keeps nobody for longer than patience, since a
// client may have lost its other endpoints, or have taken a place that was kept for another on its host.
func (l *lobby) admitOverdue(patience time.Duration) []h2.Socket {
	now := time.Now()
	for host, at := range l.expectedAt {
		if now.Sub(at) >= placeKept && now.Sub(l.queuedAt) >= placeKept {
			delete(l.places, host)
			delete(l.expectedAt, host)
		}
	}
	if overdue := now.Add(-patience); overdue.After(l.openAt) {
		return l.admitUpTo(overdue)
	}
	return l.admitUpTo(l.openAt)
}

func (l *lobby) admitUpTo(latest time.Time) (admitted []h2.Socket) {
	const mostTurns = 5 // that a late caller makes up for
	now := time.Now()
	turns := int(min(now.Sub(l.admittedAt)/moveEvery, mostTurns))
	if turns > 0 {
		l.admittedAt = now
	}
	for len(l.waiting) > 0 && len(admitted) < turns*movesAtOnce && !l.waiting[0].since.After(latest) {
		admitted = append(admitted, l.next())
	}
	return admitted
}

// dismiss closes the connections that have waited for so long.
func (l *lobby) dismiss(after time.Duration) {
	for len(l.waiting) > 0 && time.Since(l.waiting[0].since) >= after {
		socket := l.next()
		if socket.Discard(); l.places != nil {
			l.places[hostOf(socket.RemoteAddr())]++
		}
	}
}

func (l *lobby) next() h2.Socket {
	first := l.waiting[0].Socket
	l.waiting[0], l.waiting = guest{}, l.waiting[1:]
	return first
}
