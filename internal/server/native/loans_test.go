package native

import (
	"testing"
	"testing/synctest"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestARecallClosesOnlyTheClientsBeyondTheLimit(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(10 << 20)
		leaveUnread := func(bytes int) peer {
			p := r.connect()
			p.request(1)
			r.calls[len(r.calls)-1].Done(service.Answer{Body: make([]byte, bytes)})
			return p
		}
		modest := leaveUnread(4 << 20)
		leaveUnread(50 << 20)
		r.server.RecallLoans()
		r.server.RecallLoans()
		synctest.Wait()
		if unsent := r.server.unsentBytes.Load(); unsent > r.server.unsentRoom.Capacity() {
			r.Errorf("%d bytes are still held", unsent)
		}
		if a := modest.answer(); len(a.Body) != 4<<20 {
			r.Errorf("the other client got %v", a.Failure)
		}
	})
}
