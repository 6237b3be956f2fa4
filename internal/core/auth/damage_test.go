package auth

import (
	"strings"
	"testing"
	"unsafe"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/intact/intacttest"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// B2561.
func TestNoFlippedBitOfAUserOrRoleIsActedOn(t *testing.T) {
	var permissions []*authpb.Permission
	for _, key := range []string{"a", "c", "e", "g", "i"} {
		permissions = append(permissions, &authpb.Permission{Key: []byte(key), RangeEnd: []byte(key + "z")})
	}
	s, u := withUser(&authpb.User{Name: []byte("u"), Password: []byte(someHash), Roles: []string{strings.Clone("team1")}},
		&authpb.Role{Name: []byte("team1"), KeyPermission: permissions})
	roleName, isRoot := unsafe.Slice(unsafe.StringData(u.record.Roles[0]), len("team1")), intacttest.BytesOf(&u.root)
	requireNoticed := func(name string, use func(), parts ...[]byte) {
		if intacttest.Notices(use) {
			t.Fatalf("%s finds damage in a sound state", name)
		}
		for part, memory := range parts {
			intacttest.EachFlip(memory, func(bit int) {
				if !intacttest.Notices(use) {
					t.Fatalf("%s does not notice bit %d of part %d", name, bit, part)
				}
			})
		}
	}
	for _, p := range permissions {
		key := []byte(string(p.Key) + "m")
		requireNoticed("a read", func() { s.MayRead(u, key, nil) }, intacttest.BytesOf(&u.id), isRoot, roleName, p.Key, p.RangeEnd)
		requireNoticed("a lease's key", func() { s.AllowedUntil(u, Read, key) }, roleName, p.Key, p.RangeEnd)
	}
	ofUser, ofRole := marshal(nil, &pb.AuthUserGetRequest{Name: "u"}), marshal(nil, &pb.AuthRoleGetRequest{Role: "team1"})
	requireNoticed("UserGet", func() { _, _ = s.Query(u, api.Op_OP_AUTH_USER_GET, ofUser) }, isRoot, roleName)
	requireNoticed("RoleGet", func() { _, _ = s.Query(nil, api.Op_OP_AUTH_ROLE_GET, ofRole) }, permissions[2].Key)

	// A change would give the damage a sound checksum.
	grantRole := marshal(nil, &pb.AuthUserGrantRoleRequest{User: "u", Role: Root})
	grantKey := marshal(nil, &pb.AuthRoleGrantPermissionRequest{Name: "team1", Perm: &authpb.Permission{Key: []byte("x")}})
	requireNoticed("UserGrantRole", func() { _, _ = s.Change(api.Op_OP_AUTH_USER_GRANT_ROLE, grantRole, version.Rules) }, u.record.Password)
	requireNoticed("RoleGrantPermission", func() { _, _ = s.Change(api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, grantKey, version.Rules) }, permissions[2].Key)
}
