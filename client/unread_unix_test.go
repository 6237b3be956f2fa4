//go:build unix

package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A neglectedConn is not read while its gate is locked, as when its process is short of CPU.
type neglectedConn struct {
	*net.TCPConn
	gate   *sync.RWMutex
	atGate *atomic.Bool
}

func (c neglectedConn) Read(p []byte) (int, error) {
	c.atGate.Store(true)
	c.gate.RLock()
	c.atGate.Store(false)
	c.gate.RUnlock()
	return c.TCPConn.Read(p)
}

func TestAClientThatIsBehindWithItsReadingDoesNotHedge(t *testing.T) {
	c, cfg := listen(t, false)
	cfg.Endpoints = append(cfg.Endpoints, "http://"+cfg.Endpoints[0])
	var gate sync.RWMutex
	cli, err := newClient(cfg, options{dial: func(_ context.Context, network, target string) (net.Conn, error) {
		conn, err := net.Dial(network, target)
		if err != nil {
			return nil, err
		}
		return neglectedConn{conn.(*net.TCPConn), &gate, new(atomic.Bool)}, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	r := cli.Watcher.(*watcher).r
	awaitBothLinks := func(condition func(*link) bool) {
		for met := false; !met; time.Sleep(time.Millisecond) {
			r.mu.Lock()
			met = len(r.pool.links) == 2 && condition(r.pool.links[0]) && condition(r.pool.links[1])
			r.mu.Unlock()
		}
	}
	awaitBothLinks((*link).ready)
	gate.Lock()
	awaitBothLinks(func(l *link) bool { return l.socket.(neglectedConn).atGate.Load() && l.eager.hasInput() })

	wait := offer(cli, 1, 100*time.Millisecond, time.Minute)
	copies := len(c.calls())
	gate.Unlock()
	if failed := wait(); failed > 0 || copies > 1 {
		t.Errorf("%d failed, after %d copies", failed, copies)
	}
}
