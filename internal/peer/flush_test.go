package peer

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Nothing is delivered until all has been flushed, so the socket fills, and one write is left unfinished.
func TestFlushingNeverBlocksAndKeepsTheOrder(t *testing.T) {
	const count = 3000
	r := newReceiver(t)
	sender := runSender(t, map[uint64]string{2: r.address})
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
