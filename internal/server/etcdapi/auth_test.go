package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestOutdatedUsersDecideNoLogin(t *testing.T) {
	for name, c := range map[string]struct {
		serving bool
		answer  service.Answer
		want    error
	}{
		"a wrong password":               {true, service.Answer{Err: rpctypes.ErrGRPCAuthFailed}, rpctypes.ErrGRPCAuthFailed},
		"the same, without a quorum":     {true, service.Answer{Err: rpctypes.ErrGRPCAuthFailed, Outcome: service.Refused}, errTryElsewhere},
		"a new one, after a removal":     {false, service.Answer{Err: rpctypes.ErrGRPCAuthFailed, Outcome: service.Refused}, errTryElsewhere},
		"users turned on, after removal": {false, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled, Outcome: service.Refused}, errTryElsewhere},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.update(func(s *service.Status) { s.Serving = c.serving })
			f.answerAll(t, c.answer)
			if _, err := pb.NewAuthClient(f.dial(t)).Authenticate(t.Context(), &pb.AuthenticateRequest{}); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestADenialWithoutAQuorumSendsTheClientElsewhere(t *testing.T) {
	for _, denial := range []error{rpctypes.ErrGRPCAuthNotEnabled, rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken} {
		for outcome, want := range map[service.Outcome]error{service.Final: denial, service.Refused: errTryElsewhere} {
			f := start(t)
			f.answerAll(t, service.Answer{Err: denial, Outcome: outcome})
			auth := pb.NewAuthClient(f.dial(t))
			if _, err := auth.Authenticate(t.Context(), &pb.AuthenticateRequest{}); !errors.Is(err, want) {
				t.Errorf("a login got %v, want %v", err, want)
			}
			if _, err := auth.UserAdd(t.Context(), &pb.AuthUserAddRequest{}); !errors.Is(err, want) {
				t.Errorf("a new user got %v, want %v", err, want)
			}
		}
	}
}

func TestARemovedMemberGivesNoTokenOfItsOwn(t *testing.T) {
	f := start(t)
	f.update(func(s *service.Status) { s.Serving, s.Waiting = false, "removed" })
	f.answerAll(t, tokenAnswer("void"))
	resp, err := pb.NewAuthClient(f.dial(t)).Authenticate(t.Context(), &pb.AuthenticateRequest{})
	if status.Code(err) != codes.Unavailable || !strings.HasSuffix(err.Error(), "removed") {
		t.Errorf("got %v and %v, want the reason", resp, err)
	}
}

func TestEtcdsClientLogsInToHearWhyAReplicaDoesNotServe(t *testing.T) {
	var replicas []*fixture
	for range 3 {
		f := start(t)
		f.update(func(s *service.Status) { s.Serving = false })
		f.answerAll(t, tokenAnswer("known"))
		replicas = append(replicas, f)
		cli := stockClient(t, replicas...)
		for range 10 {
			if resp, err := cli.Authenticate(t.Context(), "u", "p"); err != nil || resp.Token != "known" {
				t.Fatalf("with %d endpoints, got %v and %v", len(replicas), resp, err)
			}
		}
	}
}

func TestAWatchWithAPasswordGetsPastARemovedMember(t *testing.T) {
	healthy, removed := start(t), start(t)
	removed.update(func(s *service.Status) { s.Serving = false })
	healthy.answerAll(t, tokenAnswer("healthy"))
	removed.answerAll(t, tokenAnswer("removed"))
	cli, err := clientv3.New(clientv3.Config{
		Endpoints: []string{healthy.address, removed.address}, Username: "u", Password: "p", Logger: zap.NewNop(),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	// The client deals its calls out in turn, but begins anywhere when a connection comes up. Hence several tries.
	for try := 0; try < 20 && err == nil; try++ {
		// Once the removed member has answered after the other, both are connected, and the other is next.
		for _, awaited := range []string{"healthy", "removed"} {
			for token := ""; token != awaited; {
				resp, err := cli.Authenticate(t.Context(), "u", "p")
				if err != nil {
					t.Fatal(err)
				}
				token = resp.Token
			}
		}
		err = watchPast(t, cli, healthy, removed)
	}
	if err != nil {
		t.Error(err)
	}
}

// watchPast begins a watch, and ends its streams at the removed member as a replica does, until one reaches the healthy member.
func watchPast(t *testing.T, cli *clientv3.Client, healthy, removed *fixture) error {
	const attempts = 8
	watcher := clientv3.NewWatcher(cli)
	defer watcher.Close()
	ctx, cancel := context.WithCancel(t.Context())
	returned := async(func() (any, error) { return watcher.Watch(ctx, "k"), nil })
	defer func() {
		cancel()
		<-returned
	}()
	for range attempts {
		select {
		case <-healthy.watches:
			return nil
		case w := <-removed.watches:
			w.sink.End(api.ErrNotServing)
		}
	}
	return fmt.Errorf("%d streams in a row went to the removed member", attempts)
}

func tokenAnswer(token string) service.Answer {
	return service.Answer{Body: encode(&pb.AuthenticateResponse{Token: token})}
}

func TestAWatchEndsForItsTokenOnlyIfAQuorumConfirmedTheLogin(t *testing.T) {
	f := start(t) // which knows a leader
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{f.address}, Token: "none", Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	cli.Username, cli.Password, cli.Token = "u", "p", ""
	ended := async(func() (any, error) {
		resp := <-cli.Watch(t.Context(), "k")
		return nil, resp.Err()
	})
	refusal := &pb.WatchResponse{
		Header: new(pb.ResponseHeader), WatchId: -1, Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCInvalidAuthToken.Error(),
	}
	for _, unconfirmed := range []bool{true, false} {
		login := tokenAnswer(api.Token{User: 7, Expires: math.MaxInt32}.String())
		login.Unconfirmed = unconfirmed
		select {
		case call := <-f.calls:
			call.Done(login)
		case err := <-ended:
			t.Fatalf("the watch ended for an unconfirmed token: %v", err)
		}
		w := <-f.watches
		<-w.requests
		w.sink.Send(encode(refusal), nil)
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "invalid auth token") {
		t.Errorf("with a confirmed token, the watch ended with %v", err)
	}
}

func TestAnEmptyTokenIsNotTakenForNone(t *testing.T) {
	for _, md := range []metadata.MD{{"token": {""}}, {"authorization": {"Bearer "}}} {
		if got := new(Server).credentialOf(metadata.NewIncomingContext(t.Context(), md)); len(got) == 0 {
			t.Errorf("%v leaves the call to its certificate", md)
		}
	}
}

func TestAWatchOutlastsALoginThatTimesOut(t *testing.T) {
	f := start(t)
	login := func(a service.Answer) {
		select {
		case c := <-f.calls:
			c.Done(a)
		case <-t.Context().Done():
		}
	}
	go func() {
		login(service.Answer{})
		login(service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Refused})
		login(service.Answer{})
	}()
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{f.address}, Username: "u", Password: "p", Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	ended := make(chan clientv3.WatchResponse, 1)
	go func() { ended <- <-cli.Watch(t.Context(), "k") }()
	select {
	case <-f.watches:
	case resp := <-ended:
		t.Errorf("the watch ended with %v", resp.Err())
	}
}
