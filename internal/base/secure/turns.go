package secure

import (
	"runtime"
	"sync"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// turns keeps a crowd of arriving clients from taking every processor from the loop, and one address
// from taking every turn. A chain that no authority has signed can cost a hundred signature checks.
type turns struct {
	all chan struct{}

	mu    sync.Mutex
	lines map[share.Tenant]*line // of the addresses that have handshakes under way
}

// A line is one address's handshakes. Its Lock waits for a turn.
type line struct {
	own, all   chan struct{}
	handshakes int
}

func newTurns() *turns {
	return &turns{all: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)), lines: map[share.Tenant]*line{}}
}

func (t *turns) join(address share.Tenant) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[address]
	if l == nil {
		l = &line{own: make(chan struct{}, cap(t.all)-1), all: t.all}
		t.lines[address] = l
	}
	l.handshakes++
	return l
}

func (t *turns) leave(address share.Tenant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[address]
	if l.handshakes--; l.handshakes == 0 {
		delete(t.lines, address)
	}
}

func (l *line) Lock() {
	l.own <- struct{}{}
	l.all <- struct{}{}
}

func (l *line) Unlock() {
	<-l.all
	<-l.own
}
