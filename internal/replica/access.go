package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/auth"
	"github.com/quarrystone/steadyhand/internal/wire"
)

// Auth returns the users and roles as of the last entry applied here.
func (r *Replica) Auth() *auth.State { return r.store.Auth() }

// LacksAuth reports whether authentication is off here only because the state is old or empty, as
// far as the others' reports show. Such a replica must not take everyone for root.
func (r *Replica) LacksAuth() bool {
	return !r.Auth().Enabled() && slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.report.AuthEnabled && (p.report.Applied > r.applied() || r.puller.importing())
	})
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
