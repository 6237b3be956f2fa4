package replica_test

import (
	"encoding/base64"
	"math"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A visit is a serializable read at r3, and a stream there that creates a watch and cancels it.
type visit struct {
	read    *service.Answer
	replies []string
}

func (v *visit) End(err error) { v.replies = append(v.replies, err.Error()) }

func (v *visit) Send(head, _ []byte) bool {
	var resp pb.WatchResponse
	switch must(proto.Unmarshal(head, &resp)); {
	case resp.CancelReason != "":
		v.replies = append(v.replies, resp.CancelReason)
	case resp.Created:
		v.replies = append(v.replies, "created")
	case resp.Canceled:
		v.replies = append(v.replies, "canceled")
	}
	return true
}

func (s *script) visitAs(user string) *visit { return s.visitWith(api.Vouch(user)) }

func (s *script) visitWith(credential []byte) *visit {
	v, n := new(visit), s.node("r3")
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("k"), Serializable: true})
	command := &api.Command{Op: api.Op_OP_RANGE, Body: body, Credential: credential}
	n.replica.Submit(&service.Call{Command: command, Done: func(a service.Answer) { v.read = &a }}, store.StaleRead, n.now)
	stream := n.replica.StateLoop().OpenWatch(v).As(credential)
	stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}})
	stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: new(pb.WatchCancelRequest)}})
	s.settle()
	return v
}

func (v *visit) require(t *testing.T, err error, outcome service.Outcome, replies ...string) {
	t.Helper()
	if v.read == nil || v.read.Err != err || v.read.Outcome != outcome {
		t.Errorf("the read got %+v, want %v with the outcome %v", v.read, err, outcome)
	}
	if !slices.Equal(v.replies, replies) {
		t.Errorf("the stream got %q, want %q", v.replies, replies)
	}
}

func withAGrantThatR3Missed(t *testing.T) *script {
	s := withUsers(t)
	s.play(t, "isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "guest", Role: "root"})
	return s
}

func TestAReplicaThatLagsCatchesUpBeforeItDenies(t *testing.T) {
	s := withAGrantThatR3Missed(t)
	granted, unknown := s.visitAs("guest"), s.visitAs("nobody")
	s.play(t, "heal \n run 1s")
	granted.require(t, nil, service.Final, "created", "canceled")
	unknown.require(t, rpctypes.ErrGRPCPermissionDenied, service.Final, rpctypes.ErrGRPCPermissionDenied.Error())
}

func TestAReplicaThatIsCutOffDeniesNothingForGood(t *testing.T) {
	s := withAGrantThatR3Missed(t)
	s.play(t, "run 2s")
	granted, known := s.visitAs("guest"), s.visitAs("root")
	s.play(t, "run 1s")
	granted.require(t, rpctypes.ErrGRPCPermissionDenied, service.Refused, api.ErrNotServing.Error())
	known.require(t, nil, service.Final, "created", "canceled")
}

func TestAReplicaThatMissedAPasswordsResetTakesTheNewToken(t *testing.T) {
	s := withUsers(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	must(err)
	hashed := base64.StdEncoding.EncodeToString(hash)
	s.asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "app", HashedPassword: hashed})
	s.asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "app", Role: "root"})
	s.play(t, "run 1s \n isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_CHANGE_PASSWORD, &pb.AuthUserChangePasswordRequest{Name: "app", HashedPassword: hashed})
	users := s.node("r1").replica.Auth()
	token := []byte(users.Token(users.User("app"), math.MaxInt32).String())
	if _, err := s.node("r3").replica.Auth().Identify(token); err == nil {
		t.Fatal("r3 knows the new token already")
	}
	v := s.visitWith(token)
	s.play(t, "heal \n run 1s")
	v.require(t, nil, service.Final, "created", "canceled")
}

func TestAReplicaThatIsCutOffSaysThatATokenHasExpired(t *testing.T) {
	s := withAGrantThatR3Missed(t)
	s.play(t, "run 2s")
	users := s.node("r3").replica.Auth()
	expired := []byte(users.Token(users.User("root"), 1).String())
	v := s.visitWith(new(service.Caller).Credential(nil, expired))
	s.play(t, "run 1s")
	v.require(t, rpctypes.ErrGRPCInvalidAuthToken, service.Final, api.ErrNotServing.Error())
}
