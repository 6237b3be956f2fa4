package watch

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func (r *rig) asRoot(t *testing.T, op api.Op, request proto.Message) {
	body, _ := proto.Marshal(request)
	r.index++
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: op, Body: body, Credential: api.Vouch("root")}}}}}
	r.store.Apply(r.index, 1, entry, func(_ *wire.Batch, _ int, result store.Result) {
		if result.Err != nil {
			t.Fatalf("%v: %v", op, result.Err)
		}
	})
}

func TestEachWatcherOfASharedStreamIsJudgedByItsOwnCredential(t *testing.T) {
	r := newRig(t, 1<<20)
	for _, name := range []string{"root", "ann", "bob"} {
		r.asRoot(t, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}})
		r.asRoot(t, api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: name})
		r.asRoot(t, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: name})
	}
	r.asRoot(t, api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{Name: "ann", Perm: &authpb.Permission{Key: []byte("k")}})
	r.asRoot(t, api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})

	c := r.client()
	c.As(api.Vouch("root"))
	c.watch(&pb.WatchCreateRequest{Key: []byte("k")})
	guard := &pb.WatchCreateRequest{Key: []byte("k"), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE}}
	for _, name := range []string{"ann", "bob", ""} {
		c.RequestAs(api.Vouch(name), &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: guard}})
	}
	c.expect(t, &pb.WatchResponse{Created: true}, &pb.WatchResponse{WatchId: 1, Created: true},
		&pb.WatchResponse{WatchId: -1, Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCPermissionDenied.Error()},
		&pb.WatchResponse{WatchId: -1, Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCUserEmpty.Error()})

	r.asRoot(t, api.Op_OP_AUTH_USER_REVOKE_ROLE, &pb.AuthUserRevokeRoleRequest{Name: "ann", Role: "ann"})
	r.asRoot(t, api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")})
	r.settle()
	c.expect(t)
	if c.ended != api.ErrWatchRevoked {
		t.Errorf("the stream ended with %v", c.ended)
	}
}
