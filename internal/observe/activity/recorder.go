// Package activity keeps what one replica can tell an operator of who is using it: samples of its calls, the
// costliest of them, and a look at its leases and locks. docs/monitoring.md says how that is shown.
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
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

const (
	// window is how long samples are kept.
	window     = 10 * time.Second
	costlyWork = 256 << 10
	// callWork is what any call counts as, beside its bytes and its cost at the store.
	callWork = 4 << 10
)

// A Recorder is a service.Recorder. The zero value is ready. Record and Advance are for one goroutine, and the rest for any.
type Recorder struct {
	began, now  time.Duration // of the present second
	sampler     sampler
	costly      Worst[sample]
	costlyCalls uint64

	finished atomic.Pointer[past]
}

// A past has the finished seconds, oldest first.
type past struct {
	sampled     []second
	notable     []second
	costlyCalls uint64
}

type second struct {
	began, ended    time.Duration
	samples, costly []sample
}

type sample struct {
	service.Expense
	service.Subject
	at    time.Duration
	work  int64
	calls float64 // that it stands for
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
	if work >= costlyWork {
		r.costlyCalls++
		if s := r.costly.Offer(c.Holder(), work); s != nil {
			r.fill(s, c, e, work)
		}
	}
}

func (r *Recorder) fill(s *sample, c *service.Call, e service.Expense, work int64) {
	s.Expense, s.at, s.work, s.calls = e, r.now, work, 1
	SetSubject(&s.Subject, c, c.Command.Op, c.Command.Body)
}

// Advance is told the time, many times a second.
func (r *Recorder) Advance(now time.Duration) {
	r.now = now
	if now-r.began < time.Second {
		return
	}
	before := r.past()
	next := &past{sampled: after(before.sampled, now-window), notable: after(before.notable, now-NotableFor), costlyCalls: r.costlyCalls}
	next.sampled = append(next.sampled, second{began: r.began, ended: now, samples: r.sampler.take()})
	if costly := r.costly.Take(); len(costly) > 0 {
		next.notable = append(next.notable, second{began: r.began, ended: now, costly: costly})
	}
	r.finished.Store(next)
	r.began = now
}

// after returns a copy of the seconds that ended after a time.
func after(seconds []second, at time.Duration) []second {
	return slices.DeleteFunc(slices.Clone(seconds), func(s second) bool { return s.ended <= at })
}

func (r *Recorder) past() *past { return cmp.Or(r.finished.Load(), new(past)) }

// CostlyCalls counts them all, kept or not. It lags by up to a second.
func (r *Recorder) CostlyCalls() uint64 { return r.past().costlyCalls }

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
		add(&a.Costly, s.costly)
	}
	return a
}

func (s *sample) describe(users *auth.State, now time.Duration) *api.SampledCall {
	c := s.Describe(users.UserByID(s.Holder.Tenant.UserID()).Name())
	c.ResponseBytes, c.Work, c.Calls = uint64(s.ResponseBytes), uint64(s.work), s.calls
	c.Took, c.Age, c.Failed = int64(s.Took), int64(now-s.at), s.Failed
	return c
}
