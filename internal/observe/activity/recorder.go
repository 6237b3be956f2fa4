// Package activity keeps what one replica can tell an operator of who is using it: samples of its calls, the
// slowest and costliest of them, and a look at its leases and locks. docs/on-call.md says how that is shown.
//
// Calls are not counted by client or by key, since clients could then make a table grow. Each second keeps a priority
// sample instead (Duffield, Lund and Thorup): the calls whose weight, divided by a random fraction, is highest.
//
//   - Summed over any group of samples, the estimates of calls, bytes and work are unbiased. They are exact
//     in a second with up to samplesASecond calls.
//   - A call that is not kept costs a random number and three comparisons, with no lock, map or allocation.
//   - A sample has a fixed size, and a second a fixed number of them.
//   - A finished second never changes, so any goroutine may read it, and none can hold up the loop.
package activity

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const (
	// Samples are kept for window, and slow and costly calls for notableFor.
	window     = 10 * time.Second
	notableFor = 5 * time.Minute
	// notableASecond is how many clients' slow calls one second keeps, and how many clients' costly ones.
	notableASecond = 4
	slowTime       = 100 * time.Millisecond
	costlyWork     = 256 << 10
	// callWork is what any call counts as, beside its bytes and its cost at the store.
	callWork = 4 << 10
	// keyBytes is the length at which a key is cut off.
	keyBytes = 128
)

// A Recorder is a service.Recorder. The zero value is ready. Record and Advance are for one goroutine, and the rest for any.
type Recorder struct {
	began, now   time.Duration // of the present second
	sampler      sampler
	slow, costly worst
	totals       Totals

	finished atomic.Pointer[past]
}

// Totals count all the slow and costly calls, kept or not.
type Totals struct{ Slow, Costly uint64 }

// A past has the finished seconds, oldest first.
type past struct {
	sampled []second
	notable []second
	totals  Totals
}

type second struct {
	began, ended          time.Duration
	samples, slow, costly []sample
}

type sample struct {
	service.Expense
	at           time.Duration
	client       netip.AddrPort
	relay        netip.Addr
	user         uint32
	op           api.Op
	requestBytes int
	work         int64
	calls        float64 // that it stands for

	ranged    bool
	keyLength int // before the cut
	key       [keyBytes]byte
}

// Record implements service.Recorder.
func (r *Recorder) Record(c *service.Call, e service.Expense) {
	if !c.From.IsClient() {
		return
	}
	work := callWork + int64(len(c.Command.Body)+e.ResponseBytes) + e.Cost
	if s := r.sampler.offer(work); s != nil {
		r.fill(s, c, e, work)
	}
	if e.Took >= slowTime {
		r.totals.Slow++
		if s := r.slow.offer(c, int64(e.Took)); s != nil {
			r.fill(s, c, e, work)
		}
	}
	if work >= costlyWork {
		r.totals.Costly++
		if s := r.costly.offer(c, work); s != nil {
			r.fill(s, c, e, work)
		}
	}
}

func (r *Recorder) fill(s *sample, c *service.Call, e service.Expense, work int64) {
	key, ranged := request.Subject(c.Command.Op, c.Command.Body)
	*s = sample{
		Expense: e, at: r.now, user: c.Tenant.UserID(), op: c.Command.Op, requestBytes: len(c.Command.Body),
		work: work, calls: 1, ranged: ranged, keyLength: len(key),
	}
	s.client, s.relay = c.From.Addresses()
	copy(s.key[:], key)
}

// Advance is told the time, many times a second.
func (r *Recorder) Advance(now time.Duration) {
	r.now = now
	if now-r.began < time.Second {
		return
	}
	before := r.past()
	next := &past{sampled: after(before.sampled, now-window), notable: after(before.notable, now-notableFor), totals: r.totals}
	next.sampled = append(next.sampled, second{began: r.began, ended: now, samples: r.sampler.take()})
	if slow, costly := r.slow.take(), r.costly.take(); len(slow)+len(costly) > 0 {
		next.notable = append(next.notable, second{began: r.began, ended: now, slow: slow, costly: costly})
	}
	r.finished.Store(next)
	r.began = now
}

// after returns a copy of the seconds that ended after a time.
func after(seconds []second, at time.Duration) []second {
	return slices.DeleteFunc(slices.Clone(seconds), func(s second) bool { return s.ended <= at })
}

func (r *Recorder) past() *past { return cmp.Or(r.finished.Load(), new(past)) }

// Totals lags by up to a second.
func (r *Recorder) Totals() Totals { return r.past().totals }

// Calls returns an Activity with only the calls, up to the last finished second. The users give their names.
func (r *Recorder) Calls(users *auth.State, now time.Duration) *api.Activity {
	return r.CallsUntil(math.MaxInt64, users, now)
}

// CallsUntil is Calls without the seconds that ended after a time.
func (r *Recorder) CallsUntil(until time.Duration, users *auth.State, now time.Duration) *api.Activity {
	p, a := r.past(), new(api.Activity)
	add := func(to *[]*api.SampledCall, samples []sample) {
		for i := range samples {
			*to = append(*to, samples[i].describe(users, now))
		}
	}
	for _, s := range p.sampled {
		if s.ended > until {
			a.CallsWithheld = a.CallsWithheld || s.began > until && len(s.samples) > 0
			continue
		}
		a.Window += int64(s.ended - s.began)
		add(&a.Samples, s.samples)
	}
	a.Window = min(a.Window, int64(window+time.Second)) // A pause of the process makes one second long.
	for _, s := range p.notable {
		if s.ended > until {
			a.CallsWithheld = a.CallsWithheld || s.began > until
			continue
		}
		add(&a.Slow, s.slow)
		add(&a.Costly, s.costly)
	}
	return a
}

func (s *sample) describe(users *auth.State, now time.Duration) *api.SampledCall {
	const longestName = 96
	name := users.UserByID(s.user).Name()
	c := &api.SampledCall{
		Client: net.TCPAddrFromAddrPort(s.client).String(), User: name[:min(len(name), longestName)],
		Op: s.op, Key: s.key[:min(s.keyLength, keyBytes)], KeyCut: s.keyLength > keyBytes, Ranged: s.ranged,
		RequestBytes: uint64(s.requestBytes), ResponseBytes: uint64(s.ResponseBytes), Work: uint64(s.work),
		Took: int64(s.Took), Age: int64(now - s.at), Failed: s.Failed, Calls: s.calls,
	}
	if s.relay.IsValid() {
		c.Relay = s.relay.String()
	}
	return c
}
