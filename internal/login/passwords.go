package login

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"runtime"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/auth"
)

const (
	// maxWaiting is half of what the desk holds, so that guessing at passwords cannot shut out
	// those whose password is remembered.
	maxWaiting = deskBytes / callOverhead / 2
	// maxRemembered passwords are kept. Then all are forgotten.
	maxRemembered = 1 << 17
)

// passwords runs bcrypt, which takes tens of milliseconds, on a quarter of the processors at most.
// It remembers a keyed digest of each password that was right, so a fleet that shares a user, or a
// client that renews its token, costs one run for each replica.
type passwords struct {
	cost    int
	slots   chan struct{}
	waiting atomic.Int32
	key     []byte

	mu         sync.Mutex
	remembered map[uint32][sha256.Size]byte // by user ID
}

func newPasswords(cost int) *passwords {
	return &passwords{
		cost: cmp.Or(cost, bcrypt.DefaultCost), slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
		key: []byte(rand.Text()), remembered: map[uint32][sha256.Size]byte{},
	}
}

func (p *passwords) inTurn(ctx context.Context, work func() error) error {
	defer p.waiting.Add(-1)
	if p.waiting.Add(1) > maxWaiting {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	select {
	case p.slots <- struct{}{}:
		defer func() { <-p.slots }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *passwords) hash(ctx context.Context, password string) (hash []byte, err error) {
	err = p.inTurn(ctx, func() error {
		if hash, err = bcrypt.GenerateFromPassword([]byte(password), p.cost); err != nil {
			return status.Error(codes.InvalidArgument, "steadyhand: "+err.Error())
		}
		return nil
	})
	return hash, err
}

func (p *passwords) check(ctx context.Context, u *auth.User, password string) error {
	mac := hmac.New(sha256.New, p.key)
	stored := sha256.Sum256(u.PasswordHash())
	mac.Write(append(stored[:], password...))
	digest := [sha256.Size]byte(mac.Sum(nil))
	if p.remembers(u, digest) {
		return nil
	}
	return p.inTurn(ctx, func() error {
		if p.remembers(u, digest) { // from whoever was ahead in the queue
			return nil
		}
		if bcrypt.CompareHashAndPassword(u.PasswordHash(), []byte(password)) != nil {
			return rpctypes.ErrGRPCAuthFailed
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.remembered) >= maxRemembered {
			clear(p.remembered)
		}
		p.remembered[u.ID()] = digest
		return nil
	})
}

func (p *passwords) remembers(u *auth.User, digest [sha256.Size]byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.remembered[u.ID()]
	return hmac.Equal(known[:], digest[:])
}
