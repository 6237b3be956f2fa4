package replica

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// A read first gets to visit so many keys. If that is not enough it joins the long
	// ones, which share longReadBudget in each step.
	shortReadBudget = 128
	longReadBudget  = 512
	// readsAStep bounds the reads started in one step, and readBytesAStep their requests, which are parsed then.
	readsAStep     = 256
	readBytesAStep = 64 << 10
	// maxLongReads bounds the partial results in memory, and longReadsAClient one client's share
	// of them. Further long reads wait their turn.
	maxLongReads     = 8
	longReadsAClient = 2
	// A read that has had hugeReadSlices is huge. Until busyForReads after any other work, huge
	// reads are background work.
	hugeReadSlices = 32
	busyForReads   = 5 * time.Millisecond
)

// reads takes each linearizable read through three queues: it waits for a round to start,
// for the leader to name an index, and for that index to be applied here. A read never
// joins a round that has started, but a later round's index is good for an earlier one's
// reads, so a lost round is made up for by the next.
type reads struct {
	waiting []*call
	rounds  []readRound
	number  uint64
	askedAt time.Duration
	askNow  bool

	ready  share.Turns[*call]
	long   []longRead // under way
	queued []*call    // long ones, waiting for a place
	cost   int64      // of those started in this step
}

type readRound struct {
	number    uint64
	confirmed bool
	index     uint64
	calls     []*call
}

type longRead struct {
	*call
	reading *store.Reading
	slices  int
}

func (r *Replica) takeRead(c *call, kind store.Kind) {
	if kind == store.StaleRead {
		c.stale = true
		r.reads.ready.Push(c.Holder(), c)
	} else {
		r.reads.waiting = append(r.reads.waiting, c)
	}
}

// catchUp makes the cheapest linearizable read. Cut off, it fails soon, so that the client goes elsewhere, but not in a spin.
func (r *Replica) catchUp(holder share.Holder, done func(current bool)) {
	call := &service.Call{
		Command: &api.Command{Op: api.Op_OP_AUTH_STATUS}, Party: holder.Party, Client: holder.Client,
		Done: func(a service.Answer) { done(a.Err == nil) },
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
	if r.fetcher.importing() || r.gossip.diverged {
		return
	}
	for len(q.rounds) > 0 && q.rounds[0].confirmed && q.rounds[0].index <= r.applied() {
		for _, c := range q.rounds[0].calls {
			q.ready.Push(c.Holder(), c)
		}
		q.rounds[0], q.rounds = readRound{}, q.rounds[1:]
	}
	q.cost = 0
	for n, bytes := 0, 0; q.ready.Len() > 0 && n < readsAStep && bytes < readBytesAStep && q.cost < costAStep; n++ {
		c := q.ready.Pop()
		bytes += len(c.Command.Body)
		switch long := (longRead{call: c, reading: r.beginRead(c)}); {
		case r.continueRead(long, shortReadBudget):
		case q.hasPlaceFor(c):
			q.long = append(q.long, long)
		default:
			long.reading.Close()
			q.queued = append(q.queued, c)
		}
	}
	if q.ready.Len() > 0 {
		r.again()
	}
	if len(q.long) > 0 {
		r.stepLongReads()
	}
}

// stepLongReads gives a slice to one of those that can use it. One that waits for memory needs no
// timer, since a step follows the event that brings it.
func (r *Replica) stepLongReads() {
	q := &r.reads
	start := r.cfg.Rand.IntN(len(q.long))
	for n := range q.long {
		i := (start + n) % len(q.long)
		long := &q.long[i]
		if long.reading.Waiting() || long.slices >= hugeReadSlices && r.hugeReadsRest() {
			continue
		}
		if long.slices++; r.continueRead(*long, longReadBudget) {
			q.long = slices.Delete(q.long, i, i+1)
			r.startQueuedReads()
		}
		r.again()
		return
	}
}

// hugeReadsRest keeps them from taking a whole core from a replica that has other uses for it.
func (r *Replica) hugeReadsRest() bool {
	return r.now-r.gossip.busyAt < busyForReads && !r.due(r.background.ReadsReadyAt(r.now))
}

func (r *Replica) beginRead(c *call) *store.Reading {
	return r.state.Read(c.Command, r.readAllowance(c))
}

// hasPlaceFor reports whether c may become one of the long reads under way. A party may take a place
// only while it has fewer than twice as many as are free, which leaves some for others.
func (q *reads) hasPlaceFor(c *call) bool {
	ofParty, ofClient := 0, 0
	for _, long := range q.long {
		if long.Party == c.Party {
			ofParty++
		}
		if long.Holder() == c.Holder() {
			ofClient++
		}
	}
	return ofParty < 2*(maxLongReads-len(q.long)) && ofClient < longReadsAClient
}

// startQueuedReads fills the free places, oldest first.
func (r *Replica) startQueuedReads() {
	q := &r.reads
	for i := 0; i < len(q.queued) && len(q.long) < maxLongReads; {
		if c := q.queued[i]; q.hasPlaceFor(c) {
			q.long = append(q.long, longRead{call: c, reading: r.beginRead(c)})
			q.queued = slices.Delete(q.queued, i, i+1)
		} else {
			i++
		}
	}
}

func (r *Replica) continueRead(read longRead, budget int) (done bool) {
	first := !read.reading.Started()
	result, done := read.reading.Step(budget)
	if first {
		r.reads.cost += read.reading.Excess() + int64(len(result.Body))
		r.noteCost(read.call, read.reading.Excess())
	}
	if result.Err == store.ErrDeferred {
		r.deferCall(read.call)
		return true
	}
	denied := done && read.stale && service.IsDenial(result.Err)
	if denied && r.cutOff {
		a := service.Answer{Err: result.Err, Outcome: service.Refused}
		if service.IsBadToken(read.Command.Credential) { // whose expiry needs no quorum
			a.Outcome = service.Final
		}
		r.answer(read.call, a)
		return true
	}
	// The lack of a credential needs no quorum: that is how probes come.
	if denied && result.Err != rpctypes.ErrGRPCUserEmpty || done && read.stale && result.Err == rpctypes.ErrGRPCFutureRev {
		// The client may have had the revision, or the right, from another replica, by way of the same
		// relay or connection pool. So only a current state says that it does not exist yet.
		read.stale = false
		r.reads.waiting = append(r.reads.waiting, read.call)
		r.again()
		return true
	}
	if done {
		if read.Command.Op == api.Op_OP_MEMBER_LIST && result.Err == nil {
			result.Body = members.ListResponse(r.roster)
		}
		r.answer(read.call, service.Answer{Body: result.Body, Err: result.Err})
	}
	return done
}

func (r *Replica) expireReads() {
	r.dropReads(rpctypes.ErrGRPCTimeout, func(c *call) bool { return r.now >= c.deadline })
}

// refuseReads sends every read elsewhere, which costs a read nothing.
func (r *Replica) refuseReads() { r.dropReads(api.ErrNotServing, func(*call) bool { return true }) }

func (r *Replica) dropReads(err error, unwanted func(*call) bool) {
	q := &r.reads
	drop := func(c *call) bool {
		if unwanted(c) {
			r.answer(c, service.Answer{Err: err, Outcome: service.Refused})
		}
		return answered(c)
	}
	q.waiting = slices.DeleteFunc(q.waiting, drop)
	q.ready.DeleteFunc(drop)
	for i := range q.rounds {
		q.rounds[i].calls = slices.DeleteFunc(q.rounds[i].calls, drop)
	}
	q.rounds = slices.DeleteFunc(q.rounds, func(round readRound) bool { return len(round.calls) == 0 })
	q.long = slices.DeleteFunc(q.long, func(long longRead) bool {
		dropped := drop(long.call)
		if dropped {
			long.reading.Close()
		}
		return dropped
	})
	q.queued = slices.DeleteFunc(q.queued, drop)
	r.frontend.costly.Sweep(r.now, func(c *call) bool { return !c.write && drop(c) })
	r.startQueuedReads()
}
