package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/limits/throttle"
	"github.com/quarrystone/steadyhand/internal/core/replication/proposer"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file joins the frontend to the rest of the replica.

func (r *Replica) startFrontend() {
	l := &r.limits
	r.timing = timing.New(r.cfg.ID, r.group.Roster, r.now)
	r.throttle = throttle.New(l.FrontendBytes / throttle.RoomPart)
	r.frontend = frontend.New(frontend.Config{
		Incarnation:  r.incarnation,
		Room:         admission.Bytes{admission.Ordinary: l.FrontendBytes, admission.Renewal: l.RenewalBytes},
		BatchBytes:   l.BatchBytes,
		BatchSpacing: l.BatchSpacing,
		CallTimeout:  l.CallTimeout,
		MaxCost:      l.MaxCost,
		CostUnit:     l.costUnit(),
		Recorder:     r.cfg.Recorder,
		Timing:       r.timing,
		Link:         &r.intake,
		Effects: frontend.Effects{
			Forward:  r.forward,
			AskIndex: r.askIndex,
			Read:     r.stateLoopQueue.read,
			LookUp:   r.stateLoopQueue.lookUp,
			Queued:   func(wait time.Duration) { r.background.Observe(wait, r.now) },
			WakeAt:   func(at time.Duration) { r.timer.At = min(r.timer.At, at) },
		},
	})
}

func (r *Replica) frontendView() frontend.View {
	// This dates a write that was lent its identity. This replica's own state may be older than
	// sessions that the cluster has since forgotten, and the write would then pass for a late retry.
	latestApplied := r.applied()
	if p := r.group.Peer(r.raft.Leader()); p != nil {
		latestApplied = max(latestApplied, p.Report.Applied)
	}
	return frontend.View{
		Now: r.now, TickAt: r.clock.TickAt(), Applied: r.applied(), LatestApplied: latestApplied,
		Auth: r.Auth(), Roster: r.group.Roster(),
		Serving: r.gate.Serving(), Stopping: r.gate.Stopping(), Importing: r.fetcher.importing(),
		HasLeader: r.raft.Leader() != raft.None, CutOff: r.gate.CutOff(), Diverged: r.diverged, PutsWait: r.putsWait(),
	}
}

// Submit takes a call whose command store.Check found to be of the given kind.
func (r *Replica) Submit(request *service.Call, kind store.Kind, now time.Duration) {
	r.advance(now)
	r.reports.NoteRequest(now)
	if request.RelayWait > 0 {
		r.clock.Relayed(request.RelayWait, r.now)
	}
	if !r.throttles(request, kind) {
		r.take(request, kind, now)
	}
}

// take is Submit for a call that is within its user's rate.
func (r *Replica) take(request *service.Call, kind store.Kind, now time.Duration) {
	if kind == store.Write && r.gate.Serving() && r.disks.PutsRefused(r.view()) {
		if refusal, refused := r.disks.Ration(r.view(), r.cannotLead(), request); refused {
			r.frontend.TurnAway(r.frontendView(), request, refusal)
			return
		}
	}
	r.frontend.Submit(r.frontendView(), request, kind, now)
}

func (r *Replica) stepFrontend() {
	r.stepThrottle(r.now)
	if r.frontend.Sweep(r.frontendView()) {
		saturated := r.health.Saturated(r.cfg.ID) || r.health.Saturated(r.raft.Leader())
		sync := r.view().QuorumSyncLatency(r.syncLatency(), r.limits.CallTimeout)
		r.frontend.SetConditions(sync, r.monitor.Link().AnswerWait, saturated, r.now)
		if renewalsAreStarved(r.view(), r.frontend, r.limits.CallTimeout) {
			r.frontend.Swamp(r.now)
		}
	}
	var leaderLink linkowner.Load
	if leader := r.raft.Leader(); leader != r.cfg.ID {
		leaderLink = r.health.Link(leader)
	}
	r.intake.Step(r.monitor.Link().Load, leaderLink, len(r.group.Peers()), r.now)
	r.frontend.SetWriteRate(r.frontendView(), r.disks.QuorumWriteRate(r.view()))
	r.frontend.Step(r.frontendView())
	r.due(r.intake.ReviewAt())
	r.frontend.StepReadRounds(r.frontendView())
}

func (r *Replica) syncLatency() time.Duration {
	return r.syncs.Latency(r.walQueue.Delay(r.now), r.walQueue.Syncing(r.now))
}

func (r *Replica) forward(batch *wire.Batch) {
	encoded := batch.Encode()
	leader := r.group.Peer(r.raft.Leader())
	if leader == nil {
		r.intake.Sent(len(encoded), len(r.group.Peers()), 0)
		r.takeBatch(proposer.Forwarded{Batch: encoded, Applied: r.applied()})
		return
	}
	m := &wire.Message{Forward: encoded, Applied: r.applied()}
	if v := r.view(); batch.Calls() > 0 && r.spreader.WorthCopying(v, r.monitor.Link(), len(encoded)) {
		c := &wire.Copy{Incarnation: batch.Incarnation, Number: batch.Number, Data: encoded}
		m.Holders = r.spread(c)
	}
	sends := max(len(m.Holders), 1)
	r.intake.Sent(len(encoded), sends, len(r.group.Peers())-sends)
	r.send(leader, wire.Log, m)
}

// putsWait reports whether puts are held back for want of disk space. It is asked for every call, so the usual answer comes first.
func (r *Replica) putsWait() bool {
	return r.disks.PutsRefused(r.view()) && r.disks.PutsWait(r.view(), r.cannotLead())
}

// Relays is to be told of relays' pings, and of the ends of their connections.
func (r *Replica) Relays() *lease.Relays { return r.clock.Relays() }
