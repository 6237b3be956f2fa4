package node

import "time"

// HeardRelay implements service.RelayFollower.
func (n *node) HeardRelay(renewer uint64) {
	if n.looping.Load() {
		n.inbox.Offer(event{do: func(now time.Duration) { n.replica.Relays().Heard(renewer, now) }}, eventOverhead)
	}
}

// LostRelay implements service.RelayFollower.
func (n *node) LostRelay(renewer uint64) {
	if n.looping.Load() {
		n.inbox.Force(event{do: func(now time.Duration) { n.replica.Relays().Gone(renewer, now) }})
	}
}
