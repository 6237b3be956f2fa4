package leaseclock

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// A renewal that was sent in time may still be waiting: in a relay, in a socket, or in a frontend. This file gathers
// how long, so that expiry can lag behind the clock by as much.

// Relays is to be told of relays' pings, and of the ends of their connections.
func (c *Clock) Relays() *lease.Relays { return &c.relays }

// silentRelays returns those whose leases a tick should spare. A relay may be connected only to followers or standbys.
func (c *Clock) silentRelays(v group.View) []uint64 {
	var reported []uint64
	for _, p := range v.Peers() {
		if p.Present(v.Now) {
			reported = append(reported, p.Report.SilentRelays...)
		}
	}
	return c.relays.ToSpare(&c.timekeeper, reported, v.Now)
}

// Relayed is told how long a call waited in a relay.
func (c *Clock) Relayed(wait, now time.Duration) { c.horizon.Relayed(wait, now) }

// NoteUnread is told how long clients' input has waited in this replica's sockets, and takes the same from each voter's report.
func (c *Clock) NoteUnread(v group.View, wait time.Duration) {
	if v.Health.MostSaturated() {
		c.horizon.Overloaded(v.Now)
	}
	c.horizon.Unread(wait, v.Now)
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) {
			c.horizon.Unread(time.Duration(p.Report.UnreadWait), v.Now)
		}
	}
}

// expiryLag is how many milliseconds behind the clock leases should end. frontendWait is as Needs.RenewalWait.
func (c *Clock) expiryLag(v group.View, frontendWait time.Duration) int64 {
	if v.Health.MostSaturated() { // Renewals may then wait where nothing sees them, as in a new connection.
		return lease.LongestLagMillis
	}
	return min(max(c.renewalWait(v, frontendWait), c.timekeeper.Grace(v.Now)).Milliseconds(), lease.LongestLagMillis)
}

// renewalWait is how long renewals have waited at a majority of the voters, or at any replica that keeps up with the log, even a standby.
// Expiry lags by that much, so a lease outlasts a renewal that reached such a replica in time. A slow minority cannot delay it.
// The wait at a replica includes that in the relays that send to it.
func (c *Clock) renewalWait(v group.View, frontendWait time.Duration) time.Duration {
	own := frontendWait + c.horizon.RelayWait(v.Now)
	waits, inStep := []time.Duration{own}, own
	// Entries are applied from memory, so only the links keep a replica that is in step behind the leader.
	inStepWithin := idleTickEvery + 2*v.Health.UsualReply(v.Now)
	for _, p := range v.Peers() {
		if !p.Present(v.Now) {
			continue
		}
		wait := time.Duration(p.Report.RenewalWait + p.Report.RelayWait)
		if !p.Learner {
			waits = append(waits, wait)
		}
		copiesState := p.Report.KeepAfter != 0 // and so forwards nothing
		if !copiesState && !v.Health.Slow(p.ID) && v.LagOf(p.Report.Applied) < inStepWithin {
			inStep = max(inStep, wait)
		}
	}
	slices.Sort(waits)
	return max(waits[(len(waits)-1)/2], inStep)
}
