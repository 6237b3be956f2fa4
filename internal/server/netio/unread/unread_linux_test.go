package unread

import (
	"io"
	"net"
	"testing"
	"time"
)

type pair struct{ client, server net.Conn }

func connect(t *testing.T, g *Gauge, n int) (pairs []pair) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for range n {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		server, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		g.Add(server)
		pairs = append(pairs, pair{client, server})
	}
	return pairs
}

// exchange has each client send so many bytes, and its server read so many.
func exchange(t *testing.T, pairs []pair, send, read int) {
	for _, p := range pairs {
		if _, err := p.client.Write(make([]byte, send)); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(p.server, make([]byte, read)); err != nil {
			t.Fatal(err)
		}
	}
}

func expectWait(t *testing.T, g *Gauge, second, want time.Duration) {
	t.Helper()
	if got := g.Wait(second * time.Second); got != want*time.Second {
		t.Fatalf("at %d s the wait is %v, want %d s", second, got, want)
	}
}

func TestTheWaitIsTheAgeOfTheOldestUnreadInput(t *testing.T) {
	g := new(Gauge)
	pairs := connect(t, g, 2*sampleSockets)
	expectWait(t, g, 1, 0)
	exchange(t, pairs, 100, 1)
	expectWait(t, g, 2, 0)
	exchange(t, pairs, 100, 50)
	expectWait(t, g, 5, 3)
	exchange(t, pairs, 0, 50) // which ends the first hundred
	expectWait(t, g, 6, 1)
	exchange(t, pairs, 0, 99)
	expectWait(t, g, 7, 0)
}

func TestOnlyACrowdOfOpenSocketsCounts(t *testing.T) {
	g := new(Gauge)
	pairs := connect(t, g, sampleSockets)
	exchange(t, pairs[:crowd], 100, 1)
	expectWait(t, g, 1, 0)
	expectWait(t, g, 2, 1)
	pairs[0].server.Close()
	expectWait(t, g, 3, 0)
	if len(g.sockets) != sampleSockets-1 {
		t.Errorf("%d sockets are watched", len(g.sockets))
	}
}

func TestAWaitForTheLoopCountsForOneSample(t *testing.T) {
	g := new(Gauge)
	g.Queued(4 * time.Second)
	g.Queued(time.Second)
	expectWait(t, g, 1, 4)
	expectWait(t, g, 2, 0)
}
