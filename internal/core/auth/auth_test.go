package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

var someHash = strings.Repeat("h", 60)

func withUser(user *authpb.User, roles ...*authpb.Role) (*State, *User) {
	root := &authpb.User{Name: []byte(Root), Roles: []string{Root}}
	s := Import(true, 1, []*authpb.User{root, user}, roles)
	return s, s.User(string(user.Name))
}

func change(t *testing.T, s *State, op api.Op, request proto.Message) *State {
	next, err := s.Change(op, marshal(nil, request), version.Rules)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestTheSealIsAnHMAC(t *testing.T) {
	key, message := sha256.Sum256([]byte("key")), [sealedBytes]byte{1, 2, 3, 15: 4}
	want := hmac.New(sha256.New, key[:])
	want.Write(message[:])
	if got := hmacSHA256(&key, &message); !hmac.Equal(got[:], want.Sum(nil)) {
		t.Errorf("got %x", got)
	}
}

// A range is permitted just when every key in it is, by any of the user's roles.
func TestRangesAgainstEveryKey(t *testing.T) {
	keys := []string{"a", "a\x00", "a\x00\x00", "aa", "b", "b\x00", "c", "c\x00", "d", "d\x00", "e"}
	bound := rapid.SampledFrom([]string{"a", "a\x00", "b", "c", "d"})
	end := rapid.OneOf(bound, rapid.SampledFrom([]string{"", "\x00"}))
	holds := func(from, to, key string) bool {
		return to == "" && key == from || to != "" && key >= from && (to == "\x00" || key < to)
	}
	rapid.Check(t, func(t *rapid.T) {
		roles := []*authpb.Role{{Name: []byte("1")}, {Name: []byte("2")}, {Name: []byte("not granted")}}
		readable := map[string]bool{}
		for range rapid.IntRange(0, 6).Draw(t, "permissions") {
			from, to, role := bound.Draw(t, "from"), end.Draw(t, "to"), rapid.IntRange(0, 2).Draw(t, "role")
			kind := authpb.Permission_Type(rapid.IntRange(0, 2).Draw(t, "kind"))
			roles[role].KeyPermission = append(roles[role].KeyPermission, &authpb.Permission{PermType: kind, Key: []byte(from), RangeEnd: []byte(to)})
			for _, key := range keys {
				readable[key] = readable[key] || role < 2 && kind != authpb.Permission_WRITE && holds(from, to, key)
			}
		}
		s, u := withUser(&authpb.User{Name: []byte("u"), Roles: []string{"1", "2", "deleted"}}, roles...)
		from, to := bound.Draw(t, "key"), end.Draw(t, "end")
		want := readable[from]
		for _, key := range keys {
			want = want && (readable[key] || !holds(from, to, key))
		}
		if got := s.MayRead(u, []byte(from), []byte(to)); got != want {
			t.Fatalf("got %t", got)
		}
	})
}

func TestWhatVoidsAToken(t *testing.T) {
	s, u := withUser(&authpb.User{Name: []byte("u"), Password: []byte(someHash)})
	token := []byte(s.Token(u, 1).String())
	hashed := func(hash string) string { return base64.StdEncoding.EncodeToString([]byte(hash)) }
	deleted := change(t, s, api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "u"})
	decoded, _ := Decode(s.Encode())
	for name, c := range map[string]struct {
		state *State
		valid bool
	}{
		"nothing":        {s, true},
		"a transfer":     {decoded, true},
		"a new role":     {change(t, s, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "u", Role: Root}), true},
		"a new password": {change(t, s, api.Op_OP_AUTH_USER_CHANGE_PASSWORD, &pb.AuthUserChangePasswordRequest{Name: "u", HashedPassword: hashed(someHash + "2")}), false},
		"a namesake":     {change(t, deleted, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "u", HashedPassword: hashed(someHash)}), false},
		"off and on":     {change(t, change(t, s, api.Op_OP_AUTH_DISABLE, nil), api.Op_OP_AUTH_ENABLE, nil), false},
	} {
		if got, err := c.state.Identify(token); (err == nil) != c.valid || c.valid && got.ID() != u.ID() {
			t.Errorf("after %s: %v", name, err)
		}
	}
	// Anyone could work out the key of a user who has no password.
	if _, err := s.Identify([]byte(s.Token(s.User(Root), 1).String())); err == nil {
		t.Error("a user without a password has a token")
	}
}

func permitted(tb testing.TB) func() {
	s, u := withUser(&authpb.User{Name: []byte("u"), Password: []byte(someHash), Roles: []string{"r"}},
		&authpb.Role{Name: []byte("r"), KeyPermission: []*authpb.Permission{{Key: []byte("a"), RangeEnd: []byte("b")}}})
	token, key := []byte(s.Token(u, 1).String()), []byte("a key")
	return func() {
		if u, err := s.Identify(token); err != nil || !s.MayRead(u, key, nil) {
			tb.Fatal("refused")
		}
	}
}

func TestACheckAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(100, permitted(t)); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkCheck(b *testing.B) {
	for check := permitted(b); b.Loop(); {
		check()
	}
}
