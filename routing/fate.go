package routing

import (
	"errors"

	"github.com/quarrystone/steadyhand/api"
)

// A RetryState is what is known of a command from those of its copies that have ended without a result.
// The client, the relay and the simulator's callers all follow its two rules:
//
//   - Only the log gives a write its final answer, unless no other copy can exist. See Judge.
//   - A command changes its identity only while none of its copies can have run.
type RetryState struct {
	// MayRun says that one may have been applied, or may be yet.
	MayRun bool
	// Inconclusive, unless nil, is how the call ends if the copies that are out do no better. With MayRun, it does not show that the write had no effect.
	Inconclusive error
	// Rebirths counts the times that Next has had the command reissued.
	Rebirths int
}

// Doubt records an error that speaks for only one copy, with its answer's NotRun. It reports whether that is now Inconclusive.
func (f *RetryState) Doubt(err error, notRun bool) (kept bool) {
	ran := errors.Is(err, api.ErrResultDropped)
	if ran || (api.Unsettled(err) && !notRun) {
		f.MayRun = true
	}
	kept = ran || f.Inconclusive == nil
	if kept {
		f.Inconclusive = err
	}
	return kept
}

// TurnedDown records an answer that is not final. Only a refusal says that its copy will never run.
func (f *RetryState) TurnedDown(refused bool) { f.MayRun = f.MayRun || !refused }

// InDoubt reports whether a command that ended now could not be said to have had no effect.
func (f *RetryState) InDoubt(copiesOut int) bool { return f.MayRun || copiesOut > 0 }

// A Step is what a command's fate asks of its sender.
type Step uint8

// The steps.
const (
	// GoOn sends copies as usual.
	GoOn Step = iota
	// Reissue does so with a later born, since all copies were refused as too old and none can have run. That happens
	// when others open sessions so fast that the cluster has forgotten some since the command's born.
	Reissue
	// ReissueInNewSession does so in a session of the command's own, since its sender has become another user, as by a new
	// certificate. The sender must give later commands another session too.
	ReissueInNewSession
	// AwaitCopies sends no more, but one that is out may bring the result.
	AwaitCopies
	// End ends the call with Inconclusive.
	End
)

// Next returns the step to take now. Only the sender that gave a command its identity may change that.
func (f *RetryState) Next(copiesOut int, ownsIdentity bool) Step {
	switch {
	case f.Inconclusive == nil:
		return GoOn
	case copiesOut > 0:
		return AwaitCopies
	case !ownsIdentity || f.MayRun || !api.Unsettled(f.Inconclusive) || f.Rebirths == api.MaxRebirths:
		return End
	}
	step := Reissue
	if errors.Is(f.Inconclusive, api.ErrNotOwner) {
		step = ReissueInNewSession
	}
	f.Inconclusive = nil
	f.Rebirths++
	return step
}

// Judge says what an answer does for a write that has so many other copies out. A replica refuses a copy by its own flags,
// version and state, and meanwhile another replica may have logged the write. So an error that is not from the log is
// only Retry while another copy may run, and the owner passes it to Doubt.
func (f *RetryState) Judge(a *api.Answer, othersOut int) Outcome {
	outcome := OutcomeOf(a)
	if outcome.Ends() && a.Failure != nil && !a.Conclusive && f.InDoubt(othersOut) {
		return Retry
	}
	return outcome
}

// OutcomeOf says what an answer does for a call that may run any number of times.
func OutcomeOf(a *api.Answer) Outcome {
	switch {
	case a.Outcome == api.Outcome_OUTCOME_DECLINED:
		return Declined
	case a.Outcome != api.Outcome_OUTCOME_FINAL, a.Failure != nil && api.Inconclusive(a.Failure.Err()):
		return Retry
	case a.Congested:
		return Congested
	}
	return Final
}

// Describe starts the request for the copy that Route has just asked for.
func (c *Call[T]) Describe(request *api.Request, command *api.Command, f *RetryState) {
	hedge, guess := c.Copies() > 1, c.Guess()
	*request = api.Request{
		Id: c.id, Command: command, Hedge: hedge, Repeat: f.MayRun || hedge,
		WaitedUs: uint32(guess.Waited.Microseconds()), WaitedFor: guess.Member,
	}
}
