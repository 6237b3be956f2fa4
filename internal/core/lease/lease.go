// Package lease keeps leases and their time. A Table holds the deadlines and says which lease ends next, a
// Timekeeper says how much time a leader may log, and a Gathering packs renewals into sets for the log.
//
// Deadlines are in milliseconds of the logged clock, which is the sum of the ticks in the log.
// The package does no I/O and reads no clock.
package lease

import "github.com/quarrystone/steadyhand/internal/base/splitmix"

// These are part of the state machine: replicas that disagree on them diverge.
const (
	// UsualTickMillis is the most that a tick counts while commits are prompt. It is also the most that any tick
	// counts against a lease that was renewed since the one before, since that time may be from before the renewal.
	UsualTickMillis = 500
	// LongestTickMillis is the most that a tick counts, however slow commits are. No call waits so long for one.
	LongestTickMillis = 10_000
	// SlackMillis is added to every TTL. It covers the tick that follows a renewal, and a clock that gains gainMillis.
	SlackMillis = UsualTickMillis + gainMillis

	// Over one TTL the leader's clock may gain gainMillis, or gainPerSecond for each second if that is more.
	gainMillis    = 500
	gainPerSecond = 5
)

// A Lease is the replicated state of one lease, without its keys.
type Lease struct {
	ID       int64
	TTL      int64 // in seconds
	Deadline int64
	Renewal  Stamp  // the latest, or zero
	Owner    uint32 // the user who granted it, or 0
	// Scaled says that the deadline's allowance for a fast clock grows with the TTL, as it does from edition 3 of the rules.
	Scaled bool
	// Chosen says that a client chose the ID, which may therefore be granted again.
	Chosen bool
	// Reprieves is how often the deadline has been put off for a Stall or a silent relay, since the latest renewal.
	Reprieves uint8
}

// A Stamp places a renewal among those of its sender. A renewal is hedged and sent again like any command, and
// the stamp keeps a copy that was held up from prolonging a lease that has been abandoned since.
type Stamp struct{ Sender, Sequence uint64 }

// userMask is the part of a Sender that names its user, or is zero while authentication is off. The rest is of its session.
const userMask = 1<<24 - 1

// NewStamp makes the user part of the sender, so that nobody can make another's renewals pass for old copies.
func NewStamp(session, sequence uint64, user uint32) Stamp {
	return Stamp{Sender: session*splitmix.Gamma&^userMask | uint64(user)&userMask, Sequence: sequence}
}

// Covers reports whether a renewal with this stamp was made no sooner than one with the other.
func (s Stamp) Covers(other Stamp) bool {
	sameSession := s.Sender&^userMask == other.Sender&^userMask
	// Authentication may be switched on or off between two copies.
	sameUser := s.Sender == other.Sender || s.Sender&userMask == 0 || other.Sender&userMask == 0
	return s != Stamp{} && other != Stamp{} && sameSession && sameUser && s.Sequence >= other.Sequence
}

// span is the time from a renewal to the deadline.
func (l *Lease) span() int64 {
	gain := int64(gainMillis)
	if l.Scaled {
		gain = max(gain, l.TTL*gainPerSecond)
	}
	return l.TTL*1000 + UsualTickMillis + gain + int64(l.Reprieves)*reprieveMillis
}

// RenewedAt is when it was last renewed, or else granted.
func (l *Lease) RenewedAt() int64 { return l.Deadline - l.span() }

// SecondsLeft is what remains of the TTL at a time, rounded down.
func (l *Lease) SecondsLeft(clock int64) int64 { return max(l.RenewedAt()+l.TTL*1000-clock, 0) / 1000 }

func (l *Lease) hash() uint64 {
	extras := uint64(l.Owner)*uint64(l.ID) + l.Renewal.Sender*(2*l.Renewal.Sequence+1)
	return splitmix.Hash(uint64(l.ID), uint64(l.TTL), uint64(l.Deadline)) + extras
}

func (l *Lease) grantHash() uint64 { return splitmix.Hash(uint64(l.ID), uint64(l.TTL)) }
