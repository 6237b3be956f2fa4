package login

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

func TestAFloodOfGuessesIsBounded(t *testing.T) {
	login := new(service.Call)
	anyone := login.Holder()
	p, ctx := newPasswords(bcrypt.MinCost), t.Context()
	userWith := func(password string) *auth.User {
		hash, err := p.hash(ctx, anyone, password)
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
	expect("the password", p.check(ctx, login, user, "right"), nil)
	expect("a guess", p.check(ctx, login, user, "wrong"), rpctypes.ErrGRPCAuthFailed)
	unwanted := &service.Call{Unwanted: func() bool { return true }}
	expect("a guess that nobody waits for", p.check(ctx, unwanted, user, "wrong"), context.DeadlineExceeded)
	expect("a remembered password that has been changed", p.check(ctx, login, changed, "right"), rpctypes.ErrGRPCAuthFailed)

	p.mu.Lock()
	p.idle -= runtime.GOMAXPROCS(0)
	p.mu.Unlock()
	ended, cancel := context.WithCancel(ctx)
	cancel()
	expect("a guess while all are busy", p.check(ended, login, user, "wrong"), context.Canceled)
	p.waiting.Force(anyone, maxWaiting)
	expect("a guess while too many wait", p.check(ctx, login, user, "wrong"), rpctypes.ErrGRPCRequestTooManyRequests)
	expect("the password meanwhile", p.check(ctx, login, user, "right"), nil)
}

func TestALoginGetsThroughAFloodFromElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPasswords(bcrypt.MinCost)
		p.idle = 0
		var served []share.Tenant
		ask := func(party share.Tenant, client int) {
			go p.inTurn(t.Context(), share.Holder{Tenant: party, Client: uint64(client)}, func() error {
				served = append(served, party)
				return nil
			})
		}
		for client := range 2 * maxWaiting {
			ask(10, client)
		}
		synctest.Wait()
		ask(11, 0)
		synctest.Wait()
		p.freeProcessor()
		time.Sleep(time.Second)
		synctest.Wait()
		if at := slices.Index(served, 11); at != 1 {
			t.Errorf("the login was served at place %d of %d", at, len(served))
		}
	})
}

func TestGuessesGetLessTimeThanLogins(t *testing.T) {
	for result, want := range map[error]int{nil: 100, rpctypes.ErrGRPCAuthFailed: 100 / (1 + restFactor)} {
		synctest.Test(t, func(t *testing.T) {
			p := newPasswords(bcrypt.MinCost)
			p.idle = 1
			ctx, cancel := context.WithTimeout(t.Context(), time.Second-time.Millisecond)
			defer cancel()
			runs := 0
			for ctx.Err() == nil {
				_ = p.inTurn(ctx, share.Holder{}, func() error {
					runs++
					time.Sleep(10 * time.Millisecond)
					return result
				})
			}
			if runs != want {
				t.Errorf("%d checks in a second gave %v; want %d", runs, result, want)
			}
		})
	}
}
