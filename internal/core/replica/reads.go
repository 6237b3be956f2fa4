package replica

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// Until busyForReads after any other work, huge reads are background work.
	busyForReads = 5 * time.Millisecond
	// hugeReadsInterval is how often it is decided whether those that are running should rest.
	hugeReadsInterval = 500 * time.Microsecond
)

// reads takes each linearizable read through three queues: it waits for a round to start,
// for the leader to name an index, and for that entry to go to the state loop, which it then follows.
// A read never joins a round that has started, but a later round's index is good for an earlier one's
// reads, so a lost round is made up for by the next.
type reads struct {
	waiting []*call
	rounds  []readRound
	number  uint64
	askedAt time.Duration
	askNow  bool

	hugeOnesRest bool
}

type readRound struct {
	number    uint64
	confirmed bool
	index     uint64
	calls     []*call
}

func (r *Replica) takeRead(c *call, kind store.Kind) {
	if kind == store.StaleRead {
		c.stale = true
		r.startRead(c, 0)
	} else {
		r.reads.waiting = append(r.reads.waiting, c)
	}
}

// passBarrier makes the cheapest linearizable read. Cut off, it fails soon, so that the client goes elsewhere, but not in a spin.
func (r *Replica) passBarrier(b state.Barrier) {
	call := &service.Call{
		Command: &api.Command{Op: api.Op_OP_AUTH_STATUS}, Party: b.Holder.Party, Client: b.Holder.Client,
		Done: func(a service.Answer) {
			b.Passed = a.Err == nil
			r.handoff.control(b)
		},
	}
	if r.cutOff {
		call.Timeout = nudgeAfter
	}
	r.Submit(call, store.Read, r.now)
	r.again()
}

func (r *Replica) resendReads() { r.reads.askNow = true }

func (r *Replica) stepReadRounds() {
	q := &r.reads
	unconfirmed := len(q.rounds) > 0 && !q.rounds[len(q.rounds)-1].confirmed
	switch {
	case r.leader == raft.None:
		return
	case len(q.waiting) > 0:
		// A round goes with a batch if there is one, to share its system call.
		if r.frontend.sentAt != r.now && !r.due(max(q.askedAt, r.frontend.sentAt)+r.limits.BatchSpacing) {
			return
		}
	case !unconfirmed || !q.askNow && !r.due(q.askedAt+nudgeAfter):
		return
	}
	q.number, q.askedAt, q.askNow = q.number+1, r.now, false
	if len(q.waiting) > 0 {
		q.rounds, q.waiting = append(q.rounds, readRound{number: q.number, calls: q.waiting}), nil
	}
	if p := r.peer(r.leader); p != nil {
		r.send(p, wire.Log, &wire.Message{ReadRequest: &wire.ReadRound{Number: q.number}})
	} else {
		r.takeReadRequest(readRequest{from: r.cfg.ID, boot: r.boot, number: q.number})
	}
}

func (r *Replica) confirmReads(number, index uint64) {
	for i := range r.reads.rounds {
		round := &r.reads.rounds[i]
		if round.number > number {
			break
		}
		if !round.confirmed {
			round.confirmed, round.index = true, index
		}
	}
	r.again()
}

func (r *Replica) stepReads() {
	q := &r.reads
	handed := r.applied() + uint64(r.applier.pending)
	for len(q.rounds) > 0 && q.rounds[0].confirmed && q.rounds[0].index <= handed {
		for _, c := range q.rounds[0].calls {
			r.startRead(c, q.rounds[0].index)
		}
		q.rounds[0] = readRound{}
		q.rounds = q.rounds[1:]
	}
	q.hugeOnesRest = r.handoff.gauges.HugeReads && r.hugeReadsRest()
	if r.handoff.gauges.HugeReads && !q.hugeOnesRest {
		r.due(r.now + hugeReadsInterval)
	}
}

// startRead gives a read to the state loop. Only its result can end it then, since that loop is using its command.
func (r *Replica) startRead(c *call, after uint64) {
	r.handoff.read(state.Read{
		Caller: c, Command: c.Command, Holder: c.Holder(), After: after, Deadline: c.deadline, Allowance: r.readAllowance(c),
	})
}

// hugeReadsRest keeps them from taking a whole core from a replica that has other uses for it.
func (r *Replica) hugeReadsRest() bool {
	return r.now-r.gossip.busyAt < busyForReads && !r.due(r.background.ReadsReadyAt(r.now))
}

func (r *Replica) takeReadResult(result state.ReadResult) {
	c := result.Caller.(*call)
	r.noteCost(c, result.Excess)
	denied := c.stale && service.IsDenial(result.Err)
	// The lack of a credential needs no quorum: that is how probes come.
	mayLackRight := denied && result.Err != rpctypes.ErrGRPCUserEmpty
	mayLackRevision := c.stale && result.Err == rpctypes.ErrGRPCFutureRev
	switch {
	case result.Refused:
		r.answer(c, service.Answer{Err: result.Err, Outcome: service.Refused})
	case !r.serving || r.gossip.diverged:
		r.answer(c, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	case result.Err == store.ErrDeferred:
		r.deferCall(c)
	case denied && r.cutOff && service.IsBadToken(c.Command.Credential): // whose expiry needs no quorum
		r.answer(c, service.Answer{Err: result.Err})
	case denied && r.cutOff:
		r.answer(c, service.Answer{Err: result.Err, Outcome: service.Refused})
	case mayLackRight || mayLackRevision:
		// The client may have had the revision, or the right, from another replica, by way of the same
		// relay or connection pool. So only a current state says that it does not exist yet.
		c.stale = false
		r.reads.waiting = append(r.reads.waiting, c)
		r.again()
	case c.Command.Op == api.Op_OP_MEMBER_LIST && result.Err == nil:
		r.answer(c, service.Answer{Body: members.ListResponse(r.roster)})
	default:
		r.answer(c, service.Answer{Body: result.Body, Err: result.Err})
	}
}

func (r *Replica) expireReads() {
	r.dropReads(rpctypes.ErrGRPCTimeout, func(c *call) bool { return r.now >= c.deadline })
}

// refuseReads sends every read elsewhere, which costs a read nothing.
func (r *Replica) refuseReads() {
	r.dropReads(api.ErrNotServing, func(*call) bool { return true })
	r.handoff.control(state.RefuseReads{})
}

func (r *Replica) dropReads(err error, unwanted func(*call) bool) {
	q := &r.reads
	drop := func(c *call) bool {
		if unwanted(c) {
			r.answer(c, service.Answer{Err: err, Outcome: service.Refused})
		}
		return answered(c)
	}
	q.waiting = slices.DeleteFunc(q.waiting, drop)
	for i := range q.rounds {
		q.rounds[i].calls = slices.DeleteFunc(q.rounds[i].calls, drop)
	}
	q.rounds = slices.DeleteFunc(q.rounds, func(round readRound) bool { return len(round.calls) == 0 })
	r.frontend.costly.Sweep(r.now, func(c *call) bool { return !c.write && drop(c) })
}
