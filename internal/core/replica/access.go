package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Auth returns the users and roles as of the last entry applied here.
func (r *Replica) Auth() *auth.State { return r.summary.Auth }

// CurrentAt is when this replica's state, and so its users, were last known to be the cluster's.
func (r *Replica) CurrentAt() time.Duration { return r.frontend.CurrentAt() }

// loggedAuth remembers the users at the end of the log.
type loggedAuth struct {
	users   *auth.State
	basis   forecastBasis // of users, or of the forecast that is pending
	known   bool
	pending bool
}

type forecastBasis struct {
	applied *auth.State
	last    wal.Position
}

func (l *loggedAuth) take(f *state.Forecast) {
	l.users = f.Users
	l.known = f.Made
	l.pending = false
}

// LatestAuth returns the users by which this replica judges logins and operators. Those are Auth's, unless the
// cluster has stopped. A change that was answered just before that is in the log, but not known to be committed.
func (r *Replica) LatestAuth() *auth.State {
	if r.needsForecast() && r.hasForecast() {
		return r.loggedAuth.users
	}
	return r.Auth()
}

func (r *Replica) needsForecast() bool {
	logIsAhead := r.memLog.Last().Index > r.applied() && r.applied() >= r.memLog.Base().Index
	return r.clusterStopped() && !r.fetcher.importing() && logIsAhead
}

func (r *Replica) hasForecast() bool {
	return r.loggedAuth.known && r.loggedAuth.basis == forecastBasis{r.Auth(), r.memLog.Last()}
}

// awaitsForecast reports whether LatestAuth has had to make do with the applied users.
func (r *Replica) awaitsForecast() bool { return r.needsForecast() && !r.hasForecast() }

// stepForecast asks the state loop for the users at the end of the log, when they are needed.
func (r *Replica) stepForecast() {
	if !r.awaitsForecast() || r.loggedAuth.pending || r.applier.pending > 0 {
		return
	}
	last := r.memLog.Last()
	forecast := &state.Forecast{After: r.applied()}
	for i := r.applied() + 1; i <= last.Index; i++ {
		forecast.Entries = append(forecast.Entries, memlog.Decode(r.memLog.At(i)))
		forecast.Terms = append(forecast.Terms, r.memLog.At(i).GetTerm())
	}
	r.loggedAuth = loggedAuth{basis: forecastBasis{r.Auth(), last}, pending: true}
	r.handoff.start(forecast)
}

// clusterStopped reports whether a majority is present, but has no leader, and too few confirmed voters to elect one.
func (r *Replica) clusterStopped() bool {
	if r.leader != raft.None || r.view().ReportedLeader() != nil || !r.view().HearsQuorum() {
		return false
	}
	confirmed := 0
	if r.group.Votes() && r.rejoin.Confirmed() {
		confirmed++
	}
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) && p.Confirmed() {
			confirmed++
		}
	}
	return confirmed < r.group.Quorum()
}

// LacksAuth reports whether authentication may be off here only because the state is old or empty: a
// peer's report says so, or too few have come to tell. Such a replica must not take everyone for root.
// Nor may one judge that has yet to learn the users in its own log.
func (r *Replica) LacksAuth() bool {
	if r.awaitsForecast() {
		return true
	}
	if r.LatestAuth().Enabled() {
		return false
	}
	return !r.rejoin.Current() && !r.view().HearsQuorum() || slices.ContainsFunc(r.group.Peers(), r.hasNewerUsers)
}

// hasNewerUsers reports whether p last said that it has authentication on, with later users than this replica's.
func (r *Replica) hasNewerUsers(p *group.Peer) bool {
	return p.Report.AuthEnabled && p.Report.AuthHash != r.LatestAuth().Hash() && (r.compareProgress(p) > 0 || r.fetcher.importing())
}

// hasOlderUsers is the converse.
func (r *Replica) hasOlderUsers(p *group.Peer) bool {
	users := r.LatestAuth()
	return users.Enabled() && p.Report.AuthHash != users.Hash() && r.compareProgress(p) < 0
}

// compareProgress is positive if p's LatestAuth is from further on than this replica's.
func (r *Replica) compareProgress(p *group.Peer) int {
	byLog := 0
	if last := r.memLog.Last(); r.clusterStopped() {
		byLog = compareLogs(p.Report, &wire.Report{LastTerm: last.Term, LastIndex: last.Index})
	}
	return cmp.Or(byLog, cmp.Compare(p.Report.Applied, r.applied()))
}

// RequireRoot is the check for what an operator asks of this replica itself, and not of the store.
// It holds only until the next event, so whatever it permits must be done at once.
func (r *Replica) RequireRoot(credential []byte) error {
	if r.LacksAuth() {
		return api.ErrNotServing
	}
	user, err := r.LatestAuth().Identify(credential)
	if err == nil && !user.Unlimited() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// betterJudge returns a member that is present and knows the users better, if there is one. It may be a learner.
func (r *Replica) betterJudge() *group.Peer {
	for _, p := range r.group.Peers() {
		if p.Present(r.now) && !p.Report.Importing && r.hasNewerUsers(p) {
			return p
		}
	}
	return nil
}

// refuseRisk returns why a credential may not accept the risk here, and where else to go.
func (r *Replica) refuseRisk(credential []byte) error {
	if p := r.betterJudge(); p != nil {
		return fmt.Errorf("this replica is not serving, and its users are out of date: ask %s", p.Name)
	}
	if i := slices.IndexFunc(r.group.Peers(), r.hasNewerUsers); i >= 0 && r.LacksAuth() {
		return fmt.Errorf("this replica is not serving, and lacks the users that %s has: bring that one back and ask it, "+
			"or else stop it and restart this one, which then asks for no user", r.group.Peers()[i].Name)
	}
	return r.RequireRoot(credential)
}

// mayHaveHad notes a forwarded batch, and reports whether it must be dropped as a possible duplicate.
// Its door may have refused a token on the strength of the only copy that it sent, and a second would
// run if authentication were off by then. Without users a duplicate does no harm. A door sends again
// whatever is dropped in error.
func (r *Replica) mayHaveHad(p *group.Peer, m *wire.Message) bool {
	id := wire.BatchID{Boot: m.Boot, Number: wire.EncodedBatch(m.Forward).ID().Number}
	last := r.lastForwarded.Of(p)
	if m.Boot != p.Incarnation || m.ToBoot != r.incarnation || id.Boot == last.Boot && id.Number <= last.Number {
		return r.Auth() != nil
	}
	*last = id
	return false
}
