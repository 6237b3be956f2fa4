package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// Auth returns the users and roles as of the last entry applied here.
func (r *Replica) Auth() *auth.State { return r.summary.Auth }

// CurrentAt is when this replica's state, and so its users, were last known to be the cluster's.
func (r *Replica) CurrentAt() time.Duration { return r.frontend.CurrentAt() }

// LatestAuth returns the users by which this replica judges logins and operators. Those are Auth's, unless the
// cluster has stopped. A change that was answered just before that is in the log, but not known to be committed.
func (r *Replica) LatestAuth() *auth.State { return r.judge.Users(r.view()) }

// LacksAuth reports whether authentication may be off here only because the state is old or empty: a
// peer's report says so, or too few have come to tell. Such a replica must not take everyone for root.
// Nor may one judge that has yet to learn the users in its own log.
func (r *Replica) LacksAuth() bool { return r.judge.LacksUsers(r.view()) }

// RequireRoot is the check for what an operator asks of this replica itself, and not of the store.
// It holds only until the next event, so whatever it permits must be done at once.
func (r *Replica) RequireRoot(credential []byte) error {
	return r.judge.RequireRoot(r.view(), credential)
}
