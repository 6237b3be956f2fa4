package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/auth"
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
