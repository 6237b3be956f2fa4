package native

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// renewerSpacing is the least time between two of a connection's pings that reach the backend.
const renewerSpacing = 250 * time.Millisecond

// A renewer is the relay that a connection's pings say it is, if any. Anyone may say so, since that can
// prolong only leases which were last renewed in that very session. Only the connection's reader uses it.
type renewer struct {
	session  uint64                // zero until a ping has named one
	follower service.RelayFollower // nil until a ping has named any relay
	toldAt   time.Duration
}

func (r *renewer) pinged(backend service.Backend, ping *api.Request, now time.Duration) {
	follower, follows := backend.(service.RelayFollower)
	if !follows || ping.Renewer == 0 && len(ping.SilentRenewers) == 0 || r.follower != nil && now < r.toldAt+renewerSpacing {
		return
	}
	r.session, r.follower, r.toldAt = cmp.Or(r.session, ping.Renewer), follower, now
	if ping.Renewer != 0 {
		follower.HeardRelay(r.session)
	}
	if len(ping.SilentRenewers) > 0 {
		follower.HeardOfSilentRelays(slices.Clone(ping.SilentRenewers))
	}
}

func (r *renewer) closed() {
	if r.session != 0 {
		r.follower.LostRelay(r.session)
	}
}
