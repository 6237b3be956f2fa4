package native

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// renewerSpacing is the least time between two of a connection's pings that reach the backend.
const renewerSpacing = 250 * time.Millisecond

// A renewer is the relay that a connection's pings say it is, if any. Anyone may say so, since that can
// prolong only leases which were last renewed in that very session. Only the connection's reader uses it.
type renewer struct {
	session  uint64
	follower service.RelayFollower // nil until the first ping
	toldAt   time.Duration
}

func (r *renewer) pinged(backend service.Backend, session uint64, now time.Duration) {
	follower, follows := backend.(service.RelayFollower)
	switch {
	case !follows || session == 0:
		return
	case r.follower == nil:
		r.session, r.follower = session, follower
	case now < r.toldAt+renewerSpacing:
		return
	}
	r.toldAt = now
	follower.HeardRelay(r.session)
}

func (r *renewer) closed() {
	if r.follower != nil {
		r.follower.LostRelay(r.session)
	}
}
