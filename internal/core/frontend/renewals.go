package frontend

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A renewal crosses the log as a lease ID in one of its batch's sets. It has no session and no duplicates, and only the
// batch that carried it answers it. In all else it is a write: it is admitted, queued, sent again and timed out alike.

// renewedBytes is what each lease counts as in the window of renewals: the most that it takes in a set.
const renewedBytes = 26

func (c *call) bytesInSet() int {
	return (c.span.To-c.span.From)*renewedBytes + len(c.Command.Credential)
}

func (f *Frontend) takeRenewal(c *call) {
	f.noteDeadlines(c)
	c.inSet = true
	f.renewals = append(f.renewals, c)
	f.waiting[admission.Renewal].push(c)
}

// oldestRenewal returns the unanswered renewal that has waited longest, or nil. One that has had to
// become a command, or to take a turn, waits by its sender's own doing, and does not count.
func (f *Frontend) oldestRenewal() *call {
	for len(f.renewals) > 0 {
		if c := f.renewals[0]; c.inSet && !c.paced && !answered(c) {
			return c
		}
		f.renewals[0], f.renewals = nil, f.renewals[1:]
	}
	return nil
}

func (f *Frontend) unansweredRenewals() (n int) {
	for _, c := range f.renewals {
		if c.inSet && !answered(c) {
			n++
		}
	}
	return n
}

// timeRenewals notes how long renewals have waited, and lets go of those that have been answered out of turn.
func (f *Frontend) timeRenewals(now time.Duration) {
	f.renewals = slices.DeleteFunc(f.renewals, answered)
	f.renewalWait = 0
	if c := f.oldestRenewal(); c != nil {
		f.renewalWait = now - c.takenAt
	}
}

// AnswerRenewals is called for every batch with renewals, whichever replica it came from.
func (f *Frontend) AnswerRenewals(v View, b *wire.Batch, sets []store.Renewed) {
	f.view = v
	if b.Incarnation != f.cfg.Incarnation || f.view.Diverged {
		f.noteOthersTurn(b, sets)
		return
	}
	sent := f.sent
	i, awaited := f.findSent(b.Number)
	if !awaited {
		return // They have been sent again.
	}
	sent[i].calls = slices.DeleteFunc(sent[i].calls, func(c *call) bool {
		if !c.inSet || answered(c) {
			return false
		}
		f.answerRenewal(c, b.Renewals[c.span.Set].Leases[c.span.From], sets[c.span.Set])
		return true
	})
}

func (f *Frontend) answerRenewal(c *call, lease int64, set store.Renewed) {
	f.billSet(c, set)
	switch {
	case set.Err != nil:
		f.answer(c, loggedAnswer(store.Result{Err: set.Err}))
	case set.TTLs[c.span.From] == api.RenewAlone:
		c.inSet, c.forwarded = false, false
		if command := c.Command; command.Born == 0 && command.Session != 0 {
			// It has only a stamp, which many users share. So it is lent an identity.
			command.Body, command.Session = service.StampedRenewal(lease, command.Session, command.Sequence), 0
		}
		f.takeWrite(c)
	default:
		f.answer(c, service.Answer{Body: service.RenewalResponse(set.Revision, lease, set.TTLs[c.span.From:c.span.To])})
	}
}
