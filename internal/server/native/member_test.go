package native

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestOnlyAMemberKeepsAConnectionForForwarding(t *testing.T) {
	simulate(t, func(r rig) {
		const member, removed = 1, 2
		for _, id := range []uint64{member, removed} {
			near, far := net.Pipe()
			go r.server.ServeMember(id, far)
			go io.Copy(io.Discard, near)
			if time.Sleep(2 * noticePeriod); r.server.Clients() != 1 {
				t.Errorf("%d connections, after one from %d", r.server.Clients(), id)
			}
		}
	})
}
