package share

import (
	"sync"
	"time"
)

const (
	// Strangers may have one part in strangersTimePart of one processor, and save up strangersBurst.
	strangersTimePart = 20
	strangersBurst    = 50 * time.Millisecond

	// These overestimate what it takes to read, parse, log and refuse a request.
	requestCost = 20 * time.Microsecond
	byteCost    = 20 * time.Nanosecond
)

// An Allowance is the time that a server gives to all strangers together: 2,500 small requests or
// 2.5 MB a second. The zero value is ready, and it is safe for concurrent use.
type Allowance struct {
	mu        sync.Mutex
	paidUntil time.Time
}

// Spend counts a request of some size, and returns how long the server must wait before it handles
// that request or reads more from its connection. Connections that each wait like this are served in turn.
func (a *Allowance) Spend(now time.Time, bytes int) (wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	wait = a.debt(now)
	a.charge(bytes)
	return wait
}

// SpendWithin is like Spend, but counts nothing and reports false if the wait would be over longest. So
// a flood of connections cannot run up a debt that outlasts it.
func (a *Allowance) SpendWithin(now time.Time, bytes int, longest time.Duration) (wait time.Duration, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	wait = a.debt(now)
	if wait > longest {
		return 0, false
	}
	a.charge(bytes)
	return wait, true
}

// TrySpend is for a server that cannot wait. It counts the request only if no wait is needed, and
// reports whether that was so.
func (a *Allowance) TrySpend(now time.Time, bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.debt(now) > 0 {
		return false
	}
	a.charge(bytes)
	return true
}

func (a *Allowance) debt(now time.Time) time.Duration {
	if earliest := now.Add(-strangersBurst * strangersTimePart); a.paidUntil.Before(earliest) {
		a.paidUntil = earliest
	}
	return max(a.paidUntil.Sub(now), 0)
}

func (a *Allowance) charge(bytes int) {
	a.paidUntil = a.paidUntil.Add((requestCost + time.Duration(bytes)*byteCost) * strangersTimePart)
}
