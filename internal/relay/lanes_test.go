package relay

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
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

func submit(r *Relay, party share.Party, command *api.Command) {
	r.Submit(&service.Call{Command: command, Party: party, Done: func(service.Answer) {}})
	r.handle(nil)
	r.dispatch()
}

func TestOneClientCannotFillALink(t *testing.T) {
	r, l := linked(t)
	for range 8000 {
		submit(r, 10, &api.Command{Op: api.Op_OP_AUTHENTICATE})
	}
	submit(r, 11, &api.Command{Op: api.Op_OP_AUTHENTICATE})
	submit(r, 11, &api.Command{Op: api.Op_OP_RANGE})
	if want := slotsAVoter[passwordLane] + 1; len(r.calls) != want {
		t.Fatalf("%d calls are on the link; want a window of logins and the read, %d", len(r.calls), want)
	}
	for id := range uint64(2) {
		r.answered(l, &api.Answer{Id: id + 1, Failure: api.NewFailure(rpctypes.ErrGRPCAuthFailed)})
		r.dispatch()
	}
	if party := r.calls[r.lastID].Party; party != 11 {
		t.Errorf("the login from elsewhere did not get the second turn, which went to %d", party)
	}
}

func TestACallerIsAStrangerUntilAVoterAcceptsIt(t *testing.T) {
	r, l := linked(t)
	token := api.Token{User: 7}.String()
	read := &api.Command{Op: api.Op_OP_RANGE, Credential: []byte(token)}
	login, _ := proto.Marshal(&pb.AuthenticateResponse{Token: token})
	invalid := &api.Answer{Failure: api.NewFailure(rpctypes.ErrGRPCInvalidAuthToken)}
	for i, step := range []struct {
		command *api.Command
		answer  *api.Answer
		want    share.Party
	}{
		{read, invalid, share.Strangers},
		{read, &api.Answer{}, share.User(7)},
		{read, invalid, share.Strangers},
		{&api.Command{Op: api.Op_OP_AUTHENTICATE}, &api.Answer{Body: login}, share.User(7)},
	} {
		submit(r, service.PartyOf(r, step.command, 10), step.command)
		step.answer.Id = r.lastID
		r.answered(l, step.answer)
		if got := r.Party([]byte(token), 10); got != step.want {
			t.Errorf("after step %d the party is %x; want %x", i, got, step.want)
		}
	}
}

func TestWritesWithLargeResultsWaitBeforeTheyRun(t *testing.T) {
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
}
