package login

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/quarrystone/steadyhand/internal/auth"
)

func TestAFloodOfGuessesIsBounded(t *testing.T) {
	p, ctx := newPasswords(bcrypt.MinCost), t.Context()
	userWith := func(password string) *auth.User {
		hash, err := p.hash(ctx, password)
		if err != nil {
			t.Fatal(err)
		}
		return auth.Import(true, 1, []*authpb.User{{Name: []byte("u"), Password: hash}}, nil).User("u")
	}
	expect := func(what string, got, want error) {
		t.Helper()
		if got != want {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	user, changed := userWith("right"), userWith("new")
	expect("the password", p.check(ctx, user, "right"), nil)
	expect("a guess", p.check(ctx, user, "wrong"), rpctypes.ErrGRPCAuthFailed)
	expect("a remembered password that has been changed", p.check(ctx, changed, "right"), rpctypes.ErrGRPCAuthFailed)

	for range cap(p.slots) {
		p.slots <- struct{}{}
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	expect("a guess while all are busy", p.check(ended, user, "wrong"), context.Canceled)
	p.waiting.Add(maxWaiting)
	expect("a guess while too many wait", p.check(ctx, user, "wrong"), rpctypes.ErrGRPCRequestTooManyRequests)
	expect("the password meanwhile", p.check(ctx, user, "right"), nil)
}
