package login

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// An oldDisk is a replica that has users, but has not caught up.
type oldDisk struct {
	status service.Status
	users  *auth.State
}

func (r *oldDisk) Pass(c *service.Call) {
	c.Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
}

func (r *oldDisk) Status() (*service.Status, <-chan struct{})       { return &r.status, nil }
func (r *oldDisk) RecentAuth() *auth.State                          { return r.users }
func (r *oldDisk) CurrentAuth(context.Context) (*auth.State, error) { return r.users, nil }

func TestAnOldDiskTakesALoginOnlyWhileThereIsNoLeader(t *testing.T) {
	hash, err := bcrypt.GenerateFromPassword([]byte("old"), bcrypt.MinCost)
	if err != nil {
		t.Fatal(err)
	}
	root := &authpb.User{Name: []byte(auth.Root), Password: hash, Roles: []string{auth.Root}}
	users := auth.Import(true, 1, []*authpb.User{root}, nil)
	logIn := func(leader uint64) service.Answer {
		desk := NewDesk(&oldDisk{service.Status{Leader: leader, Revision: 7}, users}, Config{})
		defer desk.Close()
		body, _ := proto.Marshal(&pb.AuthenticateRequest{Name: auth.Root, Password: "old"})
		answer := make(chan service.Answer, 1)
		desk.Submit(&service.Call{
			Command: &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: api.AllowStaleLogin(body)},
			Done:    func(a service.Answer) { answer <- a },
		})
		return <-answer
	}

	a := logIn(2)
	if !errors.Is(a.Err, api.ErrNotServing) || a.Outcome != service.Refused {
		t.Errorf("with a leader, the error is %v; want a refusal", a.Err)
	}
	var resp pb.AuthenticateResponse
	a = logIn(0)
	err = errors.Join(a.Err, proto.Unmarshal(a.Body, &resp))
	if err != nil || resp.Token == "" || resp.Header.GetRevision() != 0 {
		t.Errorf("without a leader: %v, %v; want a token, and no revision", &resp, err)
	}
}

func TestATokenIsUnconfirmedIfNoQuorumAnswersThoughALeaderIsKnown(t *testing.T) {
	hash, err := bcrypt.GenerateFromPassword([]byte("old"), bcrypt.MinCost)
	if err != nil {
		t.Fatal(err)
	}
	users := auth.Import(true, 1, []*authpb.User{{Name: []byte(auth.Root), Password: hash, Roles: []string{auth.Root}}}, nil)
	desk := NewDesk(&oldDisk{service.Status{Serving: true, Leader: 2}, users}, Config{})
	defer desk.Close()
	body, _ := proto.Marshal(&pb.AuthenticateRequest{Name: auth.Root, Password: "old"})
	body = api.AllowStaleLogin(body)
	answer := make(chan service.Answer, 1)
	desk.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: body}, Done: func(a service.Answer) { answer <- a }})
	if a := <-answer; a.Err != nil || !a.Unconfirmed {
		t.Errorf("got %+v", a)
	}
}

// logInWithoutAQuorum has a user with some roles show the password that a cut-off replica still has for it.
func logInWithoutAQuorum(t *testing.T, allowStale bool, roles ...string) service.Answer {
	hash, err := bcrypt.GenerateFromPassword([]byte("old"), bcrypt.MinCost)
	if err != nil {
		t.Fatal(err)
	}
	users := auth.Import(true, 1, []*authpb.User{
		{Name: []byte(auth.Root), Password: hash, Roles: []string{auth.Root}}, {Name: []byte("ann"), Password: hash, Roles: roles},
	}, nil)
	desk := NewDesk(&oldDisk{service.Status{Serving: true, Leader: 2}, users}, Config{})
	defer desk.Close()
	body, _ := proto.Marshal(&pb.AuthenticateRequest{Name: "ann", Password: "old"})
	if allowStale {
		body = api.AllowStaleLogin(body)
	}
	answer := make(chan service.Answer, 1)
	desk.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: body}, Done: func(a service.Answer) { answer <- a }})
	return <-answer
}

// B2335.
func TestWithoutAQuorumAnOrdinaryUserGetsNoToken(t *testing.T) {
	for _, allowStale := range []bool{false, true} {
		if a := logInWithoutAQuorum(t, allowStale); !errors.Is(a.Err, api.ErrNotServing) || a.Outcome != service.Refused {
			t.Errorf("with allowStale %t it got %+v, want a refusal", allowStale, a)
		}
	}
}

// B2480.
func TestWithoutAQuorumRootsOldPasswordGetsNoToken(t *testing.T) {
	if a := logInWithoutAQuorum(t, false, auth.Root); !errors.Is(a.Err, api.ErrNotServing) || a.Outcome != service.Refused {
		t.Errorf("got %+v, want a refusal", a)
	}
}

func TestWithoutAQuorumOnlyAnExpiryIsFinal(t *testing.T) {
	users := auth.Import(true, 1, []*authpb.User{{Name: []byte(auth.Root), Roles: []string{auth.Root}}}, nil)
	desk := NewDesk(&oldDisk{service.Status{Serving: true}, users}, Config{})
	defer desk.Close()
	for expires, want := range map[int64]service.Outcome{1: service.Final, math.MaxInt32: service.Refused} {
		credential := new(service.Caller).Credential(nil, []byte(api.Token{User: 7, Expires: expires}.String()))
		answer := make(chan service.Answer, 1)
		desk.Submit(&service.Call{
			Command: &api.Command{Op: api.Op_OP_AUTHORIZE, Credential: credential}, Done: func(a service.Answer) { answer <- a },
		})
		if a := <-answer; !service.IsDenial(a.Err) || a.Outcome != want {
			t.Errorf("a token that expires at %d got %+v, want the outcome %v", expires, a, want)
		}
	}
}

// A slowQuorum is a replica whose reads take slowRead.
type slowQuorum struct{ oldDisk }

const slowRead = 3 * catchUpWait

func (*slowQuorum) Pass(c *service.Call) {
	var a service.Answer
	if c.Timeout < slowRead {
		a.Err = rpctypes.ErrGRPCTimeout
	}
	time.AfterFunc(min(c.Timeout, slowRead), func() { c.Done(a) })
}

func TestALoginWaitsForASlowQuorumUnlessItsReplicaIsCutOff(t *testing.T) {
	for cutOff, want := range map[bool]service.Outcome{false: service.Final, true: service.Refused} {
		synctest.Test(t, func(t *testing.T) {
			known := service.Status{Serving: true, Leader: 2, CutOff: cutOff}
			desk := NewDesk(&slowQuorum{oldDisk{known, auth.Import(false, 1, nil, nil)}}, Config{})
			defer desk.Close()
			answer := make(chan service.Answer, 1)
			desk.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_AUTHENTICATE}, Done: func(a service.Answer) { answer <- a }})
			if a := <-answer; !errors.Is(a.Err, rpctypes.ErrGRPCAuthNotEnabled) || a.Outcome != want {
				t.Errorf("got %+v, want the outcome %v", a, want)
			}
		})
	}
}
