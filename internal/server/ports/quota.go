package ports

import (
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// sweepRest is how long a quota waits between two sweeps, for each connection that a sweep visits.
// That keeps a flood of refused connections from costing more than a few percent of a processor.
const sweepRest = 2 * time.Microsecond

// A quota divides a number of connections among the addresses that they come from. Who the user is cannot
// be known so early.
//
// It is not told when a connection ends, since servers own their sockets and close them directly. It finds
// out when the descriptor is given to another, or by sweeping them all before it refuses anyone.
type quota struct {
	mu        sync.Mutex
	ledger    *share.Ledger
	held      map[uintptr]tenant // by descriptor
	admitted  uint64
	nextSweep time.Time
}

type tenant struct {
	socket syscall.RawConn
	holder share.Holder
}

func newQuota(connections uint64) *quota {
	return &quota{ledger: share.NewLedger(int64(min(connections, 1<<31))), held: map[uintptr]tenant{}}
}

// admit counts a new connection, and reports whether its address had room for it.
func (q *quota) admit(conn net.Conn) bool {
	file, ok := conn.(syscall.Conn)
	if !ok { // It holds no descriptor.
		return true
	}
	socket, err := file.SyscallConn()
	var descriptor uintptr
	if err != nil || socket.Control(func(fd uintptr) { descriptor = fd }) != nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.forget(descriptor)
	q.admitted++
	holder := share.Holder{Tenant: share.Address(conn.RemoteAddr()), Client: q.admitted}
	if !q.ledger.Admits(holder, 1) {
		q.sweep()
	}
	if !q.ledger.Take(holder, 1) {
		return false
	}
	q.held[descriptor] = tenant{socket, holder}
	return true
}

func (q *quota) forget(descriptor uintptr) {
	if t, ok := q.held[descriptor]; ok {
		q.ledger.Release(t.holder, 1)
		delete(q.held, descriptor)
	}
}

func (q *quota) sweep() {
	now := time.Now()
	if now.Before(q.nextSweep) {
		return
	}
	q.nextSweep = now.Add(time.Duration(len(q.held)) * sweepRest)
	for descriptor, t := range q.held {
		if t.socket.Control(func(uintptr) {}) != nil {
			q.forget(descriptor)
		}
	}
}
