package lease

import "slices"

// These are part of the state machine.
const (
	// A lease is reprieved in steps, so that it ends soon after the reason has gone.
	reprieveMillis = 500
	// LongestLagMillis is the most by which expiry waits for renewals that may be on their way.
	LongestLagMillis = 5000
)

// Reprieve puts off the end of a lease that Expiring has just yielded, and reports whether it did. It does if the lease has
// run out only by a recent Stall. It also does if one of some relays renewed it last, while its reprieves and the lag of
// this tick come to no more than LongestLagMillis.
func (t *Table) Reprieve(id int64, relays []uint64, lagMillis int64) bool {
	if len(relays) == 0 && len(t.stalls) == 0 {
		return false
	}
	slot := t.slots.Get(id)
	l := t.records.checked(slot).Lease
	gained := int64(l.Reprieves) * reprieveMillis
	renewedIt := func(session uint64) bool { return l.Renewal.Covers(NewStamp(session, 0, 0)) }
	steps := int64(1)
	switch {
	case l.Deadline-gained+t.stalls.since(l.RenewedAt()) > t.clock:
		steps += (t.clock - lagMillis - l.Deadline) / reprieveMillis
	case gained+reprieveMillis+lagMillis > LongestLagMillis || !slices.ContainsFunc(relays, renewedIt):
		return false
	}
	l.Reprieves += uint8(steps)
	l.Deadline += steps * reprieveMillis
	t.prolong(slot, l)
	t.file(slot)
	return true
}
