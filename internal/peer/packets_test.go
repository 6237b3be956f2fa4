package peer

import (
	"math"
	"testing"
	"time"
)

func TestOnlyPacketsThatWereReallyLostCount(t *testing.T) {
	const start = math.MaxUint32 - 150 // the kernel's counts wrap
	c := packetCounter{total: new(packetCount), last: socketCounts{sent: start}}
	for i, step := range []struct {
		sent, resent, needless uint32
		wantLost               uint64
	}{
		{100, 2, 0, 0}, // too early to tell
		{200, 2, 1, 1}, // one had arrived after all
		{300, 5, 1, 1},
		{400, 5, 1, 4},
		{500, 5, 3, 4}, // news that comes late is set against later losses
		{600, 8, 3, 4},
		{700, 8, 3, 5},
	} {
		c.add(socketCounts{sent: start + step.sent, resent: step.resent, needless: step.needless})
		if sent, lost := c.total.sent.Load(), c.total.lost.Load(); sent != uint64(step.sent) || lost != step.wantLost {
			t.Errorf("step %d: %d sent and %d lost, want %d and %d", i, sent, lost, step.sent, step.wantLost)
		}
	}
}

func TestOnlyAFarConnectionThatLossHoldsBackLeavesCUBIC(t *testing.T) {
	const far, near = 50 * time.Millisecond, 2 * time.Millisecond
	for name, c := range map[string]struct {
		counts socketCounts
		want   bool
	}{
		"far, lossy and waiting":    {socketCounts{sent: 5000, resent: 5, roundTrip: far, waiting: true}, true},
		"near":                      {socketCounts{sent: 5000, resent: 500, roundTrip: near, waiting: true}, false},
		"its window is enough":      {socketCounts{sent: 5000, resent: 5, roundTrip: far}, false},
		"packets were only late":    {socketCounts{sent: 5000, resent: 5, needless: 6, roundTrip: far, waiting: true}, false},
		"few losses in a long life": {socketCounts{sent: 5e6, resent: 5, roundTrip: far, waiting: true}, false},
	} {
		if got := new(packetCounter).heldBackByLoss(c.counts); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
