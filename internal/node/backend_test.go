package node

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/budget"
	"github.com/quarrystone/steadyhand/internal/service"
)

func TestAFullInboxStillTakesRenewalsUpToTheirOwnLimit(t *testing.T) {
	plan, err := budget.Share(budget.Wishes{Total: 8 << 30})
	if err != nil {
		t.Fatal(err)
	}
	n := &node{cfg: Config{Budget: plan}, backlog: newBacklog(plan.InboxBytes, plan.Limits.RenewalBytes/2)}
	n.status.Store(&publishedStatus{Status: &service.Status{Serving: true}})
	// fill returns how many such calls are taken before one is refused. No loop is running.
	fill := func(op api.Op, request proto.Message) (taken int) {
		body, _ := proto.Marshal(request)
		refused := false
		for ; !refused; taken++ {
			n.Pass(&service.Call{Command: &api.Command{Op: op, Body: body}, Done: func(service.Answer) { refused = true }})
		}
		return taken - 1
	}
	fill(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1<<20)})
	if taken := fill(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: 1 << 62}); taken < 40_000 {
		t.Errorf("only %d renewals were taken", taken)
	}
}
