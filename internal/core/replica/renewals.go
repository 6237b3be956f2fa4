package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A renewal crosses the log as a lease ID in one of its batch's sets. It has no session and no twins, and only the
// batch that carried it answers it. In all else it is a write: it is admitted, queued, sent again and timed out alike.

// renewedBytes is what each lease counts as in the window of renewals: the most that it takes in a set.
const renewedBytes = 26

func (d *frontend) takeRenewal(c *call) {
	d.noteDeadlines(c)
	c.inSet = true
	d.renewals = append(d.renewals, c)
	d.waiting[admission.Renewal].push(c)
}

// oldestRenewal returns the unanswered renewal that has waited longest, or nil. One that has had to
// become a command waits by its sender's own doing, and does not count.
func (d *frontend) oldestRenewal() *call {
	for len(d.renewals) > 0 {
		if c := d.renewals[0]; c.inSet && !answered(c) {
			return c
		}
		d.renewals[0], d.renewals = nil, d.renewals[1:]
	}
	return nil
}

func (d *frontend) unansweredRenewals() (n int) {
	for _, c := range d.renewals {
		if c.inSet && !answered(c) {
			n++
		}
	}
	return n
}

// timeRenewals notes how long renewals have waited, and lets go of those that have been answered out of turn.
func (d *frontend) timeRenewals(now time.Duration) {
	d.renewals = slices.DeleteFunc(d.renewals, answered)
	d.renewalWait = 0
	if c := d.oldestRenewal(); c != nil {
		d.renewalWait = now - c.takenAt
	}
}

// answerRenewals is called for every batch with renewals, whichever replica it came from.
func (r *Replica) answerRenewals(b *wire.Batch, sets []store.Renewed) {
	if b.Boot != r.boot || r.gossip.diverged {
		return
	}
	sent := r.frontend.sent
	i, awaited := slices.BinarySearchFunc(sent, b.Number, func(s sentBatch, number uint64) int { return cmp.Compare(s.number, number) })
	if !awaited {
		return // They have been sent again.
	}
	sent[i].calls = slices.DeleteFunc(sent[i].calls, func(c *call) bool {
		if !c.inSet || answered(c) {
			return false
		}
		r.answerRenewal(c, b.Renewals[c.span.Set].Leases[c.span.From], sets[c.span.Set])
		return true
	})
}

func (r *Replica) answerRenewal(c *call, lease int64, set store.Renewed) {
	switch {
	case set.Err != nil:
		r.answer(c, service.Answer{Err: set.Err})
	case set.TTLs[c.span.From] == service.RenewAlone:
		c.inSet, c.forwarded = false, false
		r.takeWrite(c)
	default:
		r.answer(c, service.Answer{Body: service.RenewalResponse(set.Revision, lease, set.TTLs[c.span.From:c.span.To])})
	}
}

// renewalWait is how long renewals have waited at a majority of the replicas, or at any that keeps up with the log. Expiry
// lags by that much, so a lease outlasts a renewal that reached such a replica in time. A slow minority cannot delay it.
func (r *Replica) renewalWait() time.Duration {
	waits, inStep := []time.Duration{r.frontend.renewalWait}, r.frontend.renewalWait
	for _, p := range r.peers {
		if !p.attends(r.now) {
			continue
		}
		wait := time.Duration(p.report.RenewalWait)
		waits = append(waits, wait)
		if r.lagOf(p.report.Applied) < r.timekeeper.Longest(r.now) {
			inStep = max(inStep, wait)
		}
	}
	slices.Sort(waits)
	return max(waits[(len(waits)-1)/2], inStep)
}
