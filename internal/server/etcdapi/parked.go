package etcdapi

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// longestDial is a little less than gRPC's own wait for a handshake, so that a client's place is free when it dials again.
	longestDial = 19 * time.Second
	// maxParkTime is less again, by what a starved server needs to get round a crowd.
	maxParkTime = 15 * time.Second
	// placeKept is how long a Slow server expects a client that it has sent away, once it has accepted all that have dialled again.
	placeKept = 5 * time.Second
	// mostDoubted is the most guests that one dial brings to the front.
	mostDoubted = 8
)

// The parked connections are those of clients that were sent away, without a handshake. Their clients
// make no calls on them, and do not dial again; and when the replica is well they are let in at a
// pace of its choosing, and not of their back-off's. Until then they get only brief openings.
//
// A client that tries one address at a time is better off refused. So each host has places only
// for the etcd clients that were sent away from it, which are connected to the other replicas too.
type parkedConns struct {
	places     map[netip.Addr]*vacancies
	waiting    []parkedConn // in the order of since
	admittedAt time.Time
	pacedAt    time.Time // see mustRedial
	openAt     time.Time // when all were last due to be admitted
	queuedAt   time.Time // when expected clients may last have been waiting to be accepted
}

// vacancies are the places that are kept for one host. There is at least one.
type vacancies struct {
	since     []time.Time // when each client began to dial, or zero if it backs off first
	changedAt time.Time
}

type parkedConn struct {
	h2.Socket
	host  netip.Addr
	since time.Time // when it began to dial, or zero if it is doubted
}

func hostOf(remote net.Addr) netip.Addr {
	if tcp, ok := remote.(interface{ AddrPort() netip.AddrPort }); ok {
		return tcp.AddrPort().Addr()
	}
	return netip.Addr{}
}

// expect keeps a place for a client that dials at once.
func (l *parkedConns) expect(host netip.Addr) { l.keepPlace(host, time.Now()) }

func (l *parkedConns) keepPlace(host netip.Addr, since time.Time) {
	if l.places == nil {
		l.places = map[netip.Addr]*vacancies{}
	}
	if l.places[host] == nil {
		l.places[host] = new(vacancies)
	}
	v := l.places[host]
	v.changedAt = time.Now()
	v.since = append(v.since, since)
}

// takePlace returns when the dial began, if there was a place.
func (l *parkedConns) takePlace(host netip.Addr) (since time.Time, found bool) {
	v := l.places[host]
	if v == nil {
		return time.Time{}, false
	}
	if len(v.since) == 1 {
		delete(l.places, host)
	}
	v.changedAt = time.Now()
	return cmp.Or(queue.TakeFirst(&v.since), v.changedAt), true
}

// noteQueue says that expected clients may be waiting to be accepted.
func (l *parkedConns) noteQueue() { l.queuedAt = time.Now() }

// enter reports whether there was a place.
func (l *parkedConns) enter(socket h2.Socket) bool {
	host := hostOf(socket.RemoteAddr())
	since, found := l.takePlace(host)
	if !found {
		return false
	}
	if time.Since(since) >= placeKept/2 {
		l.noteQueue()
	}
	at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].since.After(since) })
	l.waiting = slices.Insert(l.waiting, at, parkedConn{socket, host, since})
	return true
}

// doubt follows a dial that found no place. That may be a client that was sent away, whose place a newcomer has
// just taken. So its host's latest guests go to the front.
func (l *parkedConns) doubt(host netip.Addr) {
	doubted := l.takeLatest(host, mostDoubted)
	for i := range doubted {
		doubted[i].since = time.Time{}
	}
	l.waiting = slices.Insert(l.waiting, 0, doubted...)
}

// takeLatest removes up to so many of the guests that have lately come from a host.
func (l *parkedConns) takeLatest(host netip.Addr, most int) (taken []parkedConn) {
	for i := len(l.waiting) - 1; i >= 0 && len(taken) < most && time.Since(l.waiting[i].since) < placeKept; i-- {
		if l.waiting[i].host == host {
			taken = append(taken, l.waiting[i])
			l.waiting = slices.Delete(l.waiting, i, i+1)
		}
	}
	return taken
}

// admit returns those whose turn has come, now that the server is well.
func (l *parkedConns) admit() []h2.Socket {
	l.places, l.openAt = nil, time.Now()
	return l.admitUpTo(l.openAt)
}

// admitOverdue is admit for a server that cannot serve, and has stepped aside. It keeps nobody for longer than timeout.
func (l *parkedConns) admitOverdue(timeout time.Duration) []h2.Socket {
	l.forgetAbsent()
	if overdue := time.Now().Add(-timeout); overdue.After(l.openAt) {
		return l.admitUpTo(overdue)
	}
	return l.admitUpTo(l.openAt)
}

// forgetAbsent gives up the places of clients that have not come back.
func (l *parkedConns) forgetAbsent() {
	now := time.Now()
	for host, v := range l.places {
		if now.Sub(v.changedAt) >= placeKept && now.Sub(l.queuedAt) >= placeKept {
			delete(l.places, host)
		}
	}
}

func (l *parkedConns) admitUpTo(latest time.Time) (admitted []h2.Socket) {
	const mostTurns = 5 // that a late caller makes up for
	now := time.Now()
	turns := int(min(now.Sub(l.admittedAt)/moveEvery, mostTurns))
	if turns > 0 {
		l.admittedAt = now
	}
	for len(l.waiting) > 0 && len(admitted) < turns*movesAtOnce && !l.waiting[0].since.After(latest) {
		admitted = append(admitted, queue.TakeFirst(&l.waiting).Socket)
	}
	return admitted
}

// dismiss closes the connections that have waited for so long.
func (l *parkedConns) dismiss(after time.Duration) {
	for len(l.waiting) > 0 && time.Since(l.waiting[0].since) >= after {
		g := queue.TakeFirst(&l.waiting)
		if g.Discard(); l.places != nil {
			l.keepPlace(g.host, time.Time{})
		}
	}
}
