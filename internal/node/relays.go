package node

import (
	"encoding/binary"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
)

// HeardRelay implements service.RelayFollower.
func (n *node) HeardRelay(renewer uint64) {
	if n.looping.Load() {
		n.inbox.Offer(event{do: func(now time.Duration) { n.replica.Relays().Heard(renewer, now) }}, queue.ItemOverhead)
	}
}

// LostRelay implements service.RelayFollower.
func (n *node) LostRelay(renewer uint64) {
	if n.looping.Load() {
		n.inbox.Force(event{do: func(now time.Duration) { n.replica.Relays().Gone(renewer, now) }})
	}
}

// HeardOfSilentRelays implements service.RelayFollower.
func (n *node) HeardOfSilentRelays(renewers []uint64) {
	if n.looping.Load() {
		n.inbox.Offer(event{do: func(now time.Duration) { n.replica.Relays().HeardOf(renewers, now) }}, queue.ItemOverhead+binary.Size(renewers))
	}
}
