package frontend

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A Tally counts calls, for the debug log.
type Tally struct{ Received, Refused, Duplicates, Resent, TimedOut int }

// TakeTally returns the counts since it was last called.
func (f *Frontend) TakeTally() Tally {
	tally := f.tally
	f.tally = Tally{}
	return tally
}

// countAnswer records the end of a call that was taken.
func (f *Frontend) countAnswer(c *call, outcome service.Outcome) {
	switch t := &f.traffic; {
	case outcome == service.Final && c.write:
		t.Writes.Add(f.view.Now - c.takenAt)
	case outcome == service.Final:
		t.Reads.Add(f.view.Now - c.takenAt)
	case c.write:
		t.FailedWrites++
	default:
		t.FailedReads++
	}
}

// Traffic returns the times and outcomes of all calls so far.
func (f *Frontend) Traffic() service.Traffic { return f.traffic }

// Held is the size of the unanswered calls of a class.
func (f *Frontend) Held(class admission.Class) int { return f.admission.Held(class) }

// HeldBytes is the size of all unanswered calls, reads included.
func (f *Frontend) HeldBytes() int {
	return f.admission.Held(admission.Ordinary) + f.admission.Held(admission.Renewal)
}

// PendingWrites counts the unanswered writes, renewals included.
func (f *Frontend) PendingWrites() int { return f.calls.len() + f.unansweredRenewals() }

// OwesOnlyChanges reports whether every unanswered write is a change of membership.
func (f *Frontend) OwesOnlyChanges() bool {
	for _, c := range f.calls.byIdentity {
		if !members.Changes(c.Command.Op) {
			return false
		}
	}
	return f.oldestRenewal() == nil
}

// RenewalWait is how long the oldest renewal had waited at the last sweep.
func (f *Frontend) RenewalWait() time.Duration { return f.renewalWait }

// RenewalsHaveRoom reports whether the window of renewals is open.
func (f *Frontend) RenewalsHaveRoom() bool { return f.admission.Room(admission.Renewal) > 0 }

// Window is how many bytes of ordinary writes may be on their way.
func (f *Frontend) Window() int { return f.admission.Window() }

// SetConditions is told how long a quorum's disks take, how long answers wait for the link, and whether processors
// are used up here or at the leader.
func (f *Frontend) SetConditions(syncTime, answerWait time.Duration, saturated bool, now time.Duration) {
	f.admission.SetSyncTime(syncTime, now)
	f.admission.SetAnswerWait(answerWait)
	f.admission.SetSaturated(saturated)
}

// Overloaded is admission.Controller's.
func (f *Frontend) Overloaded(now time.Duration) bool { return f.admission.Overloaded(now) }

// HasTooMuch reports whether calls are being refused for load, or their clients told to hold back.
func (f *Frontend) HasTooMuch(now time.Duration) bool {
	return f.Overloaded(now) || f.CPUOverloaded(now) || f.admission.HoldsClientsBack(now)
}

// Swamp is admission.Controller's.
func (f *Frontend) Swamp(now time.Duration) { f.admission.Swamp(now) }

// Swamped is admission.Controller's.
func (f *Frontend) CPUOverloaded(now time.Duration) bool { return f.admission.CPUOverloaded(now) }
