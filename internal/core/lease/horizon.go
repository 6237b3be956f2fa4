package lease

import "time"

// LongestUnreadMillis is the most by which unread input can put off the expiry of a lease. It is part of the state machine.
const LongestUnreadMillis = 30_000

const LongestUnread = LongestUnreadMillis * time.Millisecond

// A Horizon says how far expiry must lag so that it passes no renewal that waits unread at a replica, or in a relay.
// Times are offsets on this replica's monotonic clock. The zero value is ready.
//
// Unread input counts only if it has waited since a time when most replicas were saturated. At any other time
// a holder has a better replica to turn to, and a slow minority must not keep dead holders' locks.
type Horizon struct {
	overloadedAt  time.Duration // zero if never
	wait, relayed peak
}

// Overloaded is told that most replicas are saturated.
func (h *Horizon) Overloaded(now time.Duration) { h.overloadedAt = now }

// Unread is told how long input has waited at some replica. That counts for returnWithin,
// in which what has just been read can reach the log, and a starved replica can report again.
func (h *Horizon) Unread(wait, now time.Duration) {
	cameInOverload := h.overloadedAt != 0 && now-wait <= h.overloadedAt
	if cameInOverload && wait >= h.wait.at(now) {
		h.wait.note(wait, now+returnWithin)
	}
}

// Lag is twice the longest wait, since behind a full socket as much again may wait in its sender.
func (h *Horizon) Lag(now time.Duration) time.Duration { return min(2*h.wait.at(now), LongestUnread) }

// Relayed is told how long a renewal that has just come had waited in a relay. Others may wait there still.
func (h *Horizon) Relayed(wait, now time.Duration) {
	if wait >= h.relayed.at(now) {
		h.relayed.note(wait, now+returnWithin)
	}
}

// RelayWait is the longest such wait of late.
func (h *Horizon) RelayWait(now time.Duration) time.Duration { return h.relayed.at(now) }
