package forward

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

func TestAForwardedRenewalCoversItsFirstCopyAndNoLaterRenewal(t *testing.T) {
	r := newRig(t)
	r.Submit(&service.Call{Command: service.RenewalOf(7)})
	r.setBehind(true)
	r.setBehind(false)
	r.Submit(&service.Call{Command: service.RenewalOf(7)})
	stampOf := func(c *service.Call) lease.Stamp { return lease.NewStamp(c.Command.Session, c.Command.Sequence, 0) }
	first, forwarded, later := stampOf(r.replica.calls[0]), stampOf(r.peers.calls[0]), stampOf(r.replica.calls[1])
	if !forwarded.Covers(first) || !first.Covers(forwarded) || forwarded.Covers(later) {
		t.Errorf("the copies have the stamps %v and %v, and the next renewal %v", first, forwarded, later)
	}
}
