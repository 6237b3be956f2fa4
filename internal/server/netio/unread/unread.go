// Package unread times how long clients' input waits before a replica's loop takes it.
//
// It asks the kernel, so it does not matter who reads a socket. Now and then it notes how much a few sockets
// have received, and later looks whether they have been read that far. The sockets are chosen at random, so the
// cost does not grow with their number, and what is timed is the wait of a crowd.
package unread

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

const (
	sampleEvery   = 500 * time.Millisecond
	sampleSockets = 16
	// crowd is how many of a sample's sockets must be unread. Fewer may be held back for their own clients' excess.
	crowd = 3
)

// A Gauge times one replica's input. The zero value is ready. Add is safe for concurrent
// use, and the other methods are for one goroutine. Times are offsets on a monotonic clock.
type Gauge struct {
	mu      sync.Mutex
	sockets map[uintptr]syscall.RawConn // by descriptor; some may be closed

	samples   []sample // oldest first
	sampledAt time.Duration
	queued    time.Duration // the longest since then
	wait      time.Duration // as of then
}

type sample struct {
	at    time.Duration
	marks []mark
}

// A mark is how many bytes a socket had received in all.
type mark struct {
	socket   syscall.RawConn
	received uint64
}

func (m mark) passed() bool {
	var received, unread uint64
	_ = m.socket.Control(func(fd uintptr) { received, unread = counts(fd) }) // A closed socket has nothing unread.
	return unread == 0 || received >= m.received+unread
}

// Add has a connection watched until it is closed. A nil Gauge watches none.
func (g *Gauge) Add(conn net.Conn) {
	tcp, ok := rawtcp.As(conn)
	if g == nil || !ok {
		return
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sockets == nil {
		g.sockets = map[uintptr]syscall.RawConn{}
	}
	_ = socket.Control(func(fd uintptr) { g.sockets[fd] = socket })
}

// Queued is told how long a renewal waited for the loop after it had been read.
func (g *Gauge) Queued(wait time.Duration) { g.queued = max(g.queued, wait) }

// Wait returns how long input has lately waited, in sockets and then for the loop. It does not block.
func (g *Gauge) Wait(now time.Duration) time.Duration {
	if now-g.sampledAt < sampleEvery {
		return g.wait
	}
	g.wait = g.socketWait(now) + g.queued
	g.samples = append(g.samples, sample{now, g.markSome()})
	g.sampledAt, g.queued = now, 0
	return g.wait
}

// socketWait drops the samples that have been read, and returns the age of the oldest that has not.
func (g *Gauge) socketWait(now time.Duration) time.Duration {
	for len(g.samples) > 0 {
		oldest := &g.samples[0]
		oldest.marks = slices.DeleteFunc(oldest.marks, mark.passed)
		if age := now - oldest.at; len(oldest.marks) >= crowd && age <= lease.LongestUnread {
			return age
		}
		g.samples = slices.Delete(g.samples, 0, 1)
	}
	return 0
}

// markSome looks at a few open sockets, and marks those with unread input. A map's order is random.
func (g *Gauge) markSome() (marks []mark) {
	g.mu.Lock()
	defer g.mu.Unlock()
	looked := 0
	for descriptor, socket := range g.sockets {
		var received, unread uint64
		if socket.Control(func(fd uintptr) { received, unread = counts(fd) }) != nil {
			delete(g.sockets, descriptor)
			continue
		}
		if unread > 0 {
			marks = append(marks, mark{socket, received})
		}
		if looked++; looked == sampleSockets {
			break
		}
	}
	return marks
}
