package forward

import (
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestCallersShareNoSessionThoughAuthenticationSeemsOff(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"ann", "bob"} {
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT, Credential: api.Vouch(name)}})
	}
	if calls := r.replica.calls; calls[0].Command.Session == calls[1].Command.Session {
		t.Error("two users' writes have one session")
	}
}

func TestAHedgedWriteLosesItsIdentityOnlyIfNeitherCopyRan(t *testing.T) {
	notRun := service.Answer{Err: api.ErrNotOwner, NotRun: true}
	for _, other := range []service.Answer{notRun, {Err: api.ErrForgotten, NotRun: true}, {Err: api.ErrNotOwner}} {
		r := newRig(t)
		var got []service.Answer
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) { got = append(got, a) }})
		r.setBehind(true)
		r.peers.calls[0].Done(other)
		r.replica.calls[0].Done(notRun)
		r.setBehind(true)
		again := slices.Concat(r.replica.calls[1:], r.peers.calls[1:])
		resubmitted := len(got) == 0 && len(again) == 1 && again[0].Command.Session == 0
		inDoubt := len(got) == 1 && len(again) == 0 && got[0].Outcome == service.Unknown
		if resubmitted != other.NotRun || inDoubt == other.NotRun {
			t.Errorf("after %+v it had the answers %v, and %d more copies", other, got, len(again))
		}
	}
}
