// Package authority decides by which users a replica judges logins and operators' requests.
//
// Ordinary calls are judged by the store as it applies them. But a login, or a request to the replica itself such as
// accept-risk, may come while the cluster has stopped, and this replica's state may be old or empty.
//
// Invariants:
//
//   - While the cluster has stopped, the users are those at the end of the log. A change that was answered just
//     before the stop is in the log, but is not known to be committed.
//   - A replica that may lack the users never takes everyone for root.
//
// For example, root's password is changed, and the power fails before this replica hears of the commit. After the
// restart, NextForecast has the state loop work out the users at the end of the log, and only the new password may accept a risk.
package authority

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A Judge knows the latest users that this replica can.
type Judge struct {
	process  *rejoin.Process
	forecast forecast
}

// A forecast is the users at the end of the log.
type forecast struct {
	users   *auth.State
	basis   basis
	known   bool
	pending bool // the state loop is working it out
}

// A basis is what a forecast was made from.
type basis struct {
	applied *auth.State
	last    wal.Position
}

// New returns a Judge, which reads the standing of this process.
func New(process *rejoin.Process) *Judge { return &Judge{process: process} }

// Users returns the applied users, or those at the end of the log if the cluster has stopped.
func (j *Judge) Users(v group.View) *auth.State {
	if j.needsForecast(v) && j.hasForecast(v) {
		return j.forecast.users
	}
	return v.Store.Auth
}

func (j *Judge) needsForecast(v group.View) bool {
	logIsAhead := v.Log.Last().Index > v.Applied && v.Applied >= v.Log.Base().Index
	return j.clusterStopped(v) && !v.Copying && logIsAhead
}

func (j *Judge) hasForecast(v group.View) bool {
	return j.forecast.known && j.forecast.basis == basis{v.Store.Auth, v.Log.Last()}
}

// awaitsForecast reports whether Users has had to make do with the applied users.
func (j *Judge) awaitsForecast(v group.View) bool { return j.needsForecast(v) && !j.hasForecast(v) }

// NextForecast returns a job for the state loop, if one is needed. It may be called only while that loop has no entries to apply.
func (j *Judge) NextForecast(v group.View) *state.Forecast {
	if !j.awaitsForecast(v) || j.forecast.pending {
		return nil
	}
	last := v.Log.Last()
	job := &state.Forecast{After: v.Applied}
	for i := v.Applied + 1; i <= last.Index; i++ {
		job.Entries = append(job.Entries, memlog.Decode(v.Log.At(i)))
		job.Terms = append(job.Terms, v.Log.At(i).GetTerm())
	}
	j.forecast = forecast{basis: basis{v.Store.Auth, last}, pending: true}
	return job
}

// TakeForecast is given that job when it is done.
func (j *Judge) TakeForecast(job *state.Forecast) {
	j.forecast.users, j.forecast.known, j.forecast.pending = job.Users, job.Made, false
}

// clusterStopped reports whether a majority is present, but has no leader, and too few confirmed voters to elect one.
func (j *Judge) clusterStopped(v group.View) bool {
	if v.Leader != raft.None || v.ReportedLeader() != nil || !v.HearsQuorum() {
		return false
	}
	confirmed := v.CountVoters((*group.Peer).Confirmed)
	if j.process.Confirmed() {
		confirmed += v.OwnVote()
	}
	return confirmed < v.Quorum()
}

// LacksUsers reports whether authentication may be off here only because the state is old or empty: a peer's report
// says so, or too few peers have come to tell. It is also true until the users in this replica's own log are known.
func (j *Judge) LacksUsers(v group.View) bool {
	if j.awaitsForecast(v) {
		return true
	}
	if j.Users(v).Enabled() {
		return false
	}
	return !j.process.Current() && !v.HearsQuorum() || j.withNewerUsers(v) != nil
}

// withNewerUsers returns the first peer that hasNewerUsers, or nil.
func (j *Judge) withNewerUsers(v group.View) *group.Peer {
	if i := slices.IndexFunc(v.Peers(), func(p *group.Peer) bool { return j.hasNewerUsers(v, p) }); i >= 0 {
		return v.Peers()[i]
	}
	return nil
}

// hasNewerUsers reports whether p last said that it has authentication on, with later users than this replica's.
func (j *Judge) hasNewerUsers(v group.View, p *group.Peer) bool {
	return p.Report.AuthEnabled && p.Report.AuthHash != j.Users(v).Hash() && (j.compareProgress(v, p) > 0 || v.Copying)
}

// HasOlderUsers reports whether authentication is on here, and p last reported earlier users.
func (j *Judge) HasOlderUsers(v group.View, p *group.Peer) bool {
	users := j.Users(v)
	return users.Enabled() && p.Report.AuthHash != users.Hash() && j.compareProgress(v, p) < 0
}

// compareProgress is positive if p's users are from further on than this replica's.
func (j *Judge) compareProgress(v group.View, p *group.Peer) int {
	byLog := 0
	if j.clusterStopped(v) {
		byLog = v.CompareLog(p)
	}
	return cmp.Or(byLog, cmp.Compare(p.Report.Applied, v.Applied))
}

// RequireRoot is the check for what an operator asks of this replica itself, and not of the store.
func (j *Judge) RequireRoot(v group.View, credential []byte) error {
	if j.LacksUsers(v) {
		return api.ErrNotServing
	}
	user, err := j.Users(v).Identify(credential)
	if err == nil && !user.Unlimited() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// BetterJudge returns a member that is present and knows the users better, or nil. It may be a learner.
func (j *Judge) BetterJudge(v group.View) *group.Peer {
	for _, p := range v.Peers() {
		if p.Present(v.Now) && !p.Report.Importing && j.hasNewerUsers(v, p) {
			return p
		}
	}
	return nil
}

// RefuseRisk returns why a credential may not accept a risk here, and where else to go. It returns nil if it may.
func (j *Judge) RefuseRisk(v group.View, credential []byte) error {
	if p := j.BetterJudge(v); p != nil {
		return fmt.Errorf("this replica is not serving, and its users are out of date: ask %s", p.Name)
	}
	if p := j.withNewerUsers(v); p != nil && j.LacksUsers(v) {
		return fmt.Errorf("this replica is not serving, and lacks the users that %s has: bring that one back and ask it, "+
			"or else stop it and restart this one, which then asks for no user", p.Name)
	}
	return j.RequireRoot(v, credential)
}
