package node

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

func TestAFullInboxStillTakesRenewalsUpToTheirOwnLimit(t *testing.T) {
	plan, err := budget.Share(budget.Wishes{Total: 8 << 30})
	if err != nil {
		t.Fatal(err)
	}
	n := &node{cfg: Config{Budget: plan}, clientQueue: newClientQueue(plan.InboxBytes, plan.Limits.RenewalBytes/2)}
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

func TestNothingWaitsForALoopThatHasNotStarted(t *testing.T) {
	n := &node{clientQueue: newClientQueue(1<<20, 1<<20), inbox: queue.New[event](1 << 20)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := n.CurrentAuth(ctx); !errors.Is(err, api.ErrNotServing) {
		t.Errorf("asking for the users: %v", err)
	}
	if err := n.AcceptRisk(ctx, nil, nil, 0); !errors.Is(err, api.ErrNotServing) {
		t.Errorf("accepting the risk: %v", err)
	}
}
