package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// paceProbes reports whether p is due a report on a lane, and within what time it will have another.
//
// Busy probes and their answers take over half a megabit a second from each peer, which on a narrow link leaves
// too little for the log. They tell nothing new while many are unanswered, if either end has been found
// slow. So they then keep the idle pace, unless that would hide a slow leader's silence. They also do
// while most links are congested, which brings nobody a verdict.
func (r *Replica) paceProbes(p *group.Peer, lane wire.Lane) (interval time.Duration, due bool) {
	usual, idle := r.gossip.interval, r.limits.IdleProbeEvery
	probeAt := &r.gossip.peers.Of(p).probeAt
	periodic := lane == wire.Log && r.gossip.probedAt == r.now
	if periodic && r.now < *probeAt {
		return 0, false
	}
	convicted := r.health.Slow(p.ID) || (r.health.Slow(r.cfg.ID) && r.leader != r.cfg.ID)
	unanswered := convicted && r.health.Reply(p.ID, r.now)-p.Path.Distance() > idle
	if periodic && (unanswered || r.health.Congested(idle, r.now)) {
		*probeAt = r.now + idle - usual
	}
	return usual + max(*probeAt-r.now, 0), true
}

// busy reports whether the cluster has lately had a client's request, as far as this replica knows.
func (r *Replica) busy() bool { return r.now-r.gossip.busyAt < busyFor }

// AtRest reports whether the replica is well, has a leader, and has had nothing to do for a while.
func (r *Replica) AtRest() bool {
	led := r.leader != raft.None && !r.cutOff
	return !r.busy() && r.serving && led && !r.stalled() && !r.health.Slow(r.cfg.ID)
}
