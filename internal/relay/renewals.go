package relay

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/relay/renewals"
)

// This file joins package renewals to the loop, for which a set is one call.

// freeRenewalBytes is the part of renewalBytes that needs no account for each holder. A healthy relay uses no more.
const freeRenewalBytes = renewalBytes / 4

func (r *Relay) newGatherer() *renewals.Gatherer {
	return renewals.New(renewals.Config{
		FreeBytes: freeRenewalBytes, Room: r.renewalRoom, Bytes: callBytes, Timeout: againFor, HandOn: r.enterSets,
		Alone: func(c *service.Call) { r.submitAlone(&call{Call: c, lane: renewalLane, isWrite: true}) },
	})
}

// mayJoinSet is false for a renewal with its client's own identity, since the voters know its late copies by that.
func (c *call) mayJoinSet() bool {
	return c.lane == renewalLane && c.isWrite && c.Command.Session == 0
}

// enterSets has sets wait for their turn. They go on growing until then.
func (r *Relay) enterSets(sets []*renewals.Set) {
	queue := func() {
		for _, set := range sets {
			r.queue(&call{Call: set.Call(), set: set, lane: renewalLane, isWrite: true, takenAt: r.now})
		}
	}
	if !r.inbox.Force(event{do: queue}) {
		for _, set := range sets {
			set.Call().Done(tooBusy)
		}
	}
}

// queue has a new call wait for its turn.
func (d *frontend) queue(c *call) { d.waiting[c.lane].Push(c.Holder(), c) }

// beginSet sends a set whose turn has come. All sets have one session, whatever their users, since none is ever opened for them.
func (r *Relay) beginSet(c *call) {
	oldest, latest := c.set.Seal()
	c.takenAt = r.now.Add(min(latest.Sub(r.now), 0)) // Any of them may have come since the loop read the clock.
	c.gatheredOver = max(c.takenAt.Sub(oldest), 0)
	r.hasRenewed = true
	c.Command.Session, c.Command.Sequence = r.renewer, r.lent.Begin()
	r.lent.Settle(c.Command.Sequence) // No result is kept.
	r.begin(c)
}

// loneRenewerFor replaces a user's lent session, for a renewal that is too costly for a set. Its lease must still count as this relay's.
func (d *frontend) loneRenewerFor(lent uint64) uint64 {
	if d.loneRenewers[lent] == 0 {
		d.loneRenewers[lent] = lease.SiblingSession(d.renewer, 1+len(d.loneRenewers))
	}
	return d.loneRenewers[lent]
}

// pingVoters tells them how this relay is, and once it has renewed any lease, that it is running. See lease.Relays.
func (r *Relay) pingVoters() {
	if r.cfg.Sidecar || r.clock() < r.pingAt {
		return
	}
	ping := &api.Request{Relay: r.tally.report(r.published.Load().Status), SilentRenewers: r.silentRelays()}
	if r.hasRenewed {
		ping.Renewer = r.renewer
	} else if ping.Relay == nil && ping.SilentRenewers == nil {
		return
	}
	r.pingAt = r.clock() + lease.RelayPingInterval
	for _, v := range r.voters {
		if v.link != nil && v.link.notice != nil {
			v.link.enqueue(api.Kind_KIND_PING, ping)
		}
	}
}
