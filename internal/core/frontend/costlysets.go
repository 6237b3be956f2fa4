package frontend

import (
	"math"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A renewal of many leases can cost more than is free, and the store never defers one. So its tenant is billed afterwards,
// and while that is in debt, its further ones take turns. They have a queue of their own, so that no other costly command delays them.

const (
	mostSetCost = api.MaxRenewed * store.MostRenewalCost
	// turnAllowance tells the other frontends that a batch of renewals is one call's turn.
	turnAllowance = math.MaxInt64
)

// mostExcess is negative for a renewal of a few leases, which therefore never waits.
func mostExcess(c *api.Command) int64 {
	return int64((1+api.FurtherOf(c.Body).Len())*store.MostRenewalCost - store.FreeCost(len(c.Body)))
}

// lineOfSet divides a connection into a few lines, since it may be a relay's, and one worker's flood must not cost
// the others their leases. The tenant's share is the same however many it uses.
func (c *call) lineOfSet() share.Holder {
	const origins, lineShift = 16, 59
	h, full := c.Holder(), min(api.FurtherOf(c.Command.Body).Len()/api.MaxRenewed, 1)
	h.Client ^= (uint64(c.Origin%origins)<<1 | uint64(full)) << lineShift
	return h
}

// deferSet makes a renewal wait for its turn if it must, and reports whether it did.
func (f *Frontend) deferSet(c *call) bool {
	if c.turn.Granted() || mostExcess(c.Command) <= 0 || !f.costlySets.InDebt(c.lineOfSet(), f.view.Now) {
		return false
	}
	c.paced = true
	f.costlySets.Push(c.lineOfSet(), c)
	f.again()
	return true
}

// stepCostlySets sends the next of those in a batch of its own, if its turn has come.
func (f *Frontend) stepCostlySets() {
	at, waiting := f.costlySets.Next(f.view.Now)
	if !waiting || !f.view.HasLeader || f.view.Importing || f.windowBytes(admission.Renewal) <= 0 || !f.due(at) {
		return
	}
	f.again()
	c, turn := f.costlySets.PopAtMost(mostExcess(f.costlySets.Peek().Command), f.view.Now)
	var renewals lease.Gathering
	c.turn, c.span, c.forwarded = turn, renewals.Add(c.Command), true
	f.number++
	batch := &wire.Batch{Incarnation: f.cfg.Incarnation, Number: f.number, Renewals: renewals.Sets(), CostAllowance: turnAllowance}
	f.sendBatch(batch, []*call{c}, admission.Bytes{admission.Renewal: c.bytesInSet()})
}

// billSet records the cost of one of this frontend's renewals.
func (f *Frontend) billSet(c *call, set store.Renewed) {
	excess := max(set.Cost(c.span.From, c.span.To)-int64(store.FreeCost(len(c.Command.Body))), 0)
	c.cost += excess
	if c.turn.Granted() {
		f.costlySets.Spent(c.turn, excess, f.view.Now)
		c.turn = pace.Turn{}
	} else if excess > 0 {
		f.costlySets.Bill(c.Tenant, excess, f.view.Now)
	}
}

// noteOthersTurn records the cost of another frontend's renewals, if they had a turn.
func (f *Frontend) noteOthersTurn(b *wire.Batch, sets []store.Renewed) {
	if b.CostAllowance != turnAllowance {
		return
	}
	for _, set := range sets {
		leases := len(set.TTLs)
		f.costlySets.Spent(pace.Turn{}, max(set.Cost(0, leases)-int64(store.FreeCost(8*leases)), 0), f.view.Now)
	}
}
