package frontend

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// reads takes each linearizable read through three queues: it waits for a round to start,
// for the leader or a poll to name an index, and for that entry to go to the state loop, which it then follows.
// A read never joins a round that has started, but a later round's index is good for an earlier one's
// reads, so a lost round is made up for by the next.
type reads struct {
	waiting []*call
	rounds  []readRound
	number  uint64
	askedAt time.Duration
	askNow  bool

	currentAt time.Duration // see Frontend.CurrentAt
}

// CurrentAt returns a time by which nothing had been acknowledged, at any replica, that this one has not applied.
func (f *Frontend) CurrentAt() time.Duration { return f.reads.currentAt }

// caughtUpWith is told a time since which a quorum has been asked, once the state has all that came before.
func (f *Frontend) caughtUpWith(at time.Duration) { f.reads.currentAt = max(f.reads.currentAt, at) }

type readRound struct {
	number       uint64
	needsClock   bool                 // its reads ask for the time left to a lease, so no poll confirms it
	confirmation *timing.Confirmation // nil until it is confirmed
	index        uint64
	clockCeiling int64
	calls        []*call
}

func unconfirmed(round readRound) bool { return round.confirmation == nil }

func awaitsClock(round readRound) bool { return round.needsClock && unconfirmed(round) }

func needsClock(c *call) bool { return c.Command.Op == api.Op_OP_LEASE_TIME_TO_LIVE }

func (f *Frontend) takeRead(c *call, kind store.Kind) {
	if kind == store.StaleRead {
		c.stale = true
		f.startRead(c, 0)
	} else {
		f.reads.waiting = append(f.reads.waiting, c)
	}
}

// ResendReads asks again at once for the rounds that are unconfirmed.
func (f *Frontend) ResendReads() { f.reads.askNow = true }

// StepReadRounds asks for an index, if reads wait for one.
func (f *Frontend) StepReadRounds(v View) {
	f.view = v
	q := &f.reads
	switch {
	case !f.view.HasLeader:
		return
	case len(q.waiting) > 0:
		// A round goes with a batch if there is one, to share its system call.
		if f.sentAt != f.view.Now && !f.due(f.spacing.roundAt) {
			return
		}
	case !slices.ContainsFunc(q.rounds, unconfirmed):
		return
	case !q.askNow && !f.due(q.askedAt+EmptyBatchAfter):
		return
	}
	q.number++
	q.askedAt = f.view.Now
	q.askNow = false
	f.spacing.askedRound(len(q.waiting), f.view.Now)
	q.startRounds()
	f.cfg.Effects.AskIndex(q.number, slices.ContainsFunc(q.rounds, awaitsClock))
}

// startRounds gives the waiting reads the latest number, in one round for those that need the clock and one for the rest.
func (q *reads) startRounds() {
	var timed []*call
	for _, c := range q.waiting {
		c.markSent(q.askedAt)
		if needsClock(c) {
			timed = append(timed, c)
		}
	}
	if len(timed) > 0 {
		q.rounds = append(q.rounds, readRound{number: q.number, needsClock: true, calls: timed})
		q.waiting = slices.DeleteFunc(q.waiting, needsClock)
	}
	if len(q.waiting) > 0 {
		q.rounds = append(q.rounds, readRound{number: q.number, calls: q.waiting})
	}
	q.waiting = nil
}

// ConfirmReads takes the leader's index, and its lease.Ceiling, for the rounds up to a number.
func (f *Frontend) ConfirmReads(number, index uint64, clockCeiling int64, how timing.Confirmation) {
	for i := range f.reads.rounds {
		round := &f.reads.rounds[i]
		if round.number > number {
			break
		}
		if unconfirmed(*round) {
			round.index, round.confirmation = index, new(how)
			round.clockCeiling = clockCeiling
		}
	}
	f.again()
}

// ConfirmPolledReads takes an index for the rounds up to a number, but for those that need the leader's clock.
func (f *Frontend) ConfirmPolledReads(number, index uint64, how timing.Confirmation) {
	for i := range f.reads.rounds {
		round := &f.reads.rounds[i]
		if round.number <= number && unconfirmed(*round) && !round.needsClock {
			round.index, round.confirmation = index, new(how)
		}
	}
}

// StartReads starts the confirmed reads whose entries, up to the given index, have gone to the state loop.
func (f *Frontend) StartReads(v View, handed uint64) {
	f.view = v
	q := &f.reads
	q.rounds = slices.DeleteFunc(q.rounds, func(round readRound) bool {
		if unconfirmed(round) || round.index > handed {
			return false
		}
		for _, c := range round.calls {
			f.startConfirmed(c, &round)
		}
		return true
	})
}

// startConfirmed starts a read, unless it needs the time left to a lease and the leader is too new to bound that.
func (f *Frontend) startConfirmed(c *call, round *readRound) {
	if round.needsClock && round.clockCeiling == lease.UnknownCeiling {
		f.reads.waiting = append(f.reads.waiting, c)
		f.again()
		return
	}
	c.clockCeiling, c.readIndex, c.confirmation = round.clockCeiling, round.index, round.confirmation
	f.startRead(c, round.index)
}

// startRead gives a read to the state loop. Only its result can end it then, since that loop is using its command.
func (f *Frontend) startRead(c *call, after uint64) {
	f.cfg.Effects.Read(state.Read{
		Caller: c, Command: c.Command, Holder: c.Holder(), After: after, Deadline: c.deadline, Allowance: f.readAllowance(c),
		ClockCeiling: c.clockCeiling,
	})
}

// TakeReadResult answers a read, or makes it wait again.
func (f *Frontend) TakeReadResult(v View, result state.ReadResult) {
	f.view = v
	c := result.Caller.(*call)
	f.noteCost(c, result.Excess)
	c.cost += result.SlicedCost
	if !c.stale && result.Err == nil && !f.view.Diverged {
		f.caughtUpWith(c.takenAt)
	}
	denied := c.stale && service.IsDenial(result.Err)
	// The lack of a credential needs no quorum: that is how probes come.
	mayLackRight := denied && result.Err != rpctypes.ErrGRPCUserEmpty
	mayLackRevision := c.stale && result.Err == rpctypes.ErrGRPCFutureRev
	switch {
	case result.Refused:
		f.answer(c, service.Answer{Err: result.Err, Outcome: service.Refused})
	case !f.view.Serving || f.view.Diverged:
		f.answer(c, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	case result.Err == store.ErrDeferred:
		f.deferCall(c)
	case result.Err == rpctypes.ErrGRPCRequestTooManyRequests: // Its response found no memory. Other calls need not stay away.
		f.answer(c, service.Answer{Err: result.Err, Outcome: service.Refused, Full: true})
	case denied && f.view.CutOff && service.IsBadToken(c.Command.Credential): // whose expiry is certain
		f.answer(c, service.Answer{Err: result.Err})
	case denied && f.view.CutOff:
		f.answer(c, service.Answer{Err: result.Err, Outcome: service.Refused})
	case mayLackRight || mayLackRevision:
		// The client may have had the revision, or the right, from another replica, by way of the same
		// relay or connection pool. So only a current state says that it does not exist yet.
		c.stale = false
		f.reads.waiting = append(f.reads.waiting, c)
		f.again()
	case c.Command.Op == api.Op_OP_MEMBER_LIST && result.Err == nil:
		f.answer(c, service.Answer{Body: members.ListResponse(f.view.Roster, c.Command.Body)})
	default:
		f.answer(c, service.Answer{Body: result.Body, Err: result.Err, ReadIndex: c.readIndex})
	}
}

func (f *Frontend) expireReads() {
	f.dropReads(rpctypes.ErrGRPCTimeout, func(c *call) bool { return f.view.Now >= c.deadline })
}

// RefuseReads sends every read that has not started elsewhere, which costs a read nothing.
func (f *Frontend) RefuseReads(v View) {
	f.view = v
	f.dropReads(api.ErrNotServing, func(*call) bool { return true })
}

func (f *Frontend) dropReads(err error, unwanted func(*call) bool) {
	q := &f.reads
	drop := func(c *call) bool {
		if unwanted(c) {
			f.answer(c, service.Answer{Err: err, Outcome: service.Refused})
		}
		return answered(c)
	}
	q.waiting = slices.DeleteFunc(q.waiting, drop)
	for i := range q.rounds {
		round := &q.rounds[i]
		round.calls = slices.DeleteFunc(round.calls, func(c *call) bool {
			c.confirmation = round.confirmation
			return drop(c)
		})
	}
	q.rounds = slices.DeleteFunc(q.rounds, func(round readRound) bool { return len(round.calls) == 0 })
	f.costly.Sweep(f.view.Now, func(c *call) bool { return !c.write && drop(c) })
}
