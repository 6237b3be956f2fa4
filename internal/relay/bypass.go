package relay

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing"
)

// A bypass takes late renewals round links that are clogged; see routing.Router.Clogged. It is a sidecar
// within the relay, which carries nothing else. A renewal goes both ways under one identity, and the first result ends it.
type bypass struct {
	*Relay
	stop   context.CancelFunc
	usedAt time.Duration
}

// tendBypass runs at each tick. The links to a replica's peers have an owner of their own, and need no bypass.
func (r *Relay) tendBypass() {
	if b := r.bypass; b != nil && (r.clock()-b.usedAt >= routing.BypassIdle || r.poll.Open()) {
		r.closeBypass()
	}
	if r.isBypass || r.cfg.Greet != nil || r.poll.Open() {
		return
	}
	var late []*call
	for _, c := range r.calls {
		if c.lane == renewalLane && !c.bypassed && r.now.Sub(c.takenAt) >= routing.CloggedAfter {
			late = append(late, c)
		}
	}
	if len(late) == 0 {
		return
	}
	if r.reportHeard(); r.policy.Clogged(int(r.room.Total()), r.clock()) {
		for _, c := range late {
			r.renewByBypass(c)
		}
	}
}

func (r *Relay) renewByBypass(c *call) {
	if r.bypass == nil && !r.openBypass() {
		return
	}
	b := r.bypass
	b.usedAt, c.bypassed, c.MayRun = r.clock(), true, true
	waited := r.now.Sub(c.takenAt)
	again := &service.Call{
		Command: proto.CloneOf(c.Command), Tenant: c.Tenant, Client: c.Client, From: c.From, Repeat: true,
		Done: func(a service.Answer) {
			served := b.published.Load()
			history := api.History{Cluster: served.ClusterID, ID: served.HistoryID}
			r.inbox.Force(event{do: func() {
				if c.Call != nil && a.Err == nil && !history.Differs(r.history) {
					r.answer(c, a)
				}
			}})
		},
	}
	if c.Timeout > 0 {
		again.Timeout = max(c.Timeout-waited, time.Millisecond)
	}
	if c.Scope != (api.Scope{}) {
		again.Receipt = r.receiptFor(c.Command.Credential, c.Scope)
	}
	b.submitAlone(&call{Call: again, lane: renewalLane, gatheredOver: waited + c.gatheredOver})
}

// openBypass starts one in the relay's own history.
func (r *Relay) openBypass() bool {
	inner, err := New(Config{
		Endpoints: slices.Concat(r.cfg.Endpoints, r.directory.Found), TLS: r.cfg.TLS, Zone: r.cfg.Zone, Sidecar: true,
		Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return false
	}
	inner.isBypass, inner.history, inner.ancestry, inner.ledAt = true, r.history, r.ancestry, r.ledAt
	inner.poll.Close()
	ctx, stop := context.WithCancel(r.ctx)
	r.bypass = &bypass{Relay: inner, stop: stop}
	r.running.Go(func() { inner.Run(ctx) })
	return true
}

func (r *Relay) closeBypass() {
	if r.bypass != nil {
		r.bypass.stop()
		r.bypass = nil
	}
}
