package peer

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var quiet = slog.New(slog.DiscardHandler)

// A receiver is member 2 of cluster 7, and expects to be called by member 1.
type receiver struct {
	*Transport
	address   string
	delivered chan *wire.Message
	conns     chan net.Conn
}

// newReceiver never finishes delivering a Piece, so the connection that brings one is stuck.
func newReceiver(t *testing.T) *receiver {
	return newReceiverBehind(t, func(conn net.Conn) net.Conn { return conn })
}

// newReceiverBehind serves what secure makes of each connection, unless that is nil.
func newReceiverBehind(t *testing.T, secure func(net.Conn) net.Conn) *receiver {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	r := &receiver{address: listener.Addr().String(), delivered: make(chan *wire.Message), conns: make(chan net.Conn, 1024)}
	r.Transport = New(Config{ClusterID: 7, ID: 2, Peers: map[uint64]string{1: ""}, Log: quiet,
		Deliver: func(from uint64, m *wire.Message, _ int) {
			if from != 1 {
				t.Errorf("a message from %d was delivered", from)
			}
			select {
			case r.delivered <- m:
			case <-ctx.Done():
			}
			if m.Piece != nil {
				<-ctx.Done()
			}
		}})
	var wg sync.WaitGroup
	wg.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			r.conns <- conn
			wg.Go(func() {
				if secured := secure(conn); secured != nil {
					r.ServeConn(ctx, secured)
				}
			})
		}
	})
	t.Cleanup(func() { listener.Close(); wg.Wait() })
	return r
}

func runSender(t *testing.T, peers map[uint64]string) *Transport {
	return runSenderWith(t, Config{Peers: peers})
}

func runSenderWith(t *testing.T, cfg Config) *Transport {
	cfg.ClusterID, cfg.ID, cfg.ClientURLs, cfg.Log = 7, 1, []string{"http://one:1"}, quiet
	sender := New(cfg)
	var wg sync.WaitGroup
	wg.Go(func() { sender.Run(t.Context()) })
	t.Cleanup(wg.Wait)
	return sender
}

// repeatUntilDelivered sends m as the protocol would: any one copy may be lost.
func (r *receiver) repeatUntilDelivered(t *testing.T, sender *Transport, lane wire.Lane, m *wire.Message) {
	t.Helper()
	for giveUp := time.After(time.Minute); ; {
		select {
		case got := <-r.delivered:
			if got.Boot == m.Boot {
				return
			}
		case <-time.After(10 * time.Millisecond):
			sender.Send(2, lane, m)
		case <-giveUp:
			t.Fatalf("message %d never arrived", m.Boot)
		}
	}
}

func TestBrokenConnectionsAreMadeAnew(t *testing.T) {
	r := newReceiver(t)
	sender := runSender(t, map[uint64]string{2: r.address})
	for round := range uint64(3) {
		for lane := range wire.Lanes {
			r.repeatUntilDelivered(t, sender, lane, &wire.Message{Boot: 10*round + uint64(lane)})
		}
		for range len(r.conns) {
			(<-r.conns).Close()
		}
	}
	if got := r.ClientURLs(1); !slices.Equal(got, []string{"http://one:1"}) {
		t.Errorf("the sender's client URLs are %q", got)
	}
}

func TestAStuckLaneOrPeerHoldsUpNoOther(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	r := newReceiver(t)
	sender := runSender(t, map[uint64]string{2: r.address, 3: frozen.Addr().String()})
	piece := &wire.Message{Boot: 1, Piece: &wire.Piece{Chunk: make([]byte, 1<<20)}}
	r.repeatUntilDelivered(t, sender, wire.Bulk, piece)
	for range 4 * laneBytes[wire.Bulk] >> 20 {
		sender.Send(2, wire.Bulk, piece)
		sender.Send(3, wire.Log, piece)
	}
	r.repeatUntilDelivered(t, sender, wire.Control, &wire.Message{Boot: 2})
	r.repeatUntilDelivered(t, sender, wire.Log, &wire.Message{Boot: 3})
}

func TestAFullLaneDropsMessages(t *testing.T) {
	sender := New(Config{Peers: map[uint64]string{2: ""}})
	for lane, limit := range laneBytes {
		m := &wire.Message{Piece: &wire.Piece{Chunk: make([]byte, limit/4)}}
		for range 100 {
			sender.Send(2, wire.Lane(lane), m)
		}
		if kept := len(sender.route(2).lanes[lane].Take(nil)); kept != 4 {
			t.Errorf("lane %d kept %d messages of a quarter of its limit", lane, kept)
		}
	}
}

func TestAStrangerIsToldWhyItIsRefused(t *testing.T) {
	r := newReceiver(t)
	for want, c := range map[string]struct{ cluster, from, to uint64 }{
		"cluster 8 called cluster 7":                        {8, 1, 2},
		"member 3 was called, but this address is member 2": {7, 1, 3},
		"4 is not a peer":                                   {7, 4, 2},
	} {
		stranger := New(Config{ClusterID: c.cluster, ID: c.from, ClientURLs: []string{"http://stranger:1"}, Peers: map[uint64]string{c.to: r.address}})
		socket, err := net.Dial("tcp", r.address)
		if err != nil {
			t.Fatal(err)
		}
		_, err = stranger.greet(t.Context(), socket, r.address, stranger.route(c.to), wire.Log, time.Minute)
		socket.Close()
		if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), want) || r.ClientURLs(c.from) != nil {
			t.Errorf("error %v, want %q; its URLs are taken to be %q", err, want, r.ClientURLs(c.from))
		}
	}
}

func TestALongFrameIsReportedWhileItArrives(t *testing.T) {
	r := newReceiver(t)
	conn, err := net.Dial("tcp", r.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = writeHello(conn, &wire.Hello{ClusterId: 7, From: 1, To: 2, Lane: uint32(wire.Log)})
	_, _ = conn.Write(checked.appendFrame(nil, &wire.Message{Boot: 5}))
	<-r.delivered
	long, notices := checked.appendFrame(nil, &wire.Message{Boot: 5, Copy: &wire.Copy{Data: make([]byte, 5000)}}), 0
	for i := 0; notices < 3; i++ {
		if i == len(long)-1 {
			t.Fatalf("a frame that came a byte at a time brought %d notices", notices)
		}
		_, _ = conn.Write(long[i : i+1])
		select {
		case m := <-r.delivered:
			if notices++; !m.Arriving || m.Boot != 5 {
				t.Fatalf("part of a frame brought %v", m)
			}
		case <-time.After(noticeEvery):
		}
	}
}
