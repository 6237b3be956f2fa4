package differential

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/conformance/internal/encodings"
	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// An authSide is one server, and the last token that it gave each user.
type authSide struct {
	conn   *grpc.ClientConn
	tokens map[string]string
}

func newAuthSide(t *testing.T, endpoints []string) *authSide {
	conn, err := grpc.NewClient("passthrough:///"+endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		encodings.Strict())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &authSide{conn, map[string]string{"forger": "nonsense"}}
}

type authCall struct {
	method    string
	req, resp proto.Message
}

// do returns the answer as text, without what may differ.
func (s *authSide) do(ctx context.Context, user string, c authCall) string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if token := s.tokens[user]; token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "token", token)
	}
	stream, err := s.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/etcdserverpb."+c.method)
	if err != nil {
		return err.Error()
	}
	resp := proto.Clone(c.resp)
	if _ = stream.SendMsg(c.req); c.method != "Watch/Watch" { // RecvMsg has any error.
		_ = stream.CloseSend()
	}
	if err := stream.RecvMsg(resp); err != nil {
		return refusalText(err)
	}
	switch r := resp.(type) {
	case *pb.AuthenticateResponse:
		s.tokens[c.req.(*pb.AuthenticateRequest).Name], r.Token = r.Token, ""
	case *pb.LeaseTimeToLiveResponse:
		r.TTL = min(r.TTL, 1)
		return fmt.Sprint(r.TTL, len(r.Keys))
	case *pb.AuthRoleGetResponse: // etcd may list one twice, and in any order within a key
		var listed []string
		for _, p := range r.Perm {
			listed = append(listed, fmt.Sprintf("%q %q %v", p.Key, p.RangeEnd, p.PermType))
		}
		return fmt.Sprint("ok ", slices.Compact(slices.Sorted(slices.Values(listed))))
	case *pb.LeaseLeasesResponse:
		return fmt.Sprint(len(r.Leases))
	case *pb.StatusResponse, *pb.MemberListResponse, *pb.HashKVResponse, *pb.TxnResponse:
		return "ok"
	}
	resp.ProtoReflect().Clear(resp.ProtoReflect().Descriptor().Fields().ByName("header"))
	return "ok " + prototext.MarshalOptions{}.Format(resp)
}

func refusalText(err error) string {
	return fmt.Sprint(status.Code(err), ": ", status.Convert(err).Message())
}

var authUsers = []string{"root", "ann", "ben"}

type authDice struct{ *rand.Rand }

func (d authDice) of(choices ...string) string { return choices[d.IntN(len(choices))] }
func (d authDice) key() []byte                 { return []byte(d.of("a", "b", "c", "d")) }

// span is never empty, since then etcd's answer depends on the shape of its interval tree.
func (d authDice) span() (key, end []byte) {
	if key, end = d.key(), []byte(d.of("", "", "b", "c", "d", "e", "\x00")); len(end) > 0 && end[0] != 0 && end[0] <= key[0] {
		end = nil
	}
	return key, end
}

func (d authDice) administration() authCall {
	user, role := d.of("root", "ann", "ann", "ben", "ben", ""), d.of("root", "x", "x", "x", "y", "y", "")
	key, end := d.span()
	permission := &authpb.Permission{PermType: authpb.Permission_Type(d.IntN(3)), Key: key, RangeEnd: end}
	grant := authCall{"Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: permission}, new(pb.AuthRoleGrantPermissionResponse)}
	give := authCall{"Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: user, Role: role}, new(pb.AuthUserGrantRoleResponse)}
	add := authCall{"Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: role}, new(pb.AuthRoleAddResponse)}
	enable := authCall{"Auth/AuthEnable", new(pb.AuthEnableRequest), new(pb.AuthEnableResponse)}
	join := authCall{"Auth/UserAdd", &pb.AuthUserAddRequest{Name: user, Password: "1",
		Options: &authpb.UserAddOptions{NoPassword: user != "root" && d.IntN(6) == 0}}, new(pb.AuthUserAddResponse)}
	calls := slices.Concat(slices.Repeat([]authCall{grant, give, add, enable, join}, 4), []authCall{
		{"Auth/AuthDisable", new(pb.AuthDisableRequest), new(pb.AuthDisableResponse)},
		{"Auth/AuthStatus", new(pb.AuthStatusRequest), new(pb.AuthStatusResponse)},
		{"Auth/UserGet", &pb.AuthUserGetRequest{Name: d.of(authUsers...)}, new(pb.AuthUserGetResponse)},
		{"Auth/UserList", new(pb.AuthUserListRequest), new(pb.AuthUserListResponse)},
		{"Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: user}, new(pb.AuthUserDeleteResponse)},
		{"Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: user, Password: d.of("1", "2")}, new(pb.AuthUserChangePasswordResponse)},
		{"Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: user, Role: role}, new(pb.AuthUserRevokeRoleResponse)},
		{"Auth/RoleGet", &pb.AuthRoleGetRequest{Role: role}, new(pb.AuthRoleGetResponse)},
		{"Auth/RoleList", new(pb.AuthRoleListRequest), new(pb.AuthRoleListResponse)},
		{"Auth/RoleDelete", &pb.AuthRoleDeleteRequest{Role: role}, new(pb.AuthRoleDeleteResponse)},
		{"Auth/RoleRevokePermission", &pb.AuthRoleRevokePermissionRequest{Role: role, Key: key, RangeEnd: end}, new(pb.AuthRoleRevokePermissionResponse)},
		{"Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: role}, new(pb.AuthRoleGrantPermissionResponse)},
		{"Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: role, Perm: &authpb.Permission{Key: []byte("b"), RangeEnd: []byte("a")}},
			new(pb.AuthRoleGrantPermissionResponse)},
	})
	c := calls[d.IntN(len(calls))]
	// etcd lets a second grant for one range stand beside the first when another has the same key.
	if c.req == grant.req {
		permission.PermType = authpb.Permission_Type((int(key[0]) + len(end)) % 3)
	}
	return c
}

func (d authDice) use() authCall {
	key, end := d.span()
	lease := int64(1 + d.IntN(2))
	put := &pb.PutRequest{Key: d.key(), PrevKv: d.IntN(3) == 0, Lease: lease * int64(d.IntN(2))}
	get := &pb.RangeRequest{Key: key, RangeEnd: end, Serializable: d.IntN(2) == 0}
	nested := &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	calls := []authCall{
		{"KV/Put", put, new(pb.PutResponse)},
		{"KV/Range", get, new(pb.RangeResponse)},
		{"KV/DeleteRange", &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: d.IntN(2) == 0}, new(pb.DeleteRangeResponse)},
		{"KV/Txn", &pb.TxnRequest{Compare: []*pb.Compare{{Key: d.key()}}, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}}, new(pb.TxnResponse)},
		{"KV/Txn", &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}}}, new(pb.TxnResponse)},
		{"KV/Compact", &pb.CompactionRequest{Revision: 1 << 40}, new(pb.CompactionResponse)},
		{"Watch/Watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end}}}, new(pb.WatchResponse)},
		{"Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: lease, TTL: 1000}, new(pb.LeaseGrantResponse)},
		{"Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: lease}, new(pb.LeaseRevokeResponse)},
		{"Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: lease}, new(pb.LeaseKeepAliveResponse)},
		{"Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: lease, Keys: d.IntN(2) == 0}, new(pb.LeaseTimeToLiveResponse)},
		{"Lease/LeaseLeases", new(pb.LeaseLeasesRequest), new(pb.LeaseLeasesResponse)},
		{"Cluster/MemberList", new(pb.MemberListRequest), new(pb.MemberListResponse)},
		{"Maintenance/Status", new(pb.StatusRequest), new(pb.StatusResponse)},
		{"Maintenance/Alarm", new(pb.AlarmRequest), new(pb.AlarmResponse)},
		{"Maintenance/HashKV", new(pb.HashKVRequest), new(pb.HashKVResponse)},
	}
	return calls[d.IntN(len(calls))]
}

// reset is run now and then, so that for most of the time authentication is on and users are logged in.
var reset = func() (calls []authCall) {
	logIn := func(user, password string) authCall {
		return authCall{"Auth/Authenticate", &pb.AuthenticateRequest{Name: user, Password: password}, new(pb.AuthenticateResponse)}
	}
	calls = append(calls, logIn("root", "1"), logIn("root", "2"))
	for _, user := range authUsers {
		calls = append(calls, authCall{"Auth/UserAdd", &pb.AuthUserAddRequest{Name: user, Password: "1"}, new(pb.AuthUserAddResponse)})
	}
	return append(calls,
		authCall{"Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, new(pb.AuthUserGrantRoleResponse)},
		authCall{"Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: "ann", Role: "root"}, new(pb.AuthUserRevokeRoleResponse)},
		authCall{"Auth/AuthEnable", new(pb.AuthEnableRequest), new(pb.AuthEnableResponse)},
		logIn("root", "1"), logIn("ann", "1"), logIn("ann", "2"), logIn("ben", "1"))
}()

// Users, roles and permissions change at random, while every kind of caller tries every call.
func TestAuth(t *testing.T) {
	t.Parallel()
	etcd, steady := newAuthSide(t, target.Etcd(t, target.Options{CheapPasswords: true})), newAuthSide(t, target.Steadyhand(t, target.Options{CheapPasswords: true}))
	d, outcomes := authDice{rand.New(rand.NewPCG(1, 1))}, map[string]int{}
	for step := range 2000 {
		user, c := d.of("ann", "ann", "ann", "ben", "ben", "ben", "root", "nobody", "forger"), d.use()
		switch roll := d.IntN(10); {
		case step >= 100 && step%100 < len(reset):
			user, c = "root", reset[step%100]
		case roll < 1:
			user, c = "nobody", authCall{"Auth/Authenticate", &pb.AuthenticateRequest{Name: d.of(authUsers...), Password: d.of("1", "1", "2")}, new(pb.AuthenticateResponse)}
		case roll < 3:
			user, c = "root", d.administration()
		case roll < 4:
			c = d.administration()
		}
		want, got := etcd.do(t.Context(), user, c), steady.do(t.Context(), user, c)
		if strings.HasSuffix(want, "password was given for no password user") { // That tells a stranger that the user exists.
			want = refusalText(rpctypes.ErrGRPCAuthFailed)
		}
		if got != want {
			t.Fatalf("step %d, %s calls %s %v:\n      etcd: %s\nSteadyhand: %s", step, user, c.method, c.req, want, got)
		}
		outcomes[fmt.Sprintf("%.10s", want)]++
	}
	if outcomes["Permission"] < 100 || outcomes["Unauthenti"] < 100 {
		t.Errorf("authentication was hardly ever on: %v", outcomes)
	}
}
