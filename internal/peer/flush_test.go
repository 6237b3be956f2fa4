package peer

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// securePair returns a receiver, and a sender that calls it with TLS.
func securePair(t *testing.T) (*receiver, *Transport) {
	authority, err := pki.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := authority.Issue("two", "two")
	if err != nil {
		t.Fatal(err)
	}
	r := newReceiverBehind(t, func(socket net.Conn) net.Conn {
		conn, err := tlsconn.Server(t.Context(), socket, &tls.Config{Certificates: []tls.Certificate{certificate.Pair}}, nil)
		if err != nil {
			socket.Close()
			return nil
		}
		return conn
	})
	dialling := authority.Trusting()
	dialling.ServerName = "two"
	secure := func(ctx context.Context, socket net.Conn, _ string) (net.Conn, error) {
		return tlsconn.Client(ctx, socket, dialling)
	}
	return r, runSenderWith(t, Config{Peers: map[uint64]string{2: r.address}, Secure: secure})
}

func TestFlushingNeverBlocksAndKeepsTheOrder(t *testing.T) {
	t.Run("plain", func(t *testing.T) {
		r := newReceiver(t)
		flushInOrder(t, r, runSender(t, map[uint64]string{2: r.address}))
	})
	t.Run("TLS", func(t *testing.T) {
		r, sender := securePair(t)
		flushInOrder(t, r, sender)
	})
}

func TestAShortMessageWakesNoSenderUnderTLS(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has writes that cannot block")
	}
	r, sender := securePair(t)
	r.repeatUntilDelivered(t, sender, wire.Log, new(wire.Message))
	sender.Gather(2, wire.Log, &wire.Message{Boot: 1})
	lane := sender.route(2).senders[wire.Log].Load()
	for giveUp := time.Now().Add(time.Minute); !lane.tryWrite(); time.Sleep(time.Millisecond) { // Its sender may not be resting yet.
		if time.Now().After(giveUp) {
			t.Fatal("the caller of Flush could not write it")
		}
	}
	for m := range r.delivered {
		if m.Boot == 1 {
			return
		}
	}
}

// Nothing is delivered until all has been flushed, so the socket fills, and one write is left unfinished.
func flushInOrder(t *testing.T, r *receiver, sender *Transport) {
	const count = 3000
	r.repeatUntilDelivered(t, sender, wire.Log, new(wire.Message))
	padding := make([]byte, 2*longBytes)
	for n := uint64(1); n <= count; n++ {
		m := &wire.Message{Boot: n, Padding: &wire.Padding{Data: padding[:shortBytes/3]}}
		if n > count/2 && n%100 == 0 {
			m.Padding.Data = padding
		}
		sender.Gather(2, wire.Log, m)
		sender.Flush()
	}
	for want := uint64(1); want <= count; {
		select {
		case m := <-r.delivered:
			if m.Arriving { // A message that takes 2 ms to come brings a notice, with the Boot of the last.
				continue
			}
			if m.Boot == want {
				want++
			} else if m.Boot != 0 {
				t.Fatalf("message %d came in place of %d", m.Boot, want)
			}
		case <-time.After(time.Minute):
			t.Fatalf("message %d never arrived", want)
		}
	}
}

func TestWhatIsGatheredForARemovedPeerIsLeftToItsSender(t *testing.T) {
	sender := New(Config{Peers: map[uint64]string{2: ""}})
	outbox := sender.route(2).lanes[wire.Log]
	sender.Gather(2, wire.Log, new(wire.Message))
	sender.SetPeers(nil, nil)
	sender.Flush()
	if len(outbox.Urgent()) == 0 {
		t.Error("nothing would wake the sender")
	}
}
