package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/server/login/uses"
)

// This file makes a node a service.TokenJudge and TokenKeeper.

const (
	// askUsesEvery is how often each peer is asked which tokens have been used. A replica that starts has asked before it serves.
	askUsesEvery = listenTime / 2
	// fewUses may share a lane with votes and probes.
	fewUses = 64
)

func (n *node) UseToken(token api.Token) bool                 { return n.tokenUses.Use(token, time.Now()) }
func (n *node) HoldToken(token api.Token) (release func())    { return n.tokenUses.Hold(token) }
func (n *node) ProlongToken(token api.Token, until time.Time) { n.tokenUses.Prolong(token, until) }

func (n *node) MayHaveMissedUse(token api.Token) bool {
	return n.auth.Load().Enabled() && n.tokenUses.MayHaveMissedUse(token, time.Now())
}

func (n *node) newTokenUses() *uses.Table {
	return uses.New(n.cfg.Login.TokenLife(), rand.Uint64()|1, func(token api.Token) bool {
		user, _ := n.auth.Load().Identify([]byte(token.String()))
		return user != nil
	})
}

// followTokenUses runs until ctx ends.
func (n *node) followTokenUses(ctx context.Context) {
	ticker := time.NewTicker(askUsesEvery)
	defer ticker.Stop()
	passwords := passwordKeeper{node: n}
	defer passwords.close()
	for {
		status, changed := n.Status()
		if status.AuthEnabled {
			passwords.keep()
		}
		n.tokenUses.SetQuorum(restOfQuorum(status))
		n.tokenUses.Tick(time.Now())
		for _, m := range status.Members {
			// One that is not serving, or is behind, may have yet to learn that authentication is on.
			if m.ID != status.MemberID && (status.AuthEnabled || !status.Serving || status.Behind) {
				n.sendTokenUses(m.ID, n.tokenUses.Question(m.ID))
			}
			if m.ID != status.MemberID && status.AuthEnabled {
				n.sendRightPasswords(m.ID, n.logins.RightPasswords().Question(m.ID))
			}
		}
		select {
		case <-ticker.C:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// restOfQuorum returns the other voters, and how many of them make a majority with this member.
func restOfQuorum(status *service.Status) (voters []uint64, needed int) {
	own := 0
	for _, m := range status.Members {
		switch {
		case m.Learner:
		case m.ID == status.MemberID:
			own = 1
		default:
			voters = append(voters, m.ID)
		}
	}
	return voters, (len(voters)+own)/2 + 1 - own
}

// receiveUses takes a peer's message about logins, and reports whether it was one.
func (n *node) receiveUses(from uint64, m *wire.Message) bool {
	switch {
	case m.TokenUses != nil:
		n.sendTokenUses(from, n.tokenUses.Receive(from, m.TokenUses, time.Now()))
	case m.RightPasswords != nil:
		n.sendRightPasswords(from, n.logins.RightPasswords().Receive(from, m.RightPasswords))
	default:
		return false
	}
	return true
}

func (n *node) sendTokenUses(to uint64, m *wire.TokenUses) {
	if m != nil {
		n.transport.Send(to, laneOfUses(len(m.Uses)), &wire.Message{TokenUses: m})
	}
}

func (n *node) sendRightPasswords(to uint64, m *wire.RightPasswords) {
	if m != nil {
		n.transport.Send(to, laneOfUses(len(m.Passwords)), &wire.Message{RightPasswords: m})
	}
}

func laneOfUses(entries int) wire.Lane {
	if entries > fewUses {
		return wire.Bulk
	}
	return wire.Control
}
