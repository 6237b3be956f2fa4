package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing"
)

// A sidecar is a relay on its clients' own machine, and their only endpoint. A fleet has as many sidecars as machines,
// and each shares its clients' fate. So to its upstream a sidecar is an ordinary client:
//
//   - It holds two connections, or three over TLS, and more only while it is busy or those are silent. Other relays hold one to every endpoint.
//   - It sends no reports. No replica lists it, judges it, or spares the leases behind it when its machine dies.
//   - A call waits while no connection can take it. Other relays refuse it, so that its client tries another.
//   - So does a watch. And a list of the members names only the sidecar's URLs, so that no client goes round it.

// connections is how many links the relay holds at least. While the poll for the first cluster is undecided it wants more.
func (r *Relay) connections(isPolling bool) int {
	switch {
	case !r.cfg.Sidecar:
		return routing.All
	case isPolling:
		return api.PolledEndpoints
	}
	return routing.LeastConnections
}

// hasNoUpstream reports whether no link can take a call.
func (r *Relay) hasNoUpstream() bool { return r.policy.Best() >= routing.Silent }

// mayAwaitLink reports whether c is still to be held, and not refused, while the relay has no upstream.
// The refusal comes before the deadline, so that the client learns that nothing was applied.
func (r *Relay) mayAwaitLink(c *call) bool {
	timeout := min(cmp.Or(c.Timeout, againFor), againFor)
	return r.cfg.Sidecar && r.ctx.Err() == nil && r.now.Sub(c.takenAt) < timeout-timeout/service.LatePart
}

// keepLinks has the policy close no spare link that is in the middle of a response in fragments, since no other could finish it.
func (r *Relay) keepLinks() {
	for _, v := range r.voters {
		if r.cfg.Sidecar && v.link != nil {
			r.policy.Keep(v.route, r.watches.IsFragmenting(watchLink{r, v.link}))
		}
	}
}

// pingWatchedRelays pings each relay that has any of a sidecar's watches. A replica that freezes is soon named in its peers'
// notices, but nobody speaks of a relay, and a watch that gets no events would otherwise be left there for seconds.
func (r *Relay) pingWatchedRelays() {
	for _, v := range r.voters {
		l := v.link
		if !r.cfg.Sidecar || l == nil || owesPing(v) || !r.isWatchedRelay(l) {
			continue
		}
		// The tick is later than this while the sidecar rests, and earlier while it is busy.
		if r.clock() >= max(l.pingedAt, l.lastHeard())+tickEvery {
			l.pingedAt = r.clock()
			l.enqueue(api.Kind_KIND_PING, &api.Request{})
		}
	}
}

// owesPing reports whether nothing has come from v since pingWatchedRelays pinged it.
func owesPing(v *voter) bool { return v.link != nil && v.link.pingedAt > v.link.lastHeard() }

// awaitsPing reports whether v owes an answer to a ping, or is a relay that has sent events since its last. A stream of events
// that stops may have frozen, and leaves a backlog that grows until that is found out. So it is pinged once before the sidecar rests.
func (r *Relay) awaitsPing(v *voter) bool {
	l := v.link
	return owesPing(v) || l != nil && l.watchDataAt > l.pingedAt && r.isWatchedRelay(l)
}

func (r *Relay) isWatchedRelay(l *link) bool {
	return len(l.notice.GetMembers()) == 0 && r.watches.Uses(watchLink{r, l})
}

// stateForWatches is l's state, but no better than Slow while it has left a ping unanswered for long.
func (r *Relay) stateForWatches(l *link) routing.State {
	state := l.voter.route.State()
	if owesPing(l.voter) && r.clock() >= l.pingedAt+l.meter.timeout() {
		return max(state, routing.Slow)
	}
	return state
}

// nextTick returns how long the loop's periodic work can wait. Waking costs a sidecar at rest more than all else that it does.
func (r *Relay) nextTick() time.Duration {
	if r.cfg.Sidecar && r.room.Total() == 0 && len(r.calls) == 0 && !r.hasNoUpstream() && !slices.ContainsFunc(r.voters, r.awaitsPing) {
		return idle.RoundEvery
	}
	return tickEvery
}

// stir wakes the process's periodic jobs. They watch for starvation and steer clients elsewhere, so a sidecar lets them sleep.
func (r *Relay) stir() {
	if !r.cfg.Sidecar {
		r.cfg.Idle.Stir()
	}
}
