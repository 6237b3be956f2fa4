package store

import (
	"bytes"
	"encoding/base64"
	"testing"
	"unsafe"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

func twoRoots() *auth.State {
	return auth.Import(true, 1, []*authpb.User{
		{Name: []byte("root"), Roles: []string{"root"}}, {Name: []byte("other"), Roles: []string{"root"}},
	}, nil)
}

// putAs applies a put under one session, through the frontend with a boot.
func putAs(s *Store, user string, sequence, boot uint64) Result {
	c := command(&pb.PutRequest{Key: []byte("k")})
	c.Session, c.Sequence, c.Credential = 7, sequence, api.Vouch(user)
	return apply(s, &wire.Entry{Batches: []*wire.Batch{{Incarnation: boot, Commands: []*api.Command{c}}}})
}

func transferred(t *testing.T, from *Store) *Store {
	to := newStore(t)
	chunk, err := from.Export(nil, nil)
	if err == nil {
		_, _, err = to.Import(chunk.Data)
	}
	if err != nil || to.Hash() != from.Hash() {
		t.Fatalf("transfer: %v", err)
	}
	return to
}

func TestASessionKeepsItsOwner(t *testing.T) {
	s := newStore(t)
	first := putAs(s, "", 1, 0)
	s.SetAuth(twoRoots())
	if r := putAs(s, "", 1, 0); r.Err != rpctypes.ErrGRPCUserEmpty {
		t.Errorf("nobody got %v", r)
	}
	// A client that must log in between two copies still has its write applied once.
	if r := putAs(s, "root", 1, 0); !bytes.Equal(r.Body, first.Body) || s.Revision() != 2 {
		t.Errorf("the retry got %v at revision %d", r, s.Revision())
	}
	for _, s := range []*Store{transferred(t, s), s} {
		before := s.Hash()
		for sequence := range uint64(2) {
			if r := putAs(s, "other", 1+sequence, 0); r.Err != api.ErrNotOwner || s.Hash() != before {
				t.Errorf("another user got %v", r)
			}
		}
	}
	if size := unsafe.Sizeof(session.Session{}); size > 3*64 {
		t.Errorf("a session takes %d bytes", size)
	}
}

func TestADeletedUsersSessionIsEmptiedForItsHeir(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	putAs(s, "other", 1, 0)
	body, _ := proto.Marshal(&pb.AuthUserDeleteRequest{Name: "other"})
	apply(s, entryOf(&api.Command{Op: api.Op_OP_AUTH_USER_DELETE, Body: body, Credential: api.Vouch("root")}))
	if old, next := putAs(s, "root", 1, 0), putAs(s, "root", 2, 0); old.Err != api.ErrForgotten || next.Err != nil || s.Revision() != 3 {
		t.Errorf("got %v and %v, at revision %d", old, next, s.Revision())
	}
	transferred(t, s)
}

func TestADeletedUserIsNotToldThatItsWriteWasRefused(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	putAs(s, "other", 1, 0)
	if r := putAs(s, "stranger", 1, 0); r.Err != api.ErrNotOwner {
		t.Errorf("a stranger got %v", r)
	}
	body, _ := proto.Marshal(&pb.AuthUserDeleteRequest{Name: "other"})
	apply(s, entryOf(&api.Command{Op: api.Op_OP_AUTH_USER_DELETE, Body: body, Credential: api.Vouch("root")}))
	if again, next := putAs(s, "other", 1, 0), putAs(s, "other", 2, 0); again.Err != api.ErrResultDropped || next.Err != rpctypes.ErrGRPCPermissionDenied {
		t.Errorf("a copy of the write that was applied got %v, and a new one %v", again, next)
	}
}

// changeUser adds the user "other" with every right, or deletes it.
func changeUser(s *Store, add bool) {
	asRoot := func(op api.Op, request proto.Message) {
		body, _ := proto.Marshal(request)
		apply(s, entryOf(&api.Command{Op: op, Body: body, Credential: api.Vouch("root")}))
	}
	if !add {
		asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "other"})
		return
	}
	asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "other"})
	asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "other", Role: "root"})
}

func TestAWriteDeniedForWantOfAUserNeverRuns(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	changeUser(s, false)
	denied := putAs(s, "other", 1, 0)
	s = transferred(t, s)
	changeUser(s, true)
	if late := putAs(s, "other", 1, 0); denied.Err != rpctypes.ErrGRPCPermissionDenied || late.Err != denied.Err || s.Revision() != 1 {
		t.Errorf("the copies got %v and %v, at revision %d", denied, late, s.Revision())
	}
	if next := putAs(s, "other", 2, 0); next.Err != nil {
		t.Errorf("the next write got %v", next)
	}
}

func TestAUserDeletedTwiceIsNotToldThatItsWriteWasRefused(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	putAs(s, "other", 1, 0)
	changeUser(s, false)
	changeUser(s, true)
	putAs(s, "other", 2, 0)
	changeUser(s, false)
	if again := putAs(s, "other", 1, 0); again.Err != api.ErrForgotten {
		t.Errorf("a copy of the write that was applied got %v", again)
	}
}

func TestStrangersCannotCrowdOutUsersSessions(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	first := putAs(s, "root", 1, 0)
	for id := range uint64(session.MaxSessions) {
		c := command(&pb.PutRequest{Key: []byte("k")})
		c.Session, c.Sequence, c.Credential = 8+id, 1, api.Vouch("stranger")
		apply(s, entryOf(c))
	}
	if again := putAs(s, "root", 1, 0); again.Err != nil || !bytes.Equal(again.Body, first.Body) {
		t.Errorf("the retry got %v", again)
	}
}

func TestADenialThatCannotBeKeptIsNotGiven(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	changeUser(s, false)
	for id := range uint64(session.MaxSessions / 2) {
		c := command(&pb.PutRequest{Key: []byte("k")})
		c.Session, c.Sequence, c.Credential = 8+id, 1, api.Vouch("stranger")
		apply(s, entryOf(c))
	}
	first := putAs(s, "other", 1, 0)
	changeUser(s, true)
	if late := putAs(s, "other", 1, 0); first.Err != api.ErrForgotten {
		t.Errorf("the first copy got %v, and a later one %v", first, late)
	}
}

func TestADoorLendsItsSessionToAll(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	if a, b := putAs(s, "root", 1, 7), putAs(s, "other", 2, 7); a.Err != nil || b.Err != nil {
		t.Fatal(a, b)
	}
	if r := putAs(s, "root", 1, 8); r.Err != rpctypes.ErrGRPCPermissionDenied {
		t.Errorf("a client that named another door's session got %v", r)
	}
	// The frontend's client has been told of the refusal, so a late copy must not run.
	refused := putAs(s, "", 3, 7)
	s = transferred(t, s)
	s.SetAuth(nil)
	if r := putAs(s, "", 3, 7); refused.Err == nil || r.Err != refused.Err {
		t.Errorf("the copies got %v and %v", refused, r)
	}
}

// A frontend's boot is no secret, so any client can send commands under it through another frontend.
func TestNoClientUsesTheSessionThatADoorLends(t *testing.T) {
	const lender, otherDoor = 7, 9
	for name, users := range map[string]*auth.State{"off": nil, "on": twoRoots()} {
		s := newStore(t)
		s.SetAuth(users)
		planted := command(&pb.PutRequest{Key: []byte("k")})
		planted.Session, planted.Sequence, planted.LowestUnanswered, planted.Credential = lender, 2, 2, api.Vouch("other")
		apply(s, &wire.Entry{Batches: []*wire.Batch{{Incarnation: otherDoor, Commands: []*api.Command{planted}}}})
		for sequence := range uint64(3) {
			before := s.Revision()
			for range 2 {
				if r := putAs(s, "root", 1+sequence, lender); r.Err != nil || s.Revision() != before+1 {
					t.Errorf("authentication %s: lent write %d got %v, and made %d revisions", name, 1+sequence, r.Err, s.Revision()-before)
				}
			}
		}
		for _, sequence := range []uint64{3, 4} {
			if r := putAs(s, "other", sequence, otherDoor); r.Err != rpctypes.ErrGRPCPermissionDenied {
				t.Errorf("authentication %s: a client got %v in the door's session", name, r)
			}
		}
		transferred(t, s)
	}
}

func TestSettingAnEarlierHashAgainRevivesNoToken(t *testing.T) {
	first, second := bytes.Repeat([]byte("1"), 60), bytes.Repeat([]byte("2"), 60)
	s := newStore(t)
	s.SetAuth(auth.Import(true, 1, []*authpb.User{{Name: []byte("root"), Password: first, Roles: []string{"root"}}}, nil))
	setTo := func(hash []byte) *wire.Entry {
		body, _ := proto.Marshal(&pb.AuthUserChangePasswordRequest{Name: "root", HashedPassword: base64.StdEncoding.EncodeToString(hash)})
		return entryOf(&api.Command{Op: api.Op_OP_AUTH_USER_CHANGE_PASSWORD, Body: body, Credential: api.Vouch("root")})
	}
	logIn := func() []byte { return []byte(s.Auth().Token(s.Auth().User("root"), 1).String()) }
	before := s.Auth().User("root")
	s.Apply(s.index+1, 1, setTo(first), nil)
	tokens := [][]byte{[]byte(s.Auth().Token(before, 1).String())}
	if _, err := s.Auth().Identify(tokens[0]); err != nil {
		t.Errorf("an entry of edition 0 does not replay as it ran: %v", err)
	}
	for _, hash := range [][]byte{first, second, first, first} {
		if r := apply(s, setTo(hash)); r.Err != nil {
			t.Fatal(r.Err)
		}
		tokens = append(tokens, logIn())
		for _, s := range []*Store{s, transferred(t, s)} {
			for i, token := range tokens {
				if _, err := s.Auth().Identify(token); (err == nil) != (i == len(tokens)-1) {
					t.Errorf("token %d of %d: %v", i+1, len(tokens), err)
				}
			}
		}
	}
}

// The leader decides only changes that it takes for root's, and its state may lag.
func TestRootsChangeIsDeferredIfTheLeaderDidNotDecideIt(t *testing.T) {
	s := newStore(t)
	s.SetAuth(twoRoots())
	removal := func() *wire.Entry {
		return entryOf(&api.Command{Op: api.Op_OP_MEMBER_REMOVE, Session: 7, Sequence: 1, Credential: api.Vouch("root")})
	}
	if r := apply(s, removal()); r.Err != ErrDeferred {
		t.Errorf("without a decision it got %v", r)
	}
	change := &wire.Change{Batch: removal().Batches[0], RefusalCode: 5, Refusal: "decided"}
	if r := apply(s, &wire.Entry{Change: change}); status.Convert(r.Err).Message() != "decided" {
		t.Errorf("with one it got %v", r)
	}
}
