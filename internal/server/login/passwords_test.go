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
	userWith := func(password string) *auth.State {
		hash, err := p.hash(ctx, anyone, password)
		if err != nil {
			t.Fatal(err)
		}
		return auth.Import(true, 1, []*authpb.User{{Name: []byte("u"), Password: hash}}, nil)
	}
	expect := func(what string, got, want error) {
		t.Helper()
		if got != want {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	user, changed := userWith("right"), userWith("new")
	expect("the password", p.check(ctx, login, user, "u", "right"), nil)
	expect("a guess", p.check(ctx, login, user, "u", "wrong"), rpctypes.ErrGRPCAuthFailed)
	unwanted := &service.Call{Unwanted: func() bool { return true }}
	expect("a guess that nobody waits for", p.check(ctx, unwanted, user, "u", "wrong"), context.DeadlineExceeded)
	expect("a remembered password that has been changed", p.check(ctx, login, changed, "u", "right"), rpctypes.ErrGRPCAuthFailed)

	p.mu.Lock()
	p.idle -= runtime.GOMAXPROCS(0)
	p.mu.Unlock()
	ended, cancel := context.WithCancel(ctx)
	cancel()
	expect("a guess while all are busy", p.check(ended, login, user, "u", "wrong"), context.Canceled)
	p.waiting.Force(anyone, maxWaiting)
	expect("a guess while too many wait", p.check(ctx, login, user, "u", "wrong"), rpctypes.ErrGRPCRequestTooManyRequests)
	expect("the password meanwhile", p.check(ctx, login, user, "u", "right"), nil)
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

// A login that needs no processor is answered while bcrypt has none, so its time would tell it from a wrong password.
func TestALoginOfNoUserTakesTheSameStepsAsAWrongPassword(t *testing.T) {
	const rootsCost = bcrypt.MinCost + 1
	hash, err := bcrypt.GenerateFromPassword([]byte("right"), rootsCost)
	if err != nil {
		t.Fatal(err)
	}
	users := auth.Import(true, 1, []*authpb.User{
		{Name: []byte(auth.Root), Password: hash}, {Name: []byte("certified"), Options: &authpb.UserAddOptions{NoPassword: true}},
	}, nil)
	idle, busy := newPasswords(bcrypt.MinCost), newPasswords(bcrypt.MinCost)
	busy.idle = 0
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for name, password := range map[string]string{auth.Root: "wrong", "certified": "", "nobody": "right"} {
		if err := idle.check(t.Context(), new(service.Call), users, name, password); err != rpctypes.ErrGRPCAuthFailed {
			t.Errorf("%s got %v", name, err)
		}
		if err := busy.check(ended, new(service.Call), users, name, password); err != context.Canceled {
			t.Errorf("%s did not wait for a processor, and got %v", name, err)
		}
	}
	decoy := idle.decoy(users)
	if cost, _ := bcrypt.Cost(decoy); cost != rootsCost || bcrypt.CompareHashAndPassword(decoy, nil) != bcrypt.ErrMismatchedHashAndPassword {
		t.Errorf("bcrypt does not do the work of root's hash for %s", decoy)
	}
}
