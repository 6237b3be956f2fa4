package etcdapi

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A newRelay takes everyone for a stranger until a token has been checked.
type newRelay struct {
	service.Backend
	proven atomic.Bool
}

func (r *newRelay) Tenant(credential []byte, _ share.Tenant) share.Tenant {
	if token, ok := api.ParseToken(credential); ok && r.proven.Load() {
		return share.User(token.User)
	}
	return share.Unauthenticated
}

func (r *newRelay) Submit(c *service.Call) {
	if c.Command.Op == api.Op_OP_AUTHORIZE {
		r.proven.Store(true)
	}
	r.Backend.Submit(c)
}

func startNewRelay(t *testing.T) *fixture {
	f := &fixture{fakeBackend: newFakeBackend()}
	f.serve(t, NewServer(&newRelay{Backend: f.fakeBackend}, slog.New(slog.DiscardHandler)))
	return f
}

func withTokenFor(t *testing.T, life time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return metadata.AppendToOutgoingContext(ctx, "token", api.Token{User: 7, Expires: time.Now().Add(life).Unix()}.String())
}

func TestAnExpiredTokenThatFindsNoRoomIsToldThatItHasExpired(t *testing.T) {
	f := startNewRelay(t)
	f.answerAll(t, noRoom)
	conn := f.dial(t)
	for life, want := range map[time.Duration]error{-time.Hour: rpctypes.ErrGRPCInvalidAuthToken, time.Hour: noRoom.Err} {
		ctx := withTokenFor(t, life)
		if err := <-putOfSize(ctx, pb.NewKVClient(conn), 100); !errors.Is(err, want) {
			t.Errorf("a put with a token for %v got %v", life, err)
		}
		if _, err := pb.NewKVClient(conn).Compact(ctx, new(pb.CompactionRequest)); !errors.Is(err, want) {
			t.Errorf("a compaction with a token for %v got %v", life, err)
		}
	}
}

func TestAValidTokenThatIsNewToARelayIsNotPacedAsAStrangers(t *testing.T) {
	f := startNewRelay(t)
	f.server.limits.Unauthenticated.Spend(time.Now(), 1<<30)
	done := putOfSize(withTokenFor(t, time.Hour), pb.NewKVClient(f.dial(t)), 200<<10)
	select {
	case err := <-done:
		t.Fatal(err)
	case call := <-f.calls:
		if call.Done(service.Answer{}); call.Tenant != share.User(7) {
			t.Errorf("the put counts against party %d", call.Tenant)
		}
	}
}

// etcd's Go client sends its old token with a login, and answers "invalid auth token" with another login, without a pause.
func TestALoginThatFindsNoRoomIsNotToldThatItsOldTokenHasExpired(t *testing.T) {
	f := startNewRelay(t)
	f.answerAll(t, noRoom)
	ctx := withTokenFor(t, -time.Hour)
	if _, err := pb.NewAuthClient(f.dial(t)).Authenticate(ctx, new(pb.AuthenticateRequest)); !errors.Is(err, noRoom.Err) {
		t.Errorf("a login from the network got %v", err)
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	if a := <-f.server.submit(metadata.NewIncomingContext(ctx, md), &api.Command{Op: api.Op_OP_AUTHENTICATE}); !errors.Is(a.Err, noRoom.Err) {
		t.Errorf("a login through a handler got %v", a.Err)
	}
}
