// Package lessor owns the store's leases: their deadlines, who was granted each, the latest that expired, and their
// encoding in an export. It knows nothing of keys. The store lists each lease's keys, and deletes them when the lease ends.
//
// A Lessor adds to a lease.Table what the state machine needs around it, and belongs to the store's goroutine.
//
// Invariants:
//   - The table's clock is the store's logged clock. Only Tick moves it, and only Clear and Import replace it.
//   - The leases and their holders are replicated: they are in Hash and in every export.
//   - The log of expiries is local. It is for operators, and no command's result depends on it.
//
// The life of one lease, as the store drives it:
//
//	l.Grant(lease.Lease{ID: 7, TTL: 10}, false)
//	l.RecordHolder(7, user, client)
//	l.Renew(7, stamp, true)
//	l.Tick(elapsed, true) // for each tick in the log, and then:
//	for id := range l.Expiring(l.Clock(), order, prefetch) {
//		l.NoteExpiry(id, index, keys, firstKey)
//		l.Remove(id)
//	}
//	l.EndTick(l.Clock())
package lessor

import "github.com/quarrystone/steadyhand/internal/core/lease"

const (
	// leaseOverhead is the memory of a lease, which lives on the Go heap.
	leaseOverhead = 160
	// It may take a little more, and one that has keys, or an owner, is in more indexes.
	moreLeaseBytes, keyedLeaseBytes, ownedLeaseBytes = 8, 128, 72
	// UncountedBytes of that, which is enough for 40,000 leases, are part of the program's own memory.
	UncountedBytes = 8 << 20
)

// A Lessor is one store's leases. Clear makes the zero value ready for use.
type Lessor struct {
	*lease.Table
	expiries expiries
}

// Clear drops every lease, and sets the clock. The log of expiries stays.
func (l *Lessor) Clear(clock int64) { l.Table = lease.NewTable(clock) }

// Tick advances the clock. With noteStall, a long tick is remembered as a stall, which ends no lease.
func (l *Lessor) Tick(millis int64, noteStall bool) {
	l.Advance(millis)
	if noteStall {
		l.NoteTick(l.Clock()-millis, l.Clock())
	}
}

// SecondsLeft answers a client's question about a lease, which also asks that it end early if it is in a backlog.
// Ceiling is the lease.Ceiling of the leader that confirmed the read.
func (l *Lessor) SecondsLeft(id, ceiling int64) (left, granted int64, found bool) {
	asked, found := l.Get(id)
	if !found {
		return 0, 0, false
	}
	l.Want(id)
	// The slack covers one usual tick that is still to come.
	return asked.SecondsLeft(max(l.Clock(), ceiling-lease.UsualTickMillis)), asked.TTL, true
}

// Footprint estimates the memory that the leases take.
func (l *Lessor) Footprint() int64 {
	more := l.Len()*moreLeaseBytes + l.Keyed()*keyedLeaseBytes + l.Owned()*ownedLeaseBytes + l.holdersBytes(holderOverhead)
	return int64(l.Len()*leaseOverhead + max(more-UncountedBytes, 0))
}
