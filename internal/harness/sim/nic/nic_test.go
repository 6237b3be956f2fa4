package nic

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/clocktest"
)

const ms = time.Millisecond

var untuned = Options{MinTimeout: 200 * ms}

func network() (*clocktest.Clock, *Network) {
	clock := new(clocktest.Clock)
	return clock, &Network{Clock: clock, Rand: rand.New(rand.NewPCG(1, 1)), Latency: ms / 2}
}

func TestABacklogDelaysItsOwnConnectionMostAndOthersALittle(t *testing.T) {
	clock, n := network()
	card := &Card{BytesASecond: 50e6}
	full, idle := n.Connect(card, new(Card), untuned), n.Connect(card, new(Card), untuned)
	var behind, beside time.Duration
	full.Send(20e6, func() {})
	clock.After(100*ms, func() {
		full.Send(100, func() { behind = clock.Now() })
		idle.Send(100, func() { beside = clock.Now() })
	})
	clock.Run()
	if behind < 400*ms || behind > 440*ms || beside < 102*ms || beside > 110*ms {
		t.Errorf("a message behind the backlog arrived at %v, and one beside it at %v", behind, beside)
	}
}

func TestALongPathCarriesASendBufferInEachRoundTrip(t *testing.T) {
	clock, n := network()
	n.Latency = 250 * ms
	options := Options{MinTimeout: 200 * ms, SendBytes: 1e6, SlowAfterIdle: true}
	conn := n.Connect(new(Card), new(Card), options)
	var warm, full, afterIdle time.Duration
	conn.Send(10e6, func() { warm = clock.Now() })
	conn.Send(20e6, func() { full = clock.Now() - warm })
	clock.After(time.Minute, func() { conn.Send(500e3, func() { afterIdle = clock.Now() - time.Minute }) })
	clock.Run()
	if full < 9500*ms || full > 10500*ms || afterIdle < 2*time.Second {
		t.Errorf("20 buffers took %v, and half of one %v after a rest", full, afterIdle)
	}
}

func TestABurstOnManyConnectionsOverflowsTheQueue(t *testing.T) {
	clock, n := network()
	card := &Card{SegmentTime: 10 * time.Microsecond, QueueSegments: 100}
	prompt, late := 0, 0
	for range 15 {
		conn := n.Connect(card, new(Card), Options{MinTimeout: 200 * ms, Weight: 10})
		conn.Send(100, func() {
			if clock.Now() < 200*ms {
				prompt++
			} else {
				late++
			}
		})
	}
	clock.Run()
	if prompt != 10 || late != 5 || card.Dropped != 50 {
		t.Errorf("%d arrived promptly and %d after a timeout, with %d segments dropped", prompt, late, card.Dropped)
	}
}

func TestLaterDataShowsALossBeforeTheTimeout(t *testing.T) {
	clock, n := network()
	card := &Card{Loss: 1}
	conn := n.Connect(new(Card), card, untuned)
	var arrived time.Duration
	conn.Send(100, func() { arrived = clock.Now() })
	card.Loss = 0
	clock.After(10*ms, func() { conn.Send(100, func() {}) })
	clock.Run()
	if sent, lost := conn.Packets(); arrived < 10*ms || arrived > 12*ms || sent != 2 || lost != 1 {
		t.Errorf("it arrived at %v, with %d packets sent and %d lost", arrived, sent, lost)
	}
}

func TestALossyConnectionDeliversInOrderAllThatFitsItsBuffer(t *testing.T) {
	clock, n := network()
	n.Jitter = ms
	conn := n.Connect(&Card{Loss: 0.2}, new(Card), Options{MinTimeout: 10 * ms, BufferBytes: 500_000})
	next := 0
	for i := range 1000 {
		conn.Send(1000, func() {
			if i != next {
				t.Fatalf("message %d came in place of %d", i, next)
			}
			next++
		})
	}
	clock.Run()
	if next < 500 || next > 520 {
		t.Errorf("%d were delivered", next)
	}
}

func TestAReceiverThatDoesNotReadHoldsTheSenderBack(t *testing.T) {
	clock, n := network()
	conn := n.Connect(new(Card), new(Card), Options{ReceiveBytes: 200_000})
	delivered := 0
	for range 10 {
		conn.Send(100_000, func() { delivered++ })
	}
	clock.Run()
	before := delivered
	conn.Read(100_000)
	clock.Run()
	if before != 2 || delivered != 3 {
		t.Errorf("%d were delivered before a read, and %d after", before, delivered)
	}
}
