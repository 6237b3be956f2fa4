package peer

import (
	"math"
	"testing"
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
		c.add(socketCounts{start + step.sent, step.resent, step.needless})
		if sent, lost := c.total.sent.Load(), c.total.lost.Load(); sent != uint64(step.sent) || lost != step.wantLost {
			t.Errorf("step %d: %d sent and %d lost, want %d and %d", i, sent, lost, step.sent, step.wantLost)
		}
	}
}
