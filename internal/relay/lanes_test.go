package relay

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// linked returns a relay whose loop the test runs, with one voter that has authentication on.
func linked(t *testing.T) (*Relay, *link) {
	r, err := New(Config{Endpoints: []string{"a:1"}})
	if err != nil {
		t.Fatal(err)
	}
	r.policy.Plan(0)
	l := attach(r, r.voters[0], &api.Notice{Serving: true, Leader: 1, AuthEnabled: true})
	r.reroute()
	return r, l
}

// attach completes the dial that the policy has planned for v.
func attach(r *Relay, v *voter, n *api.Notice) *link {
	v.link = &link{voter: v, notice: n, cancel: func() {}}
	r.reportNotice(v.link)
	return v.link
}

func submit(r *Relay, party share.Tenant, command *api.Command) {
	r.Submit(&service.Call{Command: command, Tenant: party, Done: func(service.Answer) {}})
	r.handle(nil)
	r.dispatch()
}

func TestOneClientCannotFillALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for kind, op := range map[laneKind]api.Op{passwordLane: api.Op_OP_AUTHENTICATE, ordinaryLane: api.Op_OP_TXN, renewalLane: api.Op_OP_LEASE_RENEW} {
			r, l := linked(t)
			for range 8000 {
				command := &api.Command{Op: op}
				if kind == renewalLane {
					command.Session = 1 // or else those that wait would go as a few sets
				}
				submit(r, 10, command)
			}
			greedy := len(r.calls)
			if window := int(slotsAVoter[kind]); greedy > window || greedy < window/2 {
				t.Fatalf("%v: %d calls are on the link, whose window is %d", op, greedy, window)
			}
			for range 3 {
				if submit(r, 11, &api.Command{Op: op}); len(r.calls) != greedy+1 || r.calls[r.lastID].Tenant != 11 {
					t.Fatalf("%v: another party's call waits for the first one's to be answered", op)
				}
				r.answered(l, &api.Answer{Id: r.lastID, Body: service.RenewalResponse(1, 0, []int64{0, 0})})
			}
			if submit(r, 10, &api.Command{Op: api.Op_OP_RANGE}); kind != ordinaryLane && len(r.calls) != greedy+1 {
				t.Errorf("%v: a read waits for calls of another kind", op)
			}
			for id := range uint64(greedy) {
				r.answered(l, &api.Answer{Id: id + 1})
			}
			if r.dispatch(); len(r.calls) < greedy {
				t.Errorf("%v: only %d calls followed the first %d", op, len(r.calls), greedy)
			}
		}
	})
}

func TestCopiesCountAgainstTheLinkThatHasThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := unlinked(t, []string{"a:1", "b:1"}, 0)
		first, second := attach(r, r.voters[0], fit), attach(r, r.voters[1], fit)
		r.reroute()
		for range 8000 {
			submit(r, 10, &api.Command{Op: api.Op_OP_RANGE})
		}
		r.fail(first, errSilent)
		sent, copies := len(r.calls), 0
		for _, c := range r.calls {
			copies += c.route.Copies()
		}
		if copies > int(slotsAVoter[ordinaryLane]) || copies == sent {
			t.Fatalf("%d of %d calls are on the one link that is left; the others should wait", copies, sent)
		}
		if submit(r, 11, &api.Command{Op: api.Op_OP_RANGE}); len(r.calls) != sent+1 || !r.calls[r.lastID].route.Awaits(second.voter.route) {
			t.Error("another party's call was not sent")
		}
		for len(r.calls) > 0 {
			unanswered := slices.DeleteFunc(slices.Collect(maps.Keys(r.calls)), func(id uint64) bool { return r.calls[id].route.Copies() == 0 })
			if len(unanswered) == 0 {
				t.Fatalf("%d calls were never sent again", len(r.calls))
			}
			for _, id := range unanswered {
				r.answered(second, &api.Answer{Id: id})
			}
			r.dispatch()
		}
	})
}

func TestATransactionOfManyReadsIsALargeRead(t *testing.T) {
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
	for reads, want := range map[int]laneKind{2: ordinaryLane, 40: largeReadLane} {
		body, _ := proto.Marshal(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{get}, reads)})
		if got := laneOf(&api.Command{Op: api.Op_OP_TXN, Body: body}); got != want {
			t.Errorf("%d reads go in lane %d, want %d", reads, got, want)
		}
	}
}

func TestACallerIsAStrangerUntilAVoterAcceptsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, l := linked(t)
		token := api.Token{User: 7}.String()
		read := &api.Command{Op: api.Op_OP_RANGE, Credential: []byte(token)}
		login, _ := proto.Marshal(&pb.AuthenticateResponse{Token: token})
		invalid := &api.Answer{Failure: api.NewFailure(rpctypes.ErrGRPCInvalidAuthToken)}
		for i, step := range []struct {
			command *api.Command
			answer  *api.Answer
			want    share.Tenant
		}{
			{read, invalid, share.Unauthenticated},
			{read, &api.Answer{}, share.User(7)},
			{read, invalid, share.Unauthenticated},
			{&api.Command{Op: api.Op_OP_AUTHENTICATE}, &api.Answer{Body: login}, share.User(7)},
		} {
			submit(r, service.TenantOf(r, step.command, 10), step.command)
			step.answer.Id = r.lastID
			r.answered(l, step.answer)
			if got := r.Tenant([]byte(token), 10); got != step.want {
				t.Errorf("after step %d the party is %x; want %x", i, got, step.want)
			}
		}
	})
}

func TestWritesWithLargeResultsWaitBeforeTheyRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := linked(t)
		swap, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), PrevKv: true})
		plain, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
		for range 300 {
			submit(r, 10, &api.Command{Op: api.Op_OP_PUT, Body: swap})
		}
		sent := len(r.calls)
		if submit(r, 10, &api.Command{Op: api.Op_OP_PUT, Body: plain}); sent > 32 || len(r.calls) != sent+1 {
			t.Errorf("%d of them were sent, and %d other writes", sent, len(r.calls)-sent)
		}
	})
}

func TestTheWindowForResultsOpensWhileTheyAreSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		swap, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), PrevKv: true})
		for resultBytes, opens := range map[int]bool{100: true, 1 << 20: false} {
			r, l := linked(t)
			result := make([]byte, resultBytes)
			answer := func() {
				for _, id := range slices.Collect(maps.Keys(r.calls)) {
					r.answered(l, &api.Answer{Id: id, Body: result})
				}
				r.dispatch()
			}
			burst := func(n int) {
				for range n {
					submit(r, 10, &api.Command{Op: api.Op_OP_PUT, Body: swap})
				}
			}
			burst(3000)
			for range 5 {
				answer()
			}
			if sent := len(r.calls); opens && sent < 500 || !opens && sent > 32 {
				t.Errorf("after results of %d bytes, %d writes are in flight", resultBytes, sent)
			}
			for len(r.calls) > 0 {
				answer()
			}
			for range 100 {
				r.tendLanes()
			}
			if burst(300); len(r.calls) > 32 {
				t.Errorf("after a quiet spell, %d writes are in flight", len(r.calls))
			}
		}
	})
}
