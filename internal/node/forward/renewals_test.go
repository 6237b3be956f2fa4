package forward

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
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

func TestRenewalsDoNotWaitForALaggingReplicaNorReadsForAStarvedOne(t *testing.T) {
	serializable, _ := proto.Marshal(&pb.RangeRequest{Serializable: true})
	for starved, wantDiverted := range map[bool]int{false: 2, true: 4} {
		r, answers := newRig(t), 0
		submitEach := func() {
			for _, c := range []*api.Command{service.RenewalOf(7), {Op: api.Op_OP_RANGE}, {Op: api.Op_OP_RANGE, Body: serializable}} {
				r.Submit(&service.Call{Command: c, Done: func(service.Answer) { answers++ }})
			}
		}
		submitEach()
		r.DivertReads(starved)
		r.DivertWrites(true)
		r.setBehind(false)
		r.setBehind(false)
		if submitEach(); len(r.peers.calls) != wantDiverted {
			t.Errorf("starved %v: the peers got %d calls, want %d", starved, len(r.peers.calls), wantDiverted)
		}
		r.setBehind(true)
		for _, c := range slices.Concat(r.replica.calls, r.peers.calls) {
			c.Done(service.Answer{})
		}
		if answers != 6 {
			t.Errorf("starved %v: six calls had %d answers", starved, answers)
		}
	}
}
