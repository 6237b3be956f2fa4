package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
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
	testSeeds(t, SeedWithUsers, seedsToRun(50), rareAccess)
}

// writeThrough makes one call, and returns its answer.
func writeThrough(t *testing.T, door *Machine, write *api.Command) (answer *service.Answer) {
	t.Helper()
	door.process.post(input{do: func(now time.Duration) {
		door.process.submit(write, store.Write, false, now, func(a service.Answer) { answer = &a })
	}})
	within(t, door.c, 5*time.Second, "an answer", func() bool { return answer != nil })
	return answer
}

func asRoot(t *testing.T, door *Machine, op api.Op, body proto.Message) {
	t.Helper()
	change := command(op, body)
	if change.Credential = api.Vouch(auth.Root); writeThrough(t, door, change).Err != nil {
		t.Fatalf("%v failed", op)
	}
}

// The refusal of a token is not kept, so another copy of the write would run with authentication off.
func TestAWriteRefusedForItsTokenNeverRuns(t *testing.T) {
	for _, fate := range []string{"held up", "duplicated"} {
		t.Run(fate, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3})
			door, leader := followers(c)[0], c.Leader()
			asRoot(t, door, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: auth.Root})
			asRoot(t, door, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: auth.Root, Role: auth.Root})
			asRoot(t, door, api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})

			var late *wire.Message // the frontend's first batch
			c.overhear = func(_, _ *Machine, m *wire.Message) {
				if len(forwarded(m).GetCommands()) > 0 && late == nil {
					if late = proto.CloneOf(m); fate != "duplicated" {
						m.Forward = nil
					}
				}
			}
			put := func() *service.Answer {
				put := command(api.Op_OP_PUT, &pb.PutRequest{Key: keyBytes(scripted)})
				put.Session, put.Sequence, put.Credential = 7, 1, []byte("void")
				return writeThrough(t, door, put)
			}
			first := put()
			if again := put(); again.Outcome != service.Final || again.Err == nil {
				t.Errorf("a retry got %+v, and not the reason", again)
			}
			asRoot(t, door, api.Op_OP_AUTH_DISABLE, &pb.AuthDisableRequest{})
			leader.process.post(input{from: door.id, message: late})
			if c.Run(time.Second); leader.store.Revision() > 1 && first.Outcome != service.Unknown {
				t.Errorf("the write ran after the answer %+v", first)
			}
			// Another leader would not know that the batch had been overtaken.
			if fate != "duplicated" && first.Outcome != service.Unknown {
				t.Errorf("with a copy still on its way, the answer was %+v", first)
			}
		})
	}
}

// B1601. With authentication off, a replica names the members to anyone.
func TestALoneRestartRemembersThatAuthenticationIsOn(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	leader := c.Leader()
	asRoot(t, leader, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: auth.Root})
	asRoot(t, leader, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: auth.Root, Role: auth.Root})
	asRoot(t, leader, api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
	c.Run(50 * ms)
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range c.Machines {
		m.Start()
		if c.Run(time.Second); !m.process.replica.Auth().Enabled() {
			t.Errorf("%s has authentication off", m.name)
		}
		m.Kill()
	}
}
