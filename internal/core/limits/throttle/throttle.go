// Package throttle holds each user to the rate of calls that its quota allows, at all replicas together.
//
// Every replica keeps the same schedule for a user: the time at which the user's calls so far will have been paid for. Each call
// moves that on by one interval, whether this replica took it or a peer has reported it. A call waits here until its
// own time, or is refused if that is too far off. So the rate needs no dividing among replicas, and follows the user's clients wherever they go.
//
// Invariants:
//   - A call that is refused here has gone no further, and is not charged.
//   - No renewal or barrier is delayed or refused, nor is root's command about quotas, which could undo a mistake.
//   - A call that is made of several commands pays with its first. See steps.go for the later ones.
//   - A user is not blamed for calls that a paused replica has bunched together. See NoteSilence.
//   - The waiting calls have a limit in bytes, which is shared fairly among users.
//   - No call waits for a peer. If reports are lost the user only gets more, up to its whole rate at each replica.
//
// For example, at 100 calls a second an idle user's first 100 calls pass at once. The next 25 wait for
// 10 to 250 ms, and any others in that instant are refused.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package throttle

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

// A View is the replicated state that a Throttle goes by, and the time.
type View struct {
	Now    time.Duration
	Auth   *auth.State
	Quotas quota.Users
}

// A Throttle is one replica's. Only that replica's loop may use it.
type Throttle struct {
	schedules map[string]schedule // by user
	waiting   queue.Schedule[*waiter]
	room      *share.Ledger

	unreported map[uint32]uint32 // calls, by the user's ID
	reportAt   time.Duration

	steppedAt time.Duration // the latest View.Now
	pause     pause

	counts service.Throttled
}

// A schedule says when a user's calls will have been paid for. It lapses if the rate changes, so a new limit carries no old debt.
type schedule struct {
	rate   int64
	paidAt time.Duration
	// everPaidAt is paidAt as it would be if the user could save up without limit. It has every call, whereas
	// paidAt leaves out those that come just after a pause.
	everPaidAt time.Duration
	steps      claimedSteps
}

// A pause is a time in which some replica may have held calls and reports, which then come all at once.
type pause struct {
	began   time.Duration
	drained time.Duration // when those will all have come
}

type waiter struct {
	call  *service.Call
	kind  store.Kind
	claim share.Claim
	slot  queue.Slot
}

// New returns a throttle whose waiting calls take at most so many bytes.
func New(roomBytes int) *Throttle {
	return &Throttle{schedules: map[string]schedule{}, room: share.NewLedger(int64(roomBytes)), unreported: map[uint32]uint32{}}
}

// Take decides on a call of some size. If it keeps the call, Next gives it back later. Otherwise the call may go on now, unless there is a refusal.
func (t *Throttle) Take(v View, c *service.Call, kind store.Kind, bytes int) (kept bool, refusal *service.Answer) {
	user := v.Auth.UserByID(c.Tenant.UserID())
	q := v.Quotas[string(user.Name())]
	if q.Rate == 0 || service.IsRenewal(c.Command) || isBarrier(c.Command) || quota.IsCommand(c.Command.Op) && user.Unlimited() {
		return false, nil
	}
	t.advance(v.Now)
	if c.Step == api.Step_STEP_PAID || c.Step == api.Step_STEP_CLAIMED && t.allowsStep(q, c.Command, v.Now) {
		return false, nil
	}
	next, turn := t.after(q, 1, v.Now)
	wait := turn - v.Now
	tooLate := wait > maxDelay || c.Timeout > 0 && wait >= c.Timeout
	switch {
	case wait <= 0:
	case q.WarnOnly:
		t.counts.Warned++
		if tooLate {
			return false, nil // It is not charged, so that the warnings end when the excess does.
		}
	case tooLate || !t.keep(c, kind, bytes, turn, wait):
		t.counts.Refused++
		return false, &service.Answer{Err: q.Exceeded(q.Rate, service.RateUnit), Outcome: service.Refused, RetryAfter: maxDelay / 2}
	default:
		t.counts.Delayed++
		kept = true
		c.NoteThrottled(wait)
	}
	next.steps.noteCharged(c.Command, q.Rate)
	t.schedules[q.User] = next
	t.unreported[user.ID()]++
	return kept, nil
}

// isBarrier reports whether a command is the read that a replica makes for itself, before it admits a watch or judges a user's rights.
// Refused, it would leave the replica to go by an old state. A client's own command has the credential that named its user.
func isBarrier(c *api.Command) bool { return c.Op == api.Op_OP_AUTH_STATUS && len(c.Credential) == 0 }

// scheduleOf returns a user's schedule, or a new one. That has an idle user's savings, and none from a pause before it.
func (t *Throttle) scheduleOf(q quota.Quota, now time.Duration) schedule {
	if s := t.schedules[q.User]; s.rate == q.Rate {
		return s
	}
	return schedule{rate: q.Rate, paidAt: now - burst, everPaidAt: now - burst}
}

// after returns what a user's schedule would be after more calls, and when the last of them may run.
func (t *Throttle) after(q quota.Quota, calls uint32, now time.Duration) (_ schedule, turn time.Duration) {
	s, cost := t.scheduleOf(q, now), time.Duration(calls)*time.Second/time.Duration(q.Rate)
	if since := t.pausedSince(now); since < now {
		s.everPaidAt = max(s.everPaidAt, since-burst) + cost
		return s, s.everPaidAt
	}
	s.paidAt, s.everPaidAt = max(s.paidAt, now-burst)+cost, s.everPaidAt+cost
	return s, max(s.paidAt, s.everPaidAt)
}

// NoteSilence is told, as a peer is heard, when its process was last heard before. After a long silence one of the two has been paused
// or cut off, and its clients' calls and its reports come all at once. So for a moment, a user may spend what it has left
// unused of its rate since the silence began. Over time that gives no user more than its rate.
func (t *Throttle) NoteSilence(since, now time.Duration) {
	if now-since > maxDelay {
		t.pause = pause{began: min(since, t.pausedSince(now)), drained: now + burst}
	}
}

// pausedSince returns now, unless the calls of a pause may still be coming.
func (t *Throttle) pausedSince(now time.Duration) time.Duration {
	if now < t.pause.drained {
		return t.pause.began
	}
	return now
}

// advance notices this replica's own pauses, before it has heard any peer.
func (t *Throttle) advance(now time.Duration) {
	if t.steppedAt != 0 {
		t.NoteSilence(t.steppedAt, now)
	}
	t.steppedAt = now
}

func (t *Throttle) keep(c *service.Call, kind store.Kind, bytes int, until, wait time.Duration) bool {
	claim, admitted := t.room.Claim(c.Holder(), int64(bytes))
	if !admitted {
		return false
	}
	if c.Timeout > 0 {
		c.Timeout -= wait
	}
	w := &waiter{call: c, kind: kind, claim: claim}
	t.waiting.Set(&w.slot, w, until)
	return true
}

// Next returns a call whose turn has come by a time, or nil.
func (t *Throttle) Next(by time.Duration) (*service.Call, store.Kind) {
	if t.waiting.Len() == 0 || t.waiting.Due() > by {
		return nil, 0
	}
	w := t.waiting.First()
	t.waiting.Delete(&w.slot)
	t.room.Return(w.claim)
	return w.call, w.kind
}

// Report returns the calls that every peer should now be told of, or nil. It also forgets the users who have no quota.
func (t *Throttle) Report(v View) *wire.UserCalls {
	t.advance(v.Now)
	if len(t.schedules) > len(v.Quotas) {
		maps.DeleteFunc(t.schedules, func(user string, _ schedule) bool { return v.Quotas[user].Rate == 0 })
	}
	if len(t.unreported) == 0 || v.Now < t.reportAt {
		return nil
	}
	report := &wire.UserCalls{Users: slices.Sorted(maps.Keys(t.unreported))}
	for _, id := range report.Users {
		report.Calls = append(report.Calls, t.unreported[id])
	}
	clear(t.unreported)
	t.reportAt = v.Now + reportEvery
	return report
}

// Charge is given a peer's Report.
func (t *Throttle) Charge(v View, report *wire.UserCalls) {
	t.advance(v.Now)
	for i, id := range report.Users[:min(len(report.Users), len(report.Calls))] {
		if q := v.Quotas[string(v.Auth.UserByID(id).Name())]; q.Rate > 0 {
			s, _ := t.after(q, report.Calls[i], v.Now)
			s.paidAt, s.everPaidAt = min(s.paidAt, v.Now+maxDebt), min(s.everPaidAt, v.Now+maxDebt)
			t.schedules[q.User] = s
		}
	}
}

// WakeAt is when Next or Report will have something to give.
func (t *Throttle) WakeAt() time.Duration {
	reportAt := time.Duration(math.MaxInt64)
	if len(t.unreported) > 0 {
		reportAt = t.reportAt
	}
	return min(reportAt, t.waiting.Due())
}

// Queue measures the waiting calls.
func (t *Throttle) Queue() service.Queue {
	return service.Bytes("throttled", t.room.Total(), t.room.Capacity())
}

// Idle reports whether no call waits.
func (t *Throttle) Idle() bool { return t.waiting.Len() == 0 }

// Counts returns what has become of the calls that were over their users' rates.
func (t *Throttle) Counts() service.Throttled { return t.counts }
