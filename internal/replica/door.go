package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/pace"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
	"github.com/quarrystone/steadyhand/internal/store"
	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	// callOverhead is about what a call costs in memory beyond its body.
	callOverhead = 512
	// nudgeAfter is how long the door stays quiet while calls are unanswered. It then sends
	// an empty batch, whose arrival in the log shows that earlier ones were lost.
	nudgeAfter = 100 * time.Millisecond
	sweepEvery = 50 * time.Millisecond
	// leastWindow is how many full batches a door may always have on their way.
	leastWindow = 4
	// releasedAWrite is how many kept results one write with a lent identity lets the store free. A
	// write that waits seconds for its turn holds back all later results, too many to free at once.
	releasedAWrite = 256
)

// A door takes clients' calls. It forwards writes to the leader in batches, and answers
// each when any copy of it is applied here. A write may be forwarded any number of times,
// since its identity lets it run only once.
//
// Only a window of writes is on its way at a time. The rest wait here, where they can still be
// dropped and overtaken, and not in the leader's queues, ahead of heartbeats and renewals.
type door struct {
	bytes        int    // of all unanswered calls, reads included
	renewalBytes int    // the part of that which is lease renewals
	offered      uint64 // bytes of all calls but repeats, taken or not
	admission    admission
	// room divides DoorBytes among the callers, and renewalRoom RenewalBytes.
	room, renewalRoom *share.Ledger

	calls     map[identity]*call // the unanswered writes
	waiting   writeQueue         // for the next batch
	renewals  []*call            // for the next batch, whatever the window
	costly    *pace.Queue[*call] // deferred by the store, reads included
	sentBytes int                // in sent
	sent      []sentBatch        // in order, and not yet seen in the log
	number    uint64
	sentAt    time.Duration
	sweptAt   time.Duration

	lent         []*call // writes under the door's own session, from the lowest unanswered on
	lentSequence uint64
	lentLowest   uint64 // the lowest unanswered, as far as the store has been told
}

type identity struct{ session, sequence uint64 }

type sentBatch struct {
	number uint64
	bytes  int
	calls  []*call
}

type call struct {
	*service.Call // nil once answered
	takenAt       time.Duration
	deadline      time.Duration
	write         bool
	stale         bool // a read that has skipped the wait for a quorum
	forwarded     bool
	doubted       bool  // a copy may run unseen: the state has jumped past it, or it comes after the answer
	twin          *call // a later copy of the same write, which waits for the same result

	paced    bool      // it has been deferred
	deferred bool      // it is in door.costly
	turn     pace.Turn // from there, until it has run
}

func answered(c *call) bool { return c.Call == nil }

func callBytes(c *service.Call) int { return len(c.Command.Body) + callOverhead }

// Submit takes a call whose command store.Check found to be of the given kind.
func (r *Replica) Submit(request *service.Call, kind store.Kind, now time.Duration) {
	r.advance(now)
	r.gossip.busyAt = now
	r.tally.received++
	if !request.Repeat {
		r.door.offered += uint64(callBytes(request))
	} else if kind == store.Write && r.answerRepeat(request) {
		return
	}
	if refusal := r.admit(request); refusal != nil {
		r.tally.refused++
		r.traffic.Refused++
		request.Done(service.Answer{Err: refusal, Outcome: service.Refused, RetryAfter: r.door.admission.rest(r.now), Index: r.applied()})
		return
	}
	timeout := r.limits.CallTimeout
	if request.Timeout > 0 {
		timeout = min(timeout, request.Timeout)
	}
	c := &call{Call: request, write: kind == store.Write, takenAt: now, deadline: now + timeout}
	r.door.hold(request)
	if kind == store.Write {
		r.takeWrite(c)
	} else {
		r.takeRead(c, kind)
	}
}

// hold counts a call against the limits, until release.
func (d *door) hold(c *service.Call) {
	d.bytes += callBytes(c)
	if service.IsRenewal(c.Command) {
		d.renewalBytes += callBytes(c)
	}
	d.roomFor(c).Force(c.Holder(), int64(callBytes(c)))
	d.admission.took(c.Client, callBytes(c))
}

func (d *door) release(c *service.Call) {
	d.bytes -= callBytes(c)
	if service.IsRenewal(c.Command) {
		d.renewalBytes -= callBytes(c)
	}
	d.roomFor(c).Release(c.Holder(), int64(callBytes(c)))
	d.admission.released(c.Client, callBytes(c))
}

func (d *door) roomFor(c *service.Call) *share.Ledger {
	if service.IsRenewal(c.Command) {
		return d.renewalRoom
	}
	return d.room
}

// answerRepeat answers a copy of a write that has already been applied here, if it is one.
func (r *Replica) answerRepeat(c *service.Call) (answered bool) {
	if !r.serving {
		return false
	}
	result, ran := r.store.ResultOf(c.Command)
	if ran {
		r.tally.twins++
		c.Done(service.Answer{Body: result.Body, Err: result.Err, Index: r.applied()})
	}
	return ran
}

// reviewAdmission tells admission what the rest of the replica knows of the load.
func (r *Replica) reviewAdmission() {
	d, surging := &r.door, r.health.Surging(r.now)
	d.admission.calibrate(r.health.UsualDisk(r.now), r.health.UsualReply(r.now), surging)
	if !surging {
		return
	}
	if d.waiting.len() > 0 {
		d.admission.queuedInSurge(r.now-d.waiting.peek().takenAt, r.now)
	}
	refusing := 0
	for _, p := range r.peers {
		if p.present(r.now) && p.report.Overloaded {
			refusing++
		}
	}
	if r.role == raft.StateLeader && refusing > 0 && 2*refusing >= len(r.peers) {
		d.admission.spareLeader(r.now)
	}
}

// admit returns why a call is refused, if it is. Renewals have a limit of their own, which no
// other load counts against: they are small, and the cost of refusing one can be a lost lease.
func (r *Replica) admit(c *service.Call) error {
	if !r.serving {
		return api.ErrNotServing
	}
	d := &r.door
	room := d.roomFor(c).Admits(c.Holder(), int64(callBytes(c)))
	if room && !service.IsRenewal(c.Command) {
		room = d.admission.allows(c.Client, d.bytes, r.now)
	}
	if !room {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

func (r *Replica) takeWrite(c *call) {
	d := &r.door
	command := c.Command
	if command.Session == 0 || command.Session == r.boot {
		d.lend(c, r.boot, r.applied())
	}
	id := identity{command.Session, command.Sequence}
	if first := d.calls[id]; first != nil && !sameSender(first.Command, command) {
		r.answer(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
		return
	} else if first != nil {
		// The first copy is still on its way, so this one need not cross the log.
		c.twin, first.twin = first.twin, c
		r.tally.twins++
		return
	}
	if d.calls[id] = c; c.isRenewal() {
		d.renewals = append(d.renewals, c)
	} else {
		d.waiting.push(c)
	}
}

// lend gives a write an identity in the door's own session.
func (d *door) lend(c *call, session, born uint64) {
	for len(d.lent) > 0 && answered(d.lent[0]) {
		d.lent[0], d.lent = nil, d.lent[1:]
	}
	d.lent = append(d.lent, c)
	d.lentSequence++
	c.Command.Session, c.Command.Sequence, c.Command.Born = session, d.lentSequence, born
	d.lentLowest = min(d.lent[0].Command.Sequence, d.lentLowest+releasedAWrite)
	c.Command.LowestUnanswered = d.lentLowest
}

func (c *call) isRenewal() bool { return service.IsRenewal(c.Command) }

// sameSender reports whether two copies of a write may share an answer. Otherwise each must cross
// the log for itself, where the store checks that the session is its user's.
func sameSender(a, b *api.Command) bool { return bytes.Equal(a.Credential, b.Credential) }

// answer ends a call, and its twins.
func (r *Replica) answer(c *call, a service.Answer) {
	for ; c != nil; c = c.twin {
		r.answerCopy(c, a)
	}
}

// answerCopy ends a call, but not its twins.
func (r *Replica) answerCopy(c *call, a service.Answer) {
	a.Index = r.applied()
	request := c.Call
	c.Call = nil
	r.door.release(request)
	r.countAnswer(c, a.Outcome)
	request.Done(a)
}

// answerWrite is called for every command applied, whichever door it came through.
func (r *Replica) answerWrite(b *wire.Batch, i int, result store.Result) {
	id := identity{b.Commands[i].Session, b.Commands[i].Sequence}
	c := r.door.calls[id]
	if c != nil && !sameSender(c.Command, b.Commands[i]) {
		c = nil
	}
	r.applier.excess += result.Excess
	if b.Boot == r.boot {
		r.noteCost(c, result.Excess)
	} else {
		r.noteCost(nil, result.Excess)
	}
	switch {
	case c == nil:
	case result.Err == store.ErrDeferred:
		if b.Boot == r.boot {
			r.deferCall(c)
		}
	default:
		delete(r.door.calls, id)
		if !c.paced { // Its wait says nothing about the queues that others are in.
			r.door.admission.served(callBytes(c.Call), r.now-c.takenAt, r.now)
		}
		r.answer(c, c.answerFor(result))
	}
}

// answerFor turns the result of one copy of a write into an answer for them all. A bad token is
// refused before any look for an earlier result, and etcd's clients take that as leave to write again.
// Nor is that refusal kept for a client's own identity, so a later copy runs if authentication is off by then.
func (c *call) answerFor(result store.Result) service.Answer {
	if c.doubted && (errors.Is(result.Err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(result.Err, rpctypes.ErrGRPCUserEmpty)) {
		return service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	}
	return service.Answer{Body: result.Body, Err: result.Err}
}

// doubtCalls is told that the state has jumped ahead.
func (d *door) doubtCalls() {
	for _, c := range d.calls {
		c.doubted = true
	}
}

// noteBatchApplied sends again what this door sent before b, and so must have lost.
func (r *Replica) noteBatchApplied(b *wire.Batch) {
	if b.Boot != r.boot {
		return
	}
	n := 0
	for n < len(r.door.sent) && r.door.sent[n].number <= b.Number {
		n++
	}
	r.resendBatches(n)
}

func (r *Replica) resendCalls() { r.resendBatches(len(r.door.sent)) }

// resendBatches puts what is unanswered in the n oldest batches at the head of the queue.
func (r *Replica) resendBatches(n int) {
	d := &r.door
	if !r.windowOpen() {
		r.again()
	}
	var again []*call
	for _, b := range d.sent[:n] {
		d.sentBytes -= b.bytes
		for _, c := range slices.DeleteFunc(b.calls, answered) {
			if c.deferred {
				continue
			}
			if c.isRenewal() {
				d.renewals = append(d.renewals, c)
			} else {
				again = append(again, c)
			}
			c.doubted = c.doubted || c.Command.Session != r.boot
			r.tally.resent++
			r.again()
		}
	}
	clear(d.sent[:n])
	if d.sent = d.sent[n:]; len(again) > 0 {
		d.waiting.pushFront(again)
	}
}

func (r *Replica) stepDoor() {
	d := &r.door
	if at := d.sweptAt + sweepEvery; r.now >= at || d.bytes > 0 && r.due(at) {
		d.sweptAt = r.now
		r.expireWrites()
		r.expireReads()
		r.reviewAdmission()
	}
	r.stepCostly()
	switch {
	case r.leader == raft.None || r.puller.importing():
	case r.canForward():
		if r.due(d.sentAt + r.spacing()) {
			for r.canForward() {
				r.forward()
			}
		}
	case len(d.calls) > 0 && r.due(d.sentAt+nudgeAfter):
		r.forward()
	}
}

func (r *Replica) windowOpen() bool {
	d := &r.door
	return d.sentBytes < leastWindow*r.limits.BatchBytes || d.sentBytes < d.admission.capacity()
}

func (r *Replica) canForward() bool {
	return len(r.door.renewals) > 0 || r.door.waiting.len() > 0 && r.windowOpen()
}

// spacing is the least time between two batches, entries or read rounds.
func (r *Replica) spacing() time.Duration {
	return r.door.admission.spacing(r.limits.BatchSpacing, r.now)
}

// forward sends the leader one batch: renewals, and then what the window allows.
func (r *Replica) forward() {
	d := &r.door
	d.number++
	d.sentAt = r.now
	room := min(len(d.renewals)+d.waiting.len(), 256)
	batch := &wire.Batch{Boot: r.boot, Number: d.number, Commands: make([]*api.Command, 0, room)}
	batch.CostAllowance = r.ordinaryAllowance()
	sent := sentBatch{number: d.number, calls: make([]*call, 0, room)}
	take := func(c *call) {
		if !r.expireWrite(c) {
			batch.Commands, c.forwarded = append(batch.Commands, c.Command), true
			sent.calls, sent.bytes = append(sent.calls, c), sent.bytes+callBytes(c.Call)
		}
	}
	n := 0
	for ; n < len(d.renewals) && sent.bytes < r.limits.BatchBytes; n++ {
		take(d.renewals[n])
	}
	d.renewals = slices.Delete(d.renewals, 0, n)
	for open := r.windowOpen(); open && d.waiting.len() > 0 && sent.bytes < r.limits.BatchBytes; {
		take(d.waiting.pop())
	}
	r.sendBatch(batch, sent)
}

func (r *Replica) sendBatch(batch *wire.Batch, sent sentBatch) {
	d := &r.door
	if len(sent.calls) > 0 {
		d.sent, d.sentBytes = append(d.sent, sent), d.sentBytes+sent.bytes
	}
	if p := r.peer(r.leader); p != nil {
		r.send(p, wire.Log, &wire.Message{Forward: batch, Holders: r.spreadBatch(batch)})
	} else {
		r.takeBatch(batch, r.cfg.ID, nil)
	}
}

// expireWrite ends each copy of a write that has passed its own deadline, and reports whether
// none is left. The write keeps its place in the queues for as long as any copy waits.
func (r *Replica) expireWrite(c *call) bool {
	if answered(c) {
		return true
	}
	unknown := service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	for previous := c; previous.twin != nil; {
		twin := previous.twin
		if r.now < twin.deadline {
			previous = twin
			continue
		}
		previous.twin = twin.twin
		r.answerCopy(twin, unknown)
		r.tally.timedOut++
	}
	if r.now < c.deadline {
		return false
	}
	r.tally.timedOut++
	if next := c.twin; next != nil {
		r.answerCopy(c, unknown)
		c.Call, c.takenAt, c.deadline, c.twin = next.Call, next.takenAt, next.deadline, next.twin
		return false
	}
	delete(r.door.calls, identity{c.Command.Session, c.Command.Sequence})
	switch {
	case c.forwarded:
		r.answerCopy(c, unknown)
	case r.leader == raft.None:
		r.answerCopy(c, service.Answer{Err: rpctypes.ErrGRPCNoLeader, Outcome: service.Refused})
	default: // It waited behind other writes.
		r.answerCopy(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
	}
	return true
}

func (r *Replica) expireWrites() {
	d := &r.door
	d.waiting.deleteFunc(r.expireWrite)
	d.renewals = slices.DeleteFunc(d.renewals, r.expireWrite)
	d.costly.Sweep(r.now, func(c *call) bool { return c.write && r.expireWrite(c) })
	for i := range d.sent {
		b := &d.sent[i]
		if b.calls = slices.DeleteFunc(b.calls, r.expireWrite); len(b.calls) == 0 {
			d.sentBytes -= b.bytes
		}
	}
	d.sent = slices.DeleteFunc(d.sent, func(b sentBatch) bool { return len(b.calls) == 0 })
}
