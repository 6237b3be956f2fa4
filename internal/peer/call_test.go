package peer

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func run(t *testing.T, transport *Transport) {
	var wg sync.WaitGroup
	wg.Go(func() { transport.Run(t.Context()) })
	t.Cleanup(wg.Wait)
}

// listen returns an address whose connections go to serve, and are closed when it returns or the test ends.
func listen(t *testing.T, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { conn.Close() })
			wg.Go(func() { serve(conn); conn.Close() })
		}
	})
	t.Cleanup(func() { listener.Close(); wg.Wait() })
	return listener.Addr().String()
}

func swallow(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

func TestAFarPeerIsReached(t *testing.T) {
	t.Run("a slow dial", func(t *testing.T) {
		t.Parallel()
		r := newReceiver(t)
		sender := New(Config{ClusterID: 7, ID: 1, Peers: map[uint64]string{2: r.address}, Log: quiet})
		sender.tune = func(string, string, syscall.RawConn) error { time.Sleep(700 * time.Millisecond); return nil }
		run(t, sender)
		r.repeatUntilDelivered(t, sender, wire.Log, &wire.Message{Boot: 1})
	})
	t.Run("a slow greeting", func(t *testing.T) {
		t.Parallel()
		r := newReceiver(t)
		far := listen(t, func(conn net.Conn) {
			pause(t.Context(), helloTimeout+100*time.Millisecond)
			r.ServeConn(t.Context(), conn)
		})
		r.repeatUntilDelivered(t, runSender(t, map[uint64]string{2: far}), wire.Log, &wire.Message{Boot: 1})
	})
}

func TestEveryAddressOfAPeerIsTried(t *testing.T) {
	r := newReceiver(t)
	sender := runSender(t, nil)
	sender.SetPeers(map[uint64][]string{2: {"127.0.0.1:1", listen(t, func(net.Conn) {}), r.address}}, nil)
	r.repeatUntilDelivered(t, sender, wire.Log, &wire.Message{Boot: 1})
}

// A hungConn, while hung, takes what it is sent and passes none of it on.
type hungConn struct {
	net.Conn
	hung *atomic.Bool
}

func (c hungConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.hung.Load() {
		swallow(c.Conn)
		return 0, io.EOF
	}
	return n, err
}

func TestAPeerThatCannotBeCalledIsSentToOnItsOwnConnections(t *testing.T) {
	for _, fault := range []string{"closed", "hung"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var broken atomic.Bool
			deaf := newReceiver(t)
			front := listen(t, func(conn net.Conn) {
				if fault == "hung" || !broken.Load() {
					deaf.conns <- conn
					deaf.ServeConn(t.Context(), hungConn{conn, &broken})
				}
			})
			sender := New(Config{ClusterID: 7, ID: 1, Peers: map[uint64]string{2: front}, Log: quiet, Deliver: func(uint64, *wire.Message, int) {}})
			run(t, sender)
			deaf.SetPeers(map[uint64][]string{1: {listen(t, func(conn net.Conn) { sender.ServeConn(t.Context(), conn) })}}, nil)
			run(t, deaf.Transport)
			everyLane := func(round uint64) {
				for lane := range wire.Lanes {
					deaf.repeatUntilDelivered(t, sender, lane, &wire.Message{Boot: 10*round + uint64(lane)})
				}
			}
			everyLane(1)

			broken.Store(true)
			for fault == "closed" && len(deaf.conns) > 0 {
				(<-deaf.conns).Close()
			}
			go func() {
				for ; broken.Load() && t.Context().Err() == nil; pause(t.Context(), 20*time.Millisecond) {
					deaf.Send(1, wire.Log, &wire.Message{Report: &wire.Report{Unheard: []uint64{1}}})
				}
			}()
			everyLane(2)

			broken.Store(false)
			for deadline := time.Now().Add(time.Minute); sender.route(2).dialled[wire.Log].Load() == nil; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the sender never went back to a connection of its own")
				}
			}
			everyLane(3)
		})
	}
}
