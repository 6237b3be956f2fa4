package frontend

import (
	"bytes"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func (f *Frontend) takeWrite(c *call) {
	f.noteDeadlines(c)
	command := c.Command
	if command.Session == 0 || command.Session == f.cfg.Incarnation {
		f.lend(c, f.cfg.Incarnation, f.view.Applied)
	}
	if first := f.calls.find(command); first != nil && !sameSender(first.Command, command) {
		f.answer(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
		return
	} else if first != nil {
		// The first copy is still on its way, so this one need not cross the log.
		c.duplicate, first.duplicate = first.duplicate, c
		f.tally.Duplicates++
		return
	}
	f.calls.add(c)
	f.queueWrite(c)
}

// lend gives a write an identity in the frontend's own session.
func (f *Frontend) lend(c *call, session, born uint64) {
	for len(f.lent) > 0 && answered(f.lent[0]) {
		f.lent[0], f.lent = nil, f.lent[1:]
	}
	f.lent = append(f.lent, c)
	f.lentSequence++
	c.Command.Session, c.Command.Sequence, c.Command.Born = session, f.lentSequence, born
	f.lentLowest = min(f.lent[0].Command.Sequence, f.lentLowest+service.ReleasedAWrite)
	c.Command.LowestUnanswered = f.lentLowest
}

// sameSender reports whether two copies of a write may share an answer. Otherwise each must cross
// the log for itself, where the store checks that the session is its user's.
func sameSender(a, b *api.Command) bool { return bytes.Equal(a.Credential, b.Credential) }

// Awaits reports whether a client is waiting at this frontend for a command's result.
func (f *Frontend) Awaits(command *api.Command) bool {
	return f.calls.find(command) != nil
}

// callFor returns the call that a logged command answers, if there is one. A client can put this frontend's
// session on a command at another frontend, but that is no copy of anything that was lent here.
func (f *Frontend) callFor(b *wire.Batch, command *api.Command) *call {
	c := f.calls.find(command)
	namesake := command.Session == f.cfg.Incarnation && b.Incarnation != f.cfg.Incarnation
	if c == nil || namesake || !sameSender(c.Command, command) {
		return nil
	}
	return c
}

// AnswerWrite is called for every command applied, whichever frontend it came through.
func (f *Frontend) AnswerWrite(v View, b *wire.Batch, i int, result store.Result) {
	f.view = v
	if b.Incarnation == f.cfg.Incarnation && i%prefetch.Window == 0 {
		f.prefetchSent(b.Number, i)
	}
	c := f.callFor(b, b.Commands[i])
	if b.Incarnation == f.cfg.Incarnation {
		f.noteCost(c, result.Excess)
		if len(f.sent) > 0 && f.sent[0].number == b.Number {
			f.caughtUpWith(f.sent[0].sentAt) // and not with c, which may be a later copy
		}
	} else {
		f.noteCost(nil, result.Excess)
	}
	switch {
	case c == nil:
	case result.Err == api.ErrForgotten && b.Commands[i].Born < c.Command.Born: // c has been born again since
	case result.Err == store.ErrDeferred && b.Incarnation != f.cfg.Incarnation:
	case c.forwarded && b.Incarnation != f.cfg.Incarnation && refusesOneCopy(result.Err): // this frontend's own may yet run, and will answer
	case result.Err == store.ErrDeferred:
		f.deferWrite(c, result.Needed)
	case result.Err == api.ErrForgotten && f.refreshBorn(c, b.Commands[i]):
	default:
		f.calls.remove(c)
		a := c.answerFor(result)
		a.Logged, a.Kept = b.Commands[i], result.Kept
		tooOld := result.Err == api.ErrForgotten && f.sawNoCopyRun(c, b.Commands[i])
		// A later copy would run if the session's owner had been deleted by then.
		notOwner := result.Err == api.ErrNotOwner && !c.mayHaveRun
		a.NotRun = tooOld || notOwner
		f.answer(c, a)
	}
}

// refusesOneCopy reports whether an error is not kept in the session, so that a later copy may run if the users change.
func refusesOneCopy(err error) bool { return err != nil && (refusesToken(err) || api.Unsettled(err)) }

func refusesToken(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
}

// refreshBorn gives a lent write a later born, if it was refused as too old and no copy can have run.
// The end of c's batch sends it again.
func (f *Frontend) refreshBorn(c *call, logged *api.Command) bool {
	if c.Command.Session != f.cfg.Incarnation || c.rebirths == api.MaxRebirths || !f.sawNoCopyRun(c, logged) {
		return false
	}
	c.Command = proto.CloneOf(c.Command) // The log may share the old one.
	c.Command.Born = max(c.Command.Born, f.view.LatestApplied)
	c.rebirths++
	return true
}

// sawNoCopyRun reports whether a logged command that was refused as forgotten shows that no copy of c has
// run since this frontend forwarded c, and whether later ones will be refused too. A stranger's, or one from the
// future, may not be. A copy that ran earlier came through another frontend, which tells its sender.
func (f *Frontend) sawNoCopyRun(c *call, logged *api.Command) bool {
	_, stranger := f.view.Auth.Identify(logged.Credential)
	return !c.jumped && logged.Born == c.Command.Born && logged.Born <= f.view.Applied && stranger == nil
}

// answerFor turns the result of one copy of a write into an answer for them all. A bad token is
// refused before any look for an earlier result, and etcd's clients take that as leave to write again.
// Nor is that refusal kept for a client's own identity, so a later copy runs if authentication is off by then.
func (c *call) answerFor(result store.Result) service.Answer {
	if c.mayHaveRun && refusesToken(result.Err) {
		return service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	}
	return loggedAnswer(result)
}

// loggedAnswer is the answer for what the log made of a write. No other answer of a replica's is conclusive.
func loggedAnswer(result store.Result) service.Answer {
	isOwnError := result.Err != nil && !refusesOneCopy(result.Err) && !api.Inconclusive(result.Err)
	return service.Answer{Body: result.CheckedBody(), Err: result.Err, Conclusive: isOwnError}
}

// MarkMayHaveRun is told that the state has jumped ahead.
func (f *Frontend) MarkMayHaveRun() {
	for _, c := range f.calls.byIdentity {
		c.mayHaveRun, c.jumped = true, c.forwarded
	}
}
