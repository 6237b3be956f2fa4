package timing

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Stamps are the times of a call's steps in the frontend. One that is earlier than the step before counts as simultaneous.
type Stamps struct {
	// Age is how long the call had taken before all these. Members are named only for a large part of the whole.
	Age time.Duration

	Queued time.Duration // for the loop
	Taken  time.Duration // by the loop
	Sent   time.Duration // to the leader or the voters, for the first time; or Never
}

// A Confirmation says when a round of reads got its index, and what that waited for.
type Confirmation struct {
	At   time.Duration
	Wait QuorumWait
}

// AppliedWrite explains a write whose result is from the entry of the latest Applying. That may be another frontend's copy.
func (t *Tracker) AppliedWrite(s Stamps, now time.Duration) service.Timing {
	w := t.begin(s, now)
	w.await(service.StageFrontend, min(s.Sent, t.applying.at))
	w.await(service.StageLeader, t.applying.at)
	w.awaitQuorum(t.applying.committedAt, t.applying.wait)
	return w.end()
}

// UnappliedWrite explains a write that ends without a result. Its entry may be anywhere, or nowhere. But entries
// are committed and applied in order, so it cannot have got further than the oldest that are still waiting.
func (t *Tracker) UnappliedWrite(s Stamps, now time.Duration) service.Timing {
	appendedAt, committedAt := now, now
	if len(t.uncommitted) > 0 {
		appendedAt = t.uncommitted[0].at
	}
	if len(t.unapplied) > 0 {
		committedAt = t.unapplied[0].committedAt
	}
	w := t.begin(s, now)
	w.await(service.StageFrontend, s.Sent)
	w.await(service.StageLeader, min(appendedAt, committedAt))
	w.awaitInVain(s, committedAt)
	return w.end()
}

// ConfirmedRead explains a linearizable read that has had its index. The wait for that entry counts as applying.
func (t *Tracker) ConfirmedRead(s Stamps, c Confirmation, now time.Duration) service.Timing {
	w := t.begin(s, now)
	w.await(service.StageFrontend, s.Sent)
	w.awaitQuorum(c.At, c.Wait)
	return w.end()
}

// UnconfirmedRead explains one that ends without.
func (t *Tracker) UnconfirmedRead(s Stamps, now time.Duration) service.Timing {
	w := t.begin(s, now)
	w.await(service.StageFrontend, s.Sent)
	w.awaitInVain(s, now)
	return w.end()
}

// LocalRead explains a call that went straight to the state loop.
func (t *Tracker) LocalRead(s Stamps, now time.Duration) service.Timing {
	w := t.begin(s, now)
	return w.end()
}

// A walk goes through one call's time from its start, and gives each part to a stage.
type walk struct {
	tracker        *Tracker
	timing         service.Timing
	began, at, now time.Duration
	age            time.Duration
	voters         service.MemberSet // that its quorum waited for
}

func (t *Tracker) begin(s Stamps, now time.Duration) walk {
	began := min(s.Queued, now)
	w := walk{tracker: t, began: began, at: began, now: now, age: s.Age}
	w.timing.Stages[service.StageFrontend] = w.advance(s.Taken)
	return w
}

// advance moves on to a time, and returns how much of the way is left once pauses are taken out.
func (w *walk) advance(to time.Duration) time.Duration {
	to = min(max(to, w.at), w.now)
	ran := w.tracker.running(w.at, to)
	w.timing.Stages[service.StagePause] += to - w.at - ran
	w.at = to
	return ran
}

// advanceLed also takes out elections.
func (w *walk) advanceLed(to time.Duration) time.Duration {
	from := w.at
	ran := w.advance(to)
	w.tracker.eachTenure(from, w.at, func(t tenure, lasted time.Duration) {
		if t.election {
			lasted = min(lasted, ran)
			w.timing.Stages[service.StageElection] += lasted
			ran -= lasted
		}
	})
	return ran
}

// await gives a stage, which cannot end without a leader, the time until then.
func (w *walk) await(stage service.Stage, until time.Duration) {
	ran := w.advanceLed(until)
	w.timing.Stages[stage] += ran
}

func (w *walk) awaitQuorum(until time.Duration, wait QuorumWait) {
	ran := w.advanceLed(until)
	quorum := min(ran, wait.Took)
	sync := min(quorum, wait.Sync)
	w.timing.Stages[service.StageLeader] += ran - quorum
	w.timing.Stages[service.StageSync] += sync
	w.timing.Stages[service.StageQuorum] += quorum - sync
	w.voters = wait.Awaited
}

// awaitInVain names the voters that now stand in the way of any quorum, whichever stage the call got to.
func (w *walk) awaitInVain(s Stamps, until time.Duration) {
	wait := w.tracker.waitSoFar(w.now-s.Taken, w.now)
	w.awaitQuorum(until, wait)
	w.timing.Awaited = wait.Awaited
}

// end gives the rest to the state loop, and names the members behind the stages that matter.
func (w *walk) end() service.Timing {
	stages, committedAt, total := &w.timing.Stages, w.at, w.age+w.now-w.began
	stages[service.StageApply] = w.advance(w.now)
	if service.Matters(stages[service.StageSync]+stages[service.StageQuorum], total) {
		w.timing.Awaited = w.voters
	}
	if service.Matters(stages[service.StageLeader]+stages[service.StageElection], total) {
		w.timing.Awaited |= w.tracker.longestLeader(w.began, committedAt)
	}
	return w.timing
}

// longestLeader returns the member that led for most of a period. An election counts for the leader that it replaced.
func (t *Tracker) longestLeader(from, to time.Duration) service.MemberSet {
	var longest, current uint64
	var most, sum time.Duration
	t.eachTenure(from, to, func(t tenure, lasted time.Duration) {
		if t.leader != current {
			current, sum = t.leader, 0
		}
		if sum += lasted; sum > most {
			longest, most = current, sum
		}
	})
	return t.setOf(longest)
}
