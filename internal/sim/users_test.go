package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
	"github.com/quarrystone/steadyhand/internal/wire"
)

var rareAccess = []string{
	"OP_AUTH_ENABLE done", "OP_AUTH_DISABLE done", "OP_AUTH_USER_DELETE done", "OP_AUTH_USER_CHANGE_PASSWORD done",
	"OP_AUTH_USER_REVOKE_ROLE done", "OP_AUTH_ROLE_DELETE done", "OP_AUTH_ROLE_REVOKE_PERMISSION done", "OP_MEMBER_REMOVE done",
	"permission denied", "token refused", "retried with a new token, though applied", "another user's identity refused",
	"a deleted user's write: " + api.ErrResultDropped.Error(), "a deleted user's write: " + api.ErrForgotten.Error(),
	"watch refused", "watch event checked", "write acknowledged", "second copy got the first's result",
	"disk wiped", "disk rolled back", "checkpoint written, base=false", "log reset to copied state",
}

func TestSeedsWithUsers(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count /= 3
	}
	testSeeds(t, SeedWithUsers, count, rareAccess)
}

// The refusal of a token is not kept, so it says nothing of a copy that is still on its way.
func TestABadTokenIsNoRefusalWhileACopyMayYetRun(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	door, leader := followers(c)[0], c.Leader()
	write := func(command *api.Command) (answer *service.Answer) {
		door.process.post(input{do: func(now time.Duration) {
			door.process.submit(command, store.Write, false, now, func(a service.Answer) { answer = &a })
		}})
		within(t, c, 5*time.Second, "an answer", func() bool { return answer != nil })
		return answer
	}
	asRoot := func(op api.Op, body proto.Message) {
		change := command(op, body)
		if change.Credential = api.Vouch(auth.Root); write(change).Err != nil {
			t.Fatalf("%v failed", op)
		}
	}
	asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: auth.Root})
	asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: auth.Root, Role: auth.Root})
	asRoot(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})

	// The door's first batch is held up, so it sends the write again.
	var late wire.Message
	c.overhear = func(_, _ *Machine, m *wire.Message) {
		if len(m.Forward.GetCommands()) > 0 && late.Forward == nil {
			late.Boot, late.Forward, m.Forward = m.Boot, m.Forward, nil
		}
	}
	put := func() *api.Command {
		put := command(api.Op_OP_PUT, &pb.PutRequest{Key: keyBytes(scripted)})
		put.Session, put.Sequence, put.Credential = 7, 1, []byte("void")
		return put
	}
	first := write(put())
	if again := write(put()); again.Outcome != service.Final || again.Err == nil {
		t.Errorf("a retry got %+v, and not the reason", again)
	}
	asRoot(api.Op_OP_AUTH_DISABLE, &pb.AuthDisableRequest{})
	leader.process.post(input{from: door.id, message: &late})
	if c.Run(time.Second); leader.store.Revision() != 2 {
		t.Fatal("the late copy did not run, so this shows nothing")
	}
	if first.Outcome != service.Unknown {
		t.Errorf("the write ran after the answer %+v", first)
	}
}
