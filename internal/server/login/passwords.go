package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/server/login/uses"
)

const (
	// maxWaiting is half of what the desk holds, so that guessing at passwords cannot shut out
	// those whose password is remembered.
	maxWaiting = deskBytes / callOverhead / 2
	// After a wrong password its processor rests for restFactor times what the check took, so
	// guessing gets only a small part of what honest logins may use.
	restFactor = 4
)

// passwords runs bcrypt, which takes tens of milliseconds, on a quarter of the processors at most.
// It remembers a keyed digest of each password that was right, so a fleet that shares a user, or a
// client that renews its token, costs one run.
type passwords struct {
	cost    int
	waiting *share.Limit
	right   *uses.Passwords

	mu      sync.Mutex
	idle    int // processors that bcrypt may use and does not; zero while anyone waits
	waiters share.Turns[*waiter]
}

func newPasswords(cost int) *passwords {
	return &passwords{
		cost: cmp.Or(cost, bcrypt.DefaultCost),
		idle: max(1, runtime.GOMAXPROCS(0)/4), waiting: share.NewLimit(maxWaiting),
		right: uses.NewPasswords(rand.Uint64() | 1),
	}
}

// A waiter is a call that waits for a processor.
type waiter struct {
	holder share.Holder
	turn   chan struct{} // closed when it has one
	gone   bool          // it gave up first
	rest   time.Duration // that its processor is to have afterwards
}

// inTurn runs work once there is a processor. Tenants take turns, so a flood of guesses delays a
// login from elsewhere by one run of bcrypt and its rest.
func (p *passwords) inTurn(ctx context.Context, holder share.Holder, work func() error) error {
	if !p.waiting.Take(holder, 1) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	w := &waiter{holder: holder, turn: make(chan struct{})}
	p.mu.Lock()
	p.waiters.Push(holder, w)
	p.startWaiters()
	p.mu.Unlock()
	defer p.leave(w)
	select {
	case <-w.turn:
		began := time.Now()
		err := work()
		if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
			w.rest = restFactor * time.Since(began)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// leave gives up a waiter's processor if it has one, and otherwise its turn.
func (p *passwords) leave(w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-w.turn:
		time.AfterFunc(w.rest, p.freeProcessor)
	default:
		w.gone = true
	}
}

func (p *passwords) freeProcessor() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle++
	p.startWaiters()
}

// startWaiters needs p.mu.
func (p *passwords) startWaiters() {
	for p.idle > 0 && p.waiters.Len() > 0 {
		w := p.waiters.Pop()
		p.waiting.Release(w.holder, 1)
		if !w.gone {
			p.idle--
			close(w.turn)
		}
	}
}

func (p *passwords) hash(ctx context.Context, holder share.Holder, password string) (hash []byte, err error) {
	err = p.inTurn(ctx, holder, func() error {
		if hash, err = bcrypt.GenerateFromPassword([]byte(password), p.cost); err != nil {
			return status.Error(codes.InvalidArgument, "steadyhand: "+err.Error())
		}
		return nil
	})
	return hash, err
}

// check fails alike, and after the same work and the same wait, whether the password is wrong, the user has none, or there is no such user.
func (p *passwords) check(ctx context.Context, call *service.Call, users *auth.State, name, password string) error {
	u := users.User(name)
	hash := u.PasswordHash()
	isDecoy := hash == nil
	if isDecoy {
		hash = p.decoy(users)
	}
	digest := uses.DigestOf(hash, password)
	if p.right.Has(u.ID(), digest) {
		return nil
	}
	return p.inTurn(ctx, call.Holder(), func() error {
		if call.IsUnwanted() {
			return context.DeadlineExceeded // Canceled would say that the replica is stopping.
		}
		if p.right.Has(u.ID(), digest) { // from whoever was ahead in the queue
			return nil
		}
		if bcrypt.CompareHashAndPassword(hash, []byte(password)) != nil || isDecoy {
			return rpctypes.ErrGRPCAuthFailed
		}
		p.right.Add(u.ID(), digest, time.Now())
		return nil
	})
}

// decoy returns a hash of no password, with the cost of root's. Users that were imported, or made before the flag
// was changed, do not have the configured cost, and root's is the best guess at theirs.
func (p *passwords) decoy(users *auth.State) []byte {
	const saltAndSumBytes = 53
	cost, err := bcrypt.Cost(users.User(auth.Root).PasswordHash())
	if err != nil {
		cost = p.cost
	}
	return fmt.Appendf(nil, "$2a$%02d$%s", cost, strings.Repeat(".", saltAndSumBytes))
}

// CheckPassword is for the pages that ask for a user. It judges by the users that this replica has, and needs neither its loop nor a quorum.
func (d *Authenticator) CheckPassword(ctx context.Context, from share.Tenant, name, password string) error {
	return d.passwords.check(ctx, &service.Call{Tenant: from}, d.replica.RecentAuth(), name, password)
}

// RightPasswords is the table that the desk shares with the other replicas' desks.
func (d *Authenticator) RightPasswords() *uses.Passwords { return d.passwords.right }
