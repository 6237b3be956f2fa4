package leaseclock

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// journal/lease-clock.md has the measurements.
const (
	// TickEvery is how often the logged clock advances while there are leases. A lease ends up to that much late,
	// which is a tenth of the shortest TTL.
	TickEvery = 100 * time.Millisecond
	// idleTickEvery is the same while there are none. Ticks then only trim the history and show that the log moves.
	// A tick that counts more would pass for a stall in package lease.
	idleTickEvery = lease.UsualTickMillis * time.Millisecond

	// A backlog of expiries gets up to promptExpiryTicks further ticks for each commit, and one more for each
	// expiryTickTakes that a commit waits for links and disks. Ending 5,000 leases took 11 to 12 ms, so
	// expiryTickTakes is about what a full tick takes, and the further ticks fill time that the state loop would spend waiting.
	promptExpiryTicks = 7
	expiryTickTakes   = 2 * time.Millisecond
	// expiryTarget is how soon a backlog should be gone: the shortest TTL. A backlog that would be gone anyway gets no further ticks.
	expiryTarget = time.Second
)
