package node

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
)

// leasesWait is how long a report may wait for the state loop. The calls are reported without it.
const leasesWait = time.Second

// Activity implements service.ActivityReporter. Reports are made one at a time, which bounds their memory and their load.
func (n *node) Activity(ctx context.Context, credential []byte, request *api.ActivityRequest) (*api.Activity, error) {
	if n.reporting.Acquire(ctx, 1) != nil {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer n.reporting.Release(1)

	// Old users speak only for the calls of their own time.
	var rootAt time.Duration
	resolved := n.resolved(credential)
	if err := n.checkPermit(ctx, func() error { rootAt = n.replica.CurrentAt(); return n.replica.RequireRoot(resolved) }); err != nil {
		return nil, err
	}
	status, _ := n.Status()
	report := n.recorder.CallsUntil(rootAt, n.auth.Load(), n.now())
	n.observer.AddSlow(report, n.now()-rootAt)
	report.ClusterId, report.Member = status.ClusterID, status.Label(status.MemberID)
	report.Applied = status.Applied
	report.Stale = status.Behind || status.CutOff || status.Leader == 0
	for _, m := range status.Members {
		report.Members = append(report.Members, status.Label(m.ID))
	}
	ctx, cancel := context.WithTimeout(ctx, leasesWait)
	defer cancel()
	activity.AddLeases(ctx, report, localState{n, credential}, request.GetLock())
	return report, nil
}

// localState is an activity.State.
type localState struct {
	node       *node
	credential []byte
}

func (s localState) Look(ctx context.Context, look func(store.LeaseView)) error {
	n, result := s.node, make(chan error, 1)
	do := func(loop *state.Loop) {
		view, ok := loop.Leases()
		if !ok {
			result <- api.ErrNotServing
			return
		}
		look(view)
		result <- nil
	}
	if !n.status.Load().Serving || !n.clientQueue.offer(share.Holder{}, n.stateTask(do, 0), 0) {
		return api.ErrNotServing
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s localState) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	answer := make(chan service.Answer, 1)
	s.node.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_RANGE, Body: body, Credential: s.credential},
		Done:    func(a service.Answer) { answer <- a }, Timeout: leasesWait,
	})
	select {
	case a := <-answer:
		if a.Err != nil {
			return nil, a.Err
		}
		response := new(pb.RangeResponse)
		return response, proto.Unmarshal(a.Body, response)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
