package checker

import (
	"slices"
	"time"
)

const (
	// ExpiryGrace is how much time with a healthy quorum an abandoned lease may outlive its TTL.
	ExpiryGrace = 2 * time.Second

	// The history itself shows when there was a healthy quorum: in each slot during which some
	// write was sent that was acknowledged promptly.
	healthSlot  = 100 * time.Millisecond
	promptWrite = 50 * time.Millisecond
)

type lease struct {
	ttl       time.Duration
	safeUntil time.Duration // a TTL after the last acknowledged renewal was sent
	abandoned time.Duration // when the last renewal was answered; forever if one never was
	gone      time.Duration // when a renewal was first told that the lease was gone
	reported  bool
}

type leaseBook struct {
	byID    map[int64]*lease
	ofValue map[uint64]int64
	slots   map[time.Duration]bool
	healthy []time.Duration // the starts of the healthy slots, in order
}

func newLeaseBook() leaseBook {
	return leaseBook{byID: map[int64]*lease{}, ofValue: map[uint64]int64{}, slots: map[time.Duration]bool{}}
}

func (b *leaseBook) collect(o *Op) {
	if o.writes() && o.Outcome == OK && o.Done-o.Sent <= promptWrite {
		b.slots[o.Sent.Truncate(healthSlot)] = true
	}
	if o.Lease == 0 {
		return
	}
	l := b.byID[o.Lease]
	if l == nil {
		l = &lease{gone: forever}
		b.byID[o.Lease] = l
	}
	switch {
	case o.puts():
		b.ofValue[o.Value] = o.Lease
	case o.Kind != Renew:
	case o.Outcome == OK:
		l.ttl = max(l.ttl, o.TTL)
		l.safeUntil = max(l.safeUntil, o.Sent+o.TTL)
		l.abandoned = max(l.abandoned, o.Done)
	case o.Outcome == Unknown:
		l.abandoned = forever // it may be applied at any time
	default:
		l.gone = min(l.gone, o.Done)
	}
}

func (b *leaseBook) index() { b.healthy = sortedKeys(b.slots) }

// holding returns the lease that a value was attached to.
func (b *leaseBook) holding(value uint64) (*lease, bool) {
	id, ok := b.ofValue[value]
	return b.byID[id], ok
}

// healthyTime is the length of the healthy slots that lie wholly between two times, less
// the outages within them.
func (b *leaseBook) healthyTime(from, to time.Duration, outages []Outage) time.Duration {
	i, _ := slices.BinarySearch(b.healthy, from)
	j, _ := slices.BinarySearch(b.healthy, to-healthSlot)
	total := time.Duration(max(0, j-i)) * healthSlot
	for _, outage := range outages {
		for _, slot := range b.healthy[i:max(i, j)] {
			total -= max(0, min(outage.To, slot+healthSlot)-max(outage.From, slot))
		}
	}
	return total
}

// checkOverstay requires that a value which o saw does not belong to a lease long abandoned.
func (c *checker) checkOverstay(o *Op, value uint64) {
	l, leased := c.leases.holding(value)
	if !leased || l.ttl == 0 || l.reported {
		return
	}
	if lived := c.leases.healthyTime(l.abandoned, o.Sent, c.Outages); lived > l.ttl+ExpiryGrace+c.ExpiryLag[c.leases.ofValue[value]]+c.ClockError {
		l.reported = true
		c.fail(Leases, "%v found the key of a %v lease that was abandoned %v earlier, %v of it with a healthy quorum",
			o, l.ttl, o.Sent-l.abandoned, lived)
	}
}

// checkLeaseEnds requires that no lease was gone within a TTL of an acknowledged renewal.
// That also catches one that was renewed after it was gone.
func (c *checker) checkLeaseEnds() {
	for _, id := range sortedKeys(c.leases.byID) {
		if l := c.leases.byID[id]; l.gone < l.safeUntil-c.ClockError {
			c.fail(Leases, "lease %x was gone at %.6f s, %v before its acknowledged renewals allow", id, l.gone.Seconds(), l.safeUntil-l.gone)
		}
	}
}
