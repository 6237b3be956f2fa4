package replica

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/wire"
)

// Auth returns the users and roles as of the last entry applied here.
func (r *Replica) Auth() *auth.State { return r.store.Auth() }

// LacksAuth reports whether authentication may be off here only because the state is old or empty: a
// peer's report says so, or too few have come to tell. Such a replica must not take everyone for root.
func (r *Replica) LacksAuth() bool {
	if r.Auth().Enabled() {
		return false
	}
	return !r.standing.confirmed() && !r.hearsQuorum() || slices.ContainsFunc(r.peers, r.hasNewerUsers)
}

// hasNewerUsers reports whether p last said that it has authentication on, with later users than this replica's.
func (r *Replica) hasNewerUsers(p *peer) bool {
	return p.report.AuthEnabled && p.report.AuthHash != r.Auth().Hash() && (p.report.Applied > r.applied() || r.puller.importing())
}

// RequireRoot is the check for what an operator asks of this replica itself, and not of the store.
// It holds only until the next event, so whatever it permits must be done at once.
func (r *Replica) RequireRoot(credential []byte) error {
	if r.LacksAuth() {
		return api.ErrNotServing
	}
	user, err := r.Auth().Identify(credential)
	if err == nil && !user.Unlimited() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// betterJudge returns a voter that is present and knows the users better, if there is one. A learner could not accept the risk.
func (r *Replica) betterJudge() *peer {
	for _, p := range r.peers {
		if p.attends(r.now) && !p.report.Importing && r.hasNewerUsers(p) {
			return p
		}
	}
	return nil
}

// mayHaveHad notes a forwarded batch, and reports whether it must be dropped as a possible duplicate.
// Its door may have refused a token on the strength of the only copy that it sent, and a second would
// run if authentication were off by then. Without users a duplicate does no harm. A door sends again
// whatever is dropped in error.
func (r *Replica) mayHaveHad(p *peer, m *wire.Message) bool {
	id := batchID{m.Boot, m.Forward.Number}
	if m.Boot != p.boot || m.ToBoot != r.boot || id.boot == p.batch.boot && id.number <= p.batch.number {
		return r.Auth() != nil
	}
	p.batch = id
	return false
}
