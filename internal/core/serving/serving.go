// Package serving decides whether a replica answers clients, and tells clients and operators why not.
//
// A replica serves only if nothing in its Stage speaks against that. A replica that serves may still be behind the others,
// which clients are told so that they can go elsewhere (staleness.go).
//
// Invariants:
//
//   - Only a process that is confirmed, has caught up and has a whole store serves.
//   - The Stage follows from the state of the other parts. It is worked out, and never stored.
//
// For example, a restarted follower is Unconfirmed. It finds that the leader's log has moved on, and is Copying.
// Then it is Unconfirmed again until its rejoin entry is durable. The next Update finds it Serving.
package serving

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/core/election"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/handover"
	"github.com/quarrystone/steadyhand/internal/core/leaseclock"
	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
)

// Config is the parts that a Gate reads. It changes none of them.
type Config struct {
	Process  *rejoin.Process
	Forks    *forks.Guard
	Election *election.Driver
	Handover *handover.Handover
	Clock    *leaseclock.Clock
	Disks    *disklimit.Governor
	WAL      *walqueue.Queue
	Routes   *detour.Table
}

// A Gate knows whether its replica serves.
type Gate struct {
	cfg Config

	stopping bool
	outdated error

	// These are as of the last Update.
	serving, cutOff bool
	leftBehindAt    time.Duration // or zero; see noteLeftBehind
	staleness       staleness
}

// New returns the Gate of a replica that does not serve yet.
func New(cfg Config) *Gate { return &Gate{cfg: cfg} }

// Stop is told that the process is shutting down.
func (g *Gate) Stop() { g.stopping = true }

// Stopping reports whether Stop has been called.
func (g *Gate) Stopping() bool { return g.stopping }

// SetOutdated is told why this program cannot go on with the cluster's version.
func (g *Gate) SetOutdated(err error) { g.outdated = err }

// Outdated returns that reason, or nil.
func (g *Gate) Outdated() error { return g.outdated }

// Serving reports whether the replica served at the last Update.
func (g *Gate) Serving() bool { return g.serving }

// CutOff reports whether the replica heard no quorum at the last Update.
func (g *Gate) CutOff() bool { return g.cutOff }

// A Stage is Serving, or else the weightiest reason why a replica does not serve.
type Stage uint8

// The reasons are in order of weight. The table reasons explains them.
const (
	Serving Stage = iota

	Stopping
	Outdated
	Removed
	Joining
	Leaving
	Diverged
	Abandoned // the cluster may have gone on in another history
	Copying
	Unconfirmed
	AwaitingJump
	BehindLeader
	BehindDisk
)

// Stage works out the present one, which may differ from that of the last Update.
func (g *Gate) Stage(v group.View) Stage {
	switch leader := v.ReportedLeader(); {
	case g.stopping:
		return Stopping
	case g.outdated != nil:
		return Outdated
	case v.Removed():
		return Removed
	case v.Self() == nil:
		return Joining
	case g.cfg.Handover.Leaving(v.Now):
		return Leaving
	case v.Diverged:
		return Diverged
	case g.cfg.Forks.MayBeAbandoned(v):
		return Abandoned
	case v.Copying:
		return Copying
	case !g.cfg.Process.Current() || !v.Store.Lineage.Named() || v.Store.LacksHistory:
		return Unconfirmed
	case v.AwaitsJump(), rejoin.OthersLeftForLaterEpoch(v): // Not serving also ends the watches of the old history.
		return AwaitingJump
	case leader != nil && leader.Report.FirstIndex > v.Log.Last().Index+1:
		return BehindLeader
	case g.leftBehindAt != 0 && v.Now-g.leftBehindAt >= leftBehindAfter:
		return BehindDisk
	}
	return Serving
}

// catchingUp reports whether the stage passes by itself, while the others serve.
func (s Stage) catchingUp() bool { return s == Copying || s == BehindLeader || s == BehindDisk }

// Update looks at the replica afresh. It reports whether anything that clients act on has changed,
// and whether the replica has just stopped serving, in which case its reads and watches must end.
func (g *Gate) Update(v group.View) (changed, stopped bool) {
	served, wasCutOff := g.serving, g.cutOff
	g.cutOff = !v.HearsQuorum()
	g.noteLeftBehind(v)
	stage := g.Stage(v)
	g.serving = stage == Serving
	behindChanged := g.staleness.update(stage, v.Applied, v.QuorumApplied, v.Now)
	return behindChanged || g.serving != served || g.cutOff != wasCutOff, served && !g.serving
}

// noteLeftBehind times how long this replica has taken no entries because of its disk, while a quorum goes on without it.
// That it could take some does not end this, since that is so for a moment whenever a checkpoint fills the disk.
func (g *Gate) noteLeftBehind(v group.View) {
	switch {
	case g.leftBehindAt == 0:
		if g.cfg.Disks.Overwhelmed(v.Applied) && v.OthersHaveItAll() {
			g.leftBehindAt = v.Now
		}
	case g.cfg.Clock.TickAt() > g.leftBehindAt || v.QuorumApplied() <= v.Log.Last().Index:
		g.leftBehindAt = 0
	}
}

// Stalled reports whether the log stands still under a leader. Even an idle leader logs a tick twice a second.
func (g *Gate) Stalled(v group.View) bool {
	movedAt := max(g.cfg.Clock.TickAt(), g.cfg.Election.LeaderKnownAt())
	return g.serving && v.Leader != raft.None && !g.cutOff && v.Now-movedAt >= group.StalledAfter
}
