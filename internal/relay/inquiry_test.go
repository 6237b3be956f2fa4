package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestARelayThatStopsAnswersAJoinThatAwaitsItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passJoin(t)
		stopped, stop := context.WithCancel(t.Context())
		stop()
		p.Run(offline(stopped))
		p.expect(service.Unknown, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	})
}

// A contender's first write gets no answer until its token has expired. Its first copy ran before the next, or runs after it.
func TestTheOutcomeOfAJoinIsLearnedAfterItsTokenHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := []byte("lock/1f")
		body, _ := proto.Marshal(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
		})
		for _, ran := range []bool{true, false} {
			st, p := store.New(), passWrite(t)
			defer st.Close()
			run := func(c *api.Command) (result store.Result) {
				c = proto.CloneOf(c)
				c.Credential = nil
				index, _ := st.Applied()
				st.Apply(index+1, 1, &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{c}}}}, func(_ *wire.Batch, _ int, r store.Result) { result = r })
				return result
			}
			p.reply(api.Outcome_OUTCOME_FINAL, nil)
			p.answers = nil
			token := api.Token{User: 7, Expires: p.now.Unix() + 5}
			join := &api.Command{Op: api.Op_OP_TXN, Body: body, Credential: []byte(token.String())}
			p.Submit(&service.Call{
				Command: join, Timeout: time.Minute, Lasting: true, Scope: api.ScopeOf(key),
				Done: func(a service.Answer) { p.answers = append(p.answers, a) },
			})
			p.handle(nil)
			p.dispatch()
			if p.call = p.calls[p.lastID]; ran {
				run(join)
			}
			p.now = p.now.Add(7 * time.Second)
			p.reply(api.Outcome_OUTCOME_UNKNOWN, rpctypes.ErrGRPCTimeout)
			p.wait(100 * time.Millisecond)
			if !service.MayOutlastToken(p.request.Command, api.ScopeOf(key)) {
				t.Fatal("a voter would refuse the next copy")
			}
			result := run(p.request.Command)
			p.answered(p.holder(), &api.Answer{Id: p.call.id, Body: result.Body, Outcome: api.Outcome_OUTCOME_FINAL, Failure: api.NewFailure(result.Err)})
			if run(join); (st.Bytes() > 0) != ran {
				t.Errorf("the first copy had run: %v, and the keys take %d bytes", ran, st.Bytes())
			}
			if !ran {
				p.expect(service.Final, rpctypes.ErrGRPCInvalidAuthToken)
				continue
			}
			var resp pb.TxnResponse
			if p.expect(service.Final, nil); proto.Unmarshal(p.answers[0].Body, &resp) != nil || !resp.Succeeded {
				t.Errorf("the client was told %v", &resp)
			}
		}
	})
}

// passJoin is passWrite for a write whose outcome must be learned, and which was on its way when both voters were lost.
func passJoin(t *testing.T) *passage {
	p := passWrite(t)
	p.call.Lasting, p.call.Timeout = true, time.Minute
	for _, v := range p.voters {
		p.fail(v.link, errSilent)
	}
	p.wait(30 * time.Second)
	if len(p.answers) > 0 {
		t.Fatalf("the client was told %v", p.answers)
	}
	return p
}

func TestTheOutcomeOfAJoinIsLearnedAfterEveryVoterWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passJoin(t)
		p.policy.Plan(p.clock())
		attach(p.Relay, p.voters[0], &api.Notice{Serving: true, Leader: 1})
		p.policy.Plan(p.clock())
		p.wait(100 * time.Millisecond)
		p.reply(api.Outcome_OUTCOME_FINAL, nil)
		if p.expect(service.Final, nil); p.lent.Latest() != 1 {
			t.Errorf("it had %d identities", p.lent.Latest())
		}
	})
}

func TestAJoinThatWaitsForAVoterEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passJoin(t)
		p.wait(30 * time.Second)
		p.expect(service.Unknown, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	})
}

func TestAJoinThatWaitsForAVoterIsNotCarriedIntoAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := passJoin(t)
		ended, cancel := context.WithCancel(t.Context())
		cancel() // so that nothing is dialled
		p.ctx, p.history = offline(ended), api.History{Cluster: 1, ID: 1}
		for _, v := range p.voters {
			_ = p.meetStranger(v, api.History{Cluster: 1, ID: 2})
		}
		p.expect(service.Unknown, rpctypes.ErrGRPCTimeoutDueToConnectionLost)
	})
}
