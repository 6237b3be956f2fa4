package node

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// This file, with Pass and Status, makes a node a login.Replica.

func (n *node) RecentAuth() *auth.State { return n.auth.Load() }

func (n *node) CurrentAuth(ctx context.Context) (*auth.State, error) {
	var state *auth.State
	reliable := make(chan bool, 1)
	read := func(time.Duration) {
		state = n.replica.LatestAuth()
		reliable <- !n.replica.LacksAuth()
	}
	if !n.looping.Load() || !n.clientQueue.offer(share.Holder{}, task{do: read}, 0) {
		return nil, api.ErrNotServing
	}
	select {
	case ok := <-reliable:
		if !ok {
			return nil, api.ErrNotServing
		}
		return state, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Party implements service.Backend.
func (n *node) Tenant(credential []byte, address share.Tenant) share.Tenant {
	user, err := n.auth.Load().Identify(n.resolved(credential))
	switch {
	case err != nil:
		return share.Unauthenticated
	case user == nil:
		return address
	}
	return share.User(user.ID())
}

// Receipt implements service.ReceiptIssuer.
func (n *node) Receipt(token []byte, lapses int64, scope api.Scope) []byte {
	credential := n.resolved(token)
	receipt := n.auth.Load().Receipt(credential, lapses, scope)
	if receipt == nil {
		return nil
	}
	return slices.Concat(token, receipt[len(credential):]) // Its holder knows a JWT, and not the claim.
}

// resolved returns a caller's credential in the form that the users and roles can judge.
func (n *node) resolved(credential []byte) []byte {
	credential, _ = n.logins.Resolve(credential) // After an error it is a bad token.
	return credential
}

// publishAuth runs on the loop.
func (n *node) publishAuth() {
	if state := n.replica.LatestAuth(); state != n.auth.Load() {
		n.auth.Store(state)
	}
}

func newTokenSecret() []byte {
	var random [sha256.Size]byte
	_, _ = rand.Read(random[:]) // It never fails.
	secret := auth.NewSecret(random, time.Now().Unix())
	return secret[:]
}
