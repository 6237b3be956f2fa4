package auth

import (
	"bytes"
	"encoding/base64"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

var (
	errMalformed = status.Error(codes.InvalidArgument, "steadyhand: the request is not a well-formed protobuf message")
	errFull      = status.Error(codes.ResourceExhausted, "steadyhand: there is no room for more users, roles or permissions")
)

// Handles reports whether Query or Change runs an operation.
func Handles(op api.Op) bool { return IsQuery(op) || changes[op] != nil }

// IsQuery reports whether Query does.
func IsQuery(op api.Op) bool {
	switch op {
	case api.Op_OP_AUTH_STATUS, api.Op_OP_AUTH_USER_GET, api.Op_OP_AUTH_USER_LIST, api.Op_OP_AUTH_ROLE_GET, api.Op_OP_AUTH_ROLE_LIST:
		return true
	}
	return false
}

// Query returns the response, without a header, to a user from Identify. Users may look at
// themselves and at their own roles.
func (s *State) Query(by *User, op api.Op, body []byte) ([]byte, error) {
	if s == nil {
		s = s.draft()
	}
	var request pb.AuthUserGetRequest // each of them has a name there, or nothing
	if proto.Unmarshal(body, &request) != nil {
		return nil, errMalformed
	}
	by.Check()
	user, role := s.User(request.Name), s.role(request.Name)
	switch {
	case op == api.Op_OP_AUTH_STATUS:
		return marshal(nil, &pb.AuthStatusResponse{Enabled: s.enabled, AuthRevision: s.Revision()}), nil
	case op == api.Op_OP_AUTH_USER_GET && (by.Unlimited() || by == user):
		if user == nil {
			return nil, rpctypes.ErrGRPCUserNotFound
		}
		return marshal(nil, &pb.AuthUserGetResponse{Roles: user.checkedRecord().Roles}), nil
	case op == api.Op_OP_AUTH_ROLE_GET && (by.Unlimited() || slices.Contains(by.checkedRecord().Roles, request.Name)):
		if role == nil {
			return nil, rpctypes.ErrGRPCRoleNotFound
		}
		permissions := role.checkedRecord().KeyPermission
		if request.Name == Root {
			permissions = []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}
		}
		return marshal(nil, &pb.AuthRoleGetResponse{Perm: permissions}), nil
	case op == api.Op_OP_AUTH_USER_LIST && by.Unlimited():
		return marshal(nil, &pb.AuthUserListResponse{Users: s.users.Keys()}), nil
	case op == api.Op_OP_AUTH_ROLE_LIST && by.Unlimited():
		return marshal(nil, &pb.AuthRoleListResponse{Roles: s.roles.Keys()}), nil
	}
	return nil, rpctypes.ErrGRPCPermissionDenied
}

// Change returns the state after a command that its sender is allowed, or s and an error. The
// response has nothing but a header. A password counts only as HashedPassword. Rules is the
// edition of the command's entry, as in version.Rules.
func (s *State) Change(op api.Op, body []byte, rules uint32) (*State, error) {
	next := s.draft()
	next.rules = rules
	before := next.bytes
	changed, err := changes[op](next, body)
	switch {
	case err != nil || !changed:
		return s, err
	case next.lastID > MaxUserID || next.bytes > max(before, MaxBytes):
		return s, errFull
	case op != api.Op_OP_AUTH_ENABLE: // as in etcd
		next.changes++
	}
	return next, nil
}

// ChangeBytes is about how many bytes of users and roles Change would go over.
func (s *State) ChangeBytes(op api.Op, body []byte) int {
	if s == nil {
		return len(body)
	}
	if op == api.Op_OP_AUTH_ROLE_DELETE { // any user may have the role
		return len(body) + s.bytes
	}
	var request pb.AuthUserGetRequest // each of them has a name there, or nothing
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, &request)
	size := len(body)
	if u := s.User(request.Name); u != nil {
		size += len(u.encoded)
	}
	if r := s.role(request.Name); r != nil {
		size += len(r.encoded)
	}
	return size
}

var changes = map[api.Op]func(*State, []byte) (changed bool, err error){
	api.Op_OP_AUTH_ENABLE:                 decoded((*State).enable),
	api.Op_OP_AUTH_DISABLE:                decoded((*State).disable),
	api.Op_OP_AUTH_USER_ADD:               decoded((*State).addUser),
	api.Op_OP_AUTH_USER_DELETE:            decoded((*State).removeUser),
	api.Op_OP_AUTH_USER_CHANGE_PASSWORD:   decoded((*State).changePassword),
	api.Op_OP_AUTH_USER_GRANT_ROLE:        decoded((*State).grantRole),
	api.Op_OP_AUTH_USER_REVOKE_ROLE:       decoded((*State).revokeRole),
	api.Op_OP_AUTH_ROLE_ADD:               decoded((*State).addRole),
	api.Op_OP_AUTH_ROLE_DELETE:            decoded((*State).removeRole),
	api.Op_OP_AUTH_ROLE_GRANT_PERMISSION:  decoded((*State).grantPermission),
	api.Op_OP_AUTH_ROLE_REVOKE_PERMISSION: decoded((*State).revokePermission),
}

func decoded[R any, P interface {
	*R
	proto.Message
}](change func(*State, P) (bool, error)) func(*State, []byte) (bool, error) {
	return func(s *State, body []byte) (bool, error) {
		request := P(new(R))
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, request) != nil {
			return false, errMalformed
		}
		return change(s, request)
	}
}

func (s *State) enable(*pb.AuthEnableRequest) (bool, error) {
	switch root := s.User(Root); {
	case s.enabled:
		return false, nil
	case root == nil:
		return false, rpctypes.ErrGRPCRootUserNotExist
	case !root.root:
		return false, rpctypes.ErrGRPCRootRoleNotExist
	}
	s.enabled = true
	return true, nil
}

func (s *State) disable(*pb.AuthDisableRequest) (bool, error) {
	was := s.enabled
	s.enabled, s.epoch = false, s.epoch+1
	return was, nil
}

func (s *State) addUser(r *pb.AuthUserAddRequest) (bool, error) {
	switch {
	case r.Name == "":
		return false, rpctypes.ErrGRPCUserEmpty
	case s.User(r.Name) != nil:
		return false, rpctypes.ErrGRPCUserAlreadyExist
	}
	s.lastID++
	return s.putWithPassword(uint32(s.lastID), &authpb.User{Name: []byte(r.Name), Options: r.Options}, r.HashedPassword)
}

func (s *State) changePassword(r *pb.AuthUserChangePasswordRequest) (bool, error) {
	u := s.User(r.Name)
	if u == nil {
		return false, rpctypes.ErrGRPCUserNotFound
	}
	record := proto.CloneOf(u.record)
	if s.rules >= 1 {
		stamp := protowire.AppendVarint(protowire.AppendTag(nil, stampField, protowire.VarintType), s.changes)
		record.ProtoReflect().SetUnknown(stamp)
	}
	return s.putWithPassword(u.id, record, r.HashedPassword)
}

func (s *State) putWithPassword(id uint32, record *authpb.User, hashed string) (_ bool, err error) {
	if !record.Options.GetNoPassword() {
		if record.Password, err = base64.StdEncoding.DecodeString(hashed); err != nil {
			return false, errMalformed
		}
	}
	s.putUser(id, record)
	return true, nil
}

func (s *State) removeUser(r *pb.AuthUserDeleteRequest) (bool, error) {
	u := s.User(r.Name)
	switch {
	case s.enabled && r.Name == Root:
		return false, rpctypes.ErrGRPCInvalidAuthMgmt
	case u == nil:
		return false, rpctypes.ErrGRPCUserNotFound
	}
	s.deleteUser(u)
	return true, nil
}

func (s *State) grantRole(r *pb.AuthUserGrantRoleRequest) (bool, error) {
	u := s.User(r.User)
	switch {
	case u == nil:
		return false, rpctypes.ErrGRPCUserNotFound
	case r.Role != Root && s.role(r.Role) == nil:
		return false, rpctypes.ErrGRPCRoleNotFound
	}
	at, has := slices.BinarySearch(u.record.Roles, r.Role)
	if !has {
		record := proto.CloneOf(u.record)
		record.Roles = slices.Insert(record.Roles, at, r.Role)
		s.putUser(u.id, record)
	}
	return !has, nil
}

func (s *State) revokeRole(r *pb.AuthUserRevokeRoleRequest) (bool, error) {
	u := s.User(r.Name)
	switch {
	case s.enabled && r.Name == Root && r.Role == Root:
		return false, rpctypes.ErrGRPCInvalidAuthMgmt
	case u == nil:
		return false, rpctypes.ErrGRPCUserNotFound
	case !s.takeRole(u, r.Role):
		return false, rpctypes.ErrGRPCRoleNotGranted
	}
	return true, nil
}

func (s *State) takeRole(u *User, name string) (had bool) {
	at := slices.Index(u.record.Roles, name)
	if at >= 0 {
		record := proto.CloneOf(u.record)
		record.Roles = slices.Delete(record.Roles, at, at+1)
		s.putUser(u.id, record)
	}
	return at >= 0
}

func (s *State) addRole(r *pb.AuthRoleAddRequest) (bool, error) {
	switch {
	case r.Name == "":
		return false, rpctypes.ErrGRPCRoleEmpty
	case s.role(r.Name) != nil:
		return false, rpctypes.ErrGRPCRoleAlreadyExist
	}
	s.putRole(&authpb.Role{Name: []byte(r.Name)})
	return true, nil
}

func (s *State) removeRole(r *pb.AuthRoleDeleteRequest) (bool, error) {
	role := s.role(r.Role)
	switch {
	case s.enabled && r.Role == Root:
		return false, rpctypes.ErrGRPCInvalidAuthMgmt
	case role == nil:
		return false, rpctypes.ErrGRPCRoleNotFound
	}
	s.deleteRole(role)
	for _, u := range s.users.Values() {
		s.takeRole(u, r.Role)
	}
	return true, nil
}

// grantPermission replaces any permission for the same range, so that a grant can also narrow.
func (s *State) grantPermission(r *pb.AuthRoleGrantPermissionRequest) (bool, error) {
	p, role := r.Perm, s.role(r.Name)
	switch {
	case p == nil:
		return false, rpctypes.ErrGRPCPermissionNotGiven
	case len(p.Key) == 0 || len(p.RangeEnd) > 0 && !endless(p.RangeEnd) && bytes.Compare(p.Key, p.RangeEnd) >= 0:
		return false, rpctypes.ErrGRPCInvalidAuthMgmt
	case role == nil:
		return false, rpctypes.ErrGRPCRoleNotFound
	}
	permissions := slices.Clone(role.record.KeyPermission)
	if at := slices.IndexFunc(permissions, sameRange(p.Key, p.RangeEnd)); at >= 0 {
		permissions[at] = p
	} else {
		permissions = append(permissions, p)
		slices.SortStableFunc(permissions, func(a, b *authpb.Permission) int { return bytes.Compare(a.Key, b.Key) })
	}
	s.putRole(&authpb.Role{Name: role.record.Name, KeyPermission: permissions})
	return true, nil
}

func (s *State) revokePermission(r *pb.AuthRoleRevokePermissionRequest) (bool, error) {
	role := s.role(r.Role)
	if role == nil {
		return false, rpctypes.ErrGRPCRoleNotFound
	}
	kept := slices.DeleteFunc(slices.Clone(role.record.KeyPermission), sameRange(r.Key, r.RangeEnd))
	if len(kept) == len(role.record.KeyPermission) {
		return false, rpctypes.ErrGRPCPermissionNotGranted
	}
	s.putRole(&authpb.Role{Name: role.record.Name, KeyPermission: kept})
	return true, nil
}

func sameRange(key, end []byte) func(*authpb.Permission) bool {
	return func(p *authpb.Permission) bool { return bytes.Equal(p.Key, key) && bytes.Equal(p.RangeEnd, end) }
}
