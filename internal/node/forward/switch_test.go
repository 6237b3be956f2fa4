package forward

import (
	"context"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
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

func TestAWriteThatALaggingReplicaHasTakenIsHedgedUnderOneIdentity(t *testing.T) {
	ran := service.Answer{}
	refused := service.Answer{Err: api.ErrNotServing, Outcome: service.Refused}
	failed := service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken} // which the store does not keep
	forgotten := service.Answer{Err: api.ErrForgotten, NotRun: true}
	unknown := service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	for _, c := range []struct{ first, second, want service.Answer }{
		{ran, ran, ran}, {ran, forgotten, ran}, {refused, ran, ran}, {forgotten, ran, ran}, {failed, ran, ran},
		{failed, failed, failed}, {unknown, refused, unknown}, {unknown, forgotten, unknown},
	} {
		for winner := range 2 {
			r := newRig(t)
			var got []service.Answer
			r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) { got = append(got, a) }})
			r.DivertWrites(true)
			r.setBehind(false)
			r.setBehind(true)
			copies := slices.Concat(r.replica.calls, r.peers.calls)
			if len(copies) != 2 || copies[0].Command.Session == 0 || !proto.Equal(copies[0].Command, copies[1].Command) {
				t.Fatalf("the write has the copies %v", copies)
			}
			copies[winner].Done(c.first)
			if (len(got) > 0) != (c.first.Err == nil) {
				t.Errorf("%+v: after the first answer, got %v", c, got)
			}
			copies[1-winner].Done(c.second)
			r.setBehind(true)
			if len(got) != 1 || got[0].Err != c.want.Err || got[0].Outcome != c.want.Outcome || len(r.replica.calls)+len(r.peers.calls) != 2 {
				t.Errorf("%+v: got %v, from %d and %d copies", c, got, len(r.replica.calls), len(r.peers.calls))
			}
		}
	}
}

func TestAWriteWhoseLentSessionIsForgottenIsSubmittedWithoutIt(t *testing.T) {
	r := newRig(t)
	put := func() { r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}}) }
	put()
	r.replica.calls[0].Done(service.Answer{Err: api.ErrForgotten, NotRun: true})
	r.setBehind(false)
	put()
	if calls := r.replica.calls; len(calls) != 3 || calls[1].Command.Session != 0 || calls[2].Command.LowestUnanswered != 2 {
		t.Errorf("the replica got %v", calls)
	}
}

func TestEachUsersWritesAreHedgedInASessionOfItsOwn(t *testing.T) {
	r := newRig(t)
	r.replica.status.AuthEnabled = true
	for _, party := range []share.Tenant{share.User(1), share.User(2), share.User(1), share.Unauthenticated} {
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT, Credential: []byte{byte(party)}}, Tenant: party})
	}
	r.DivertWrites(true)
	r.setBehind(false)
	var sessions []uint64
	for i, hedge := range r.peers.calls {
		if first := r.replica.calls[i].Command; !proto.Equal(hedge.Command, first) {
			t.Errorf("%v was hedged by %v", first, hedge.Command)
		}
		sessions = append(sessions, hedge.Command.Session)
	}
	if len(sessions) != 3 || sessions[0] != sessions[2] || sessions[0] == sessions[1] {
		t.Errorf("the hedges have the sessions %v", sessions)
	}
	if strangers := r.replica.calls[3].Command; strangers.Session != 0 {
		t.Errorf("a stranger's write became %v", strangers)
	}
}
