package wholenode

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// Promise 6 lets expiry lag by longestExpiryLag after slow commits, and for etcd's client if the relay that renewed
// the lease falls silent. A replica that forwards counts as a relay.
const longestExpiryLag = 5 * time.Second

// expiryLags says how late each abandoned lease may end. It is safe for concurrent use.
//
// Even with a sound majority, promise 6 lets every lease end late by as long as any renewal has waited in a relay, or at a
// healthy replica. No client can measure that, since it does not see a copy that its hedge has overtaken. So the lag is taken
// from the leader's ticks, but only as far as faults can account for it. A tick that goes far beyond that fails the run.
type expiryLags struct {
	mu       sync.Mutex
	allowed  map[int64]time.Duration // by lease
	latest   map[int]followedLease   // by client
	troubles []trouble
}

type followedLease struct {
	id      int64
	relayed bool // its renewals are etcd's, which a relay or a forwarding replica may pass on
}

// A trouble lasts from the start of a round of faults until every server serves again.
type trouble struct{ from, to time.Duration }

func newExpiryLags() *expiryLags {
	return &expiryLags{allowed: map[int64]time.Duration{}, latest: map[int]followedLease{}}
}

// follow gives a lease the longest lag of any tick from now until the client's next lease.
// A relayed lease gets longestExpiryLag instead, if there is trouble in that time.
func (e *expiryLags) follow(client int, lease int64, relayed bool, now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.latest[client] = followedLease{lease, relayed}
	if relayed && e.troubled(now) > 0 {
		e.allowed[lease] = longestExpiryLag
	}
}

func (e *expiryLags) troubleBegins(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.troubles = append(e.troubles, trouble{now, math.MaxInt64})
	for _, lease := range e.latest {
		if lease.relayed {
			e.allowed[lease.id] = longestExpiryLag
		}
	}
}

func (e *expiryLags) troubleEnds(now time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.troubles[len(e.troubles)-1].to = now
}

// troubled returns how much of the last callTimeout had faults. That is longer than the
// longest lag together with the 2.5 s for which a replica remembers a wait.
func (e *expiryLags) troubled(now time.Duration) (sum time.Duration) {
	for _, t := range e.troubles {
		sum += max(min(t.to, now)-max(t.from, now-callTimeout), 0)
	}
	return sum
}

// ticked is told the lag in a leader's tick, and returns an error if that puts off a lease for no reason.
func (e *expiryLags) ticked(lag, now time.Duration) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	troubled := e.troubled(now)
	for _, lease := range e.latest {
		e.allowed[lease.id] = max(e.allowed[lease.id], min(lag, troubled, longestExpiryLag))
	}
	// A slow commit is allowed for twice over. A lease ends about a second late with no lag, which leaves half of the grace.
	if len(e.latest) > 0 && lag > 2*troubled+checker.ExpiryGrace/2 {
		return fmt.Errorf("its tick puts off expiry by %v, although only %v of the last %v had faults", lag, troubled, callTimeout)
	}
	return nil
}

func TestALeaseIsAllowedOnlyTheLagThatTicksAndFaultsBothShow(t *testing.T) {
	const s = time.Second
	e, lease := newExpiryLags(), int64(0)
	want := func(what string, lag, now, allowed time.Duration, fails bool) {
		lease++
		e.follow(0, lease, false, now)
		if err := e.ticked(lag, now); e.allowed[lease] != allowed || (err != nil) != fails {
			t.Errorf("%s, a tick with a lag of %v allows %v and returns %v; want %v, and failure: %v", what, lag, e.allowed[lease], err, allowed, fails)
		}
	}
	want("before any fault", 2*s, s, 0, true)
	e.troubleBegins(2 * s)
	want("1 s into a fault", 3*s, 3*s, s, false)
	want("1 s into a fault", 4*s, 3*s, s, true)
	want("well into it", 2*s, 9*s, 2*s, false)
	want("well into it", 7*s, 10*s, longestExpiryLag, false)
	e.troubleEnds(10 * s)
	want("just after it", 3*s, 12*s, 3*s, false)
	want("long after it", 2*s, 20*s, 0, true)
	if e.allowed[1] != 0 {
		t.Errorf("a lease that had ended was allowed %v by later ticks", e.allowed[1])
	}
}

func TestARelayedLeaseIsAllowedTheLongestLagOnlyAroundAFault(t *testing.T) {
	const s = time.Second
	e := newExpiryLags()
	e.follow(0, 1, true, s)
	e.follow(0, 2, true, 4*s)
	e.troubleBegins(5 * s)
	e.follow(0, 3, true, 7*s)
	e.troubleEnds(8 * s)
	e.follow(0, 4, true, 8*s+callTimeout)
	if want := map[int64]time.Duration{2: longestExpiryLag, 3: longestExpiryLag}; !maps.Equal(e.allowed, want) {
		t.Errorf("got %v, want %v", e.allowed, want)
	}
}
