package relay

import (
	"encoding/binary"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// This file follows the relays that send to this one, since no replica hears their pings. See lease.Relays.

// HeardRelay implements service.RelayFollower.
func (r *Relay) HeardRelay(renewer uint64) {
	r.inbox.Offer(event{do: func() { r.behind.Heard(renewer, r.clock()) }}, queue.ItemOverhead)
}

// LostRelay implements service.RelayFollower.
func (r *Relay) LostRelay(renewer uint64) {
	r.inbox.Force(event{do: func() { r.behind.Gone(renewer, r.clock()) }})
}

// HeardOfSilentRelays implements service.RelayFollower.
func (r *Relay) HeardOfSilentRelays(renewers []uint64) {
	r.inbox.Offer(event{do: func() { r.behind.HeardOf(renewers, r.clock()) }}, queue.ItemOverhead+binary.Size(renewers))
}

// silentRelays returns those that are silent, or would be before the next ping, so that passing the news on costs a lease no time.
// This relay's own pauses count as their silence, since their renewals have then waited here.
func (r *Relay) silentRelays() []uint64 {
	return r.behind.Awaited(new(lease.Timekeeper), r.clock()+lease.RelayPingInterval)
}
