package peer

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

func TestUplinkSeesWhatIsDeliveredAndWhatWaits(t *testing.T) {
	r := newReceiver(t)
	sender := runSender(t, map[uint64]string{2: r.address})
	await := func(what string, m *wire.Message, done func(uplink.Sample) bool) {
		for deadline := time.Now().Add(time.Minute); !done(sender.Uplink()); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the sample is %+v", what, sender.Uplink())
			}
			sender.Send(2, wire.Log, m)
			// Taking only one for each that is sent would never clear a backlog.
			for more := true; more; {
				select {
				case <-r.delivered:
				case <-time.After(time.Millisecond):
					more = false
				}
			}
		}
	}
	data := make([]byte, 64<<10)
	await("flowing", &wire.Message{Copy: &wire.Copy{Data: data}}, func(s uplink.Sample) bool {
		return s.Delivered > 1<<20 && s.Peers == 1 && s.Waiting == 0
	})
	await("stuck", &wire.Message{Piece: &wire.Piece{Chunk: data}}, func(s uplink.Sample) bool { return s.Waiting == 1 })
}
