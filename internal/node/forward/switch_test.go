package forward

import (
	"context"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAMovedWatchOutlivesACompactionThatTookNothingOfIts(t *testing.T) {
	r := newRig(t)
	r.put("quiet")
	r.watch("quiet")
	r.replica.step(allTasks)
	r.put("other")
	r.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: r.put("other")})
	r.peers.step(allTasks)
	r.setBehind(true)
	after := r.put("quiet")
	r.peers.step(allTasks)
	if len(r.responses) != 2 || len(r.responses[1].Events) != 1 || r.responses[1].Events[0].Kv.ModRevision != after {
		t.Errorf("got %v, want its creation and an event at %d", r.responses, after)
	}
}

// An unpublished replica refuses calls, and shows that it is behind only once it is asked for a fresh status.
type unpublished struct{ *side }

func (unpublished) Submit(c *service.Call) {
	c.Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
}

func (u unpublished) FreshStatus(context.Context) *service.Status {
	u.status.Serving, u.status.Behind = false, true
	return &u.status
}

type answering struct{ *side }

func (answering) Submit(c *service.Call) { c.Done(service.Answer{}) }

func TestACallIsForwardedThoughItIsRefusedBeforeTheReasonIsPublished(t *testing.T) {
	r := newRig(t)
	r.cfg.Replica = unpublished{r.replica}
	r.cfg.NewRelay = func([]string) (Relay, error) { return answering{r.peers}, nil }
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) {
		if a.Err != nil {
			t.Error(a.Err)
		}
		stop()
	}})
	r.Run(ctx)
}

func TestALaggingReplicaTakesNoWriteThatThePeersWill(t *testing.T) {
	r := newRig(t)
	r.DivertWrites(true)
	r.setBehind(false)
	var answers []service.Answer
	for _, op := range []api.Op{api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE} {
		r.Submit(&service.Call{Command: &api.Command{Op: op}, Done: func(a service.Answer) { answers = append(answers, a) }})
	}
	if len(r.replica.calls) != 1 || len(r.peers.calls) != 2 {
		t.Fatalf("of a read and two writes, the replica got %d and its peers %d", len(r.replica.calls), len(r.peers.calls))
	}
	r.peers.calls[0].Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	r.peers.calls[1].Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Unknown})
	r.DivertWrites(false)
	r.setBehind(false)
	r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_LEASE_GRANT}})
	var ops []api.Op
	for _, c := range r.replica.calls {
		ops = append(ops, c.Command.Op)
	}
	if want := []api.Op{api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_LEASE_GRANT}; !slices.Equal(ops, want) {
		t.Errorf("the replica got %v, want %v", ops, want)
	}
	if len(answers) != 1 || answers[0].Outcome != service.Unknown {
		t.Errorf("got %v, and want only the write that may have run answered", answers)
	}
}
