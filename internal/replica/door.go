package replica

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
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
	// refusalRest is how long a refused client is asked to stay away.
	refusalRest = 100 * time.Millisecond
)

// A door takes clients' calls. It forwards writes to the leader in batches, and answers
// each when any copy of it is applied here. A write may be forwarded any number of times,
// since its identity lets it run only once.
type door struct {
	bytes     int // of all unanswered calls, reads included
	admission admission

	calls   map[identity]*call // the unanswered writes
	waiting []*call            // for the next batch
	sent    []sentBatch        // in order, and not yet seen in the log
	number  uint64
	sentAt  time.Duration
	sweptAt time.Duration

	lent         []*call // writes under the door's own session, from the lowest unanswered on
	lentSequence uint64
}

type identity struct{ session, sequence uint64 }

type sentBatch struct {
	number uint64
	calls  []*call
}

type call struct {
	*service.Call // nil once answered
	takenAt       time.Duration
	deadline      time.Duration
	write         bool
	forwarded     bool
	twin          *call // a later copy of the same write, which waits for the same result
}

func answered(c *call) bool { return c.Call == nil }

func callBytes(c *service.Call) int { return len(c.Command.Body) + callOverhead }

// Submit takes a call whose command store.Check found to be of the given kind.
func (r *Replica) Submit(request *service.Call, kind store.Kind, now time.Duration) {
	r.advance(now)
	r.gossip.busyAt = now
	r.tally.received++
	if refusal := r.admit(request); refusal != nil {
		r.tally.refused++
		r.traffic.Refused++
		request.Done(service.Answer{Err: refusal, Outcome: service.Refused, RetryAfter: refusalRest, Index: r.applied()})
		return
	}
	timeout := r.limits.CallTimeout
	if request.Timeout > 0 {
		timeout = min(timeout, request.Timeout)
	}
	c := &call{Call: request, write: kind == store.Write, takenAt: now, deadline: now + timeout}
	r.door.bytes += callBytes(request)
	r.door.admission.took(request.Client, callBytes(request))
	if kind == store.Write {
		r.takeWrite(c)
	} else {
		r.takeRead(c, kind)
	}
}

// admit returns why a call is refused, if it is. Renewals have room kept for them: they
// are small, and the cost of refusing one is a lost lease.
func (r *Replica) admit(c *service.Call) error {
	d, limit, renewal := &r.door, r.limits.DoorBytes, c.Command.Op == api.Op_OP_LEASE_RENEW
	if !renewal {
		limit -= limit / 4
	}
	switch {
	case !r.serving:
		return api.ErrNotServing
	case d.bytes >= limit, !renewal && !d.admission.allows(c.Client, d.bytes, r.now):
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil
}

func (r *Replica) takeWrite(c *call) {
	d := &r.door
	command := c.Command
	if command.Session == 0 || command.Session == r.boot {
		for len(d.lent) > 0 && answered(d.lent[0]) {
			d.lent[0], d.lent = nil, d.lent[1:]
		}
		d.lent, d.lentSequence = append(d.lent, c), d.lentSequence+1
		command.Session, command.Sequence, command.Born = r.boot, d.lentSequence, r.applied()
		command.LowestUnanswered = d.lent[0].Command.Sequence
	}
	id := identity{command.Session, command.Sequence}
	if first := d.calls[id]; first != nil && !sameSender(first.Command, command) {
		r.answer(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
		return
	} else if first != nil {
		// The first copy is still on its way, so this one need not cross the log.
		c.twin, first.twin, first.deadline = first.twin, c, max(first.deadline, c.deadline)
		r.tally.twins++
		return
	}
	d.calls[id], d.waiting = c, append(d.waiting, c)
}

// sameSender reports whether two copies of a write may share an answer. Otherwise each must cross
// the log for itself, where the store checks that the session is its user's.
func sameSender(a, b *api.Command) bool { return bytes.Equal(a.Credential, b.Credential) }

// answer ends a call, and its twins.
func (r *Replica) answer(c *call, a service.Answer) {
	a.Index = r.applied()
	for ; c != nil; c = c.twin {
		request := c.Call
		c.Call, r.door.bytes = nil, r.door.bytes-callBytes(request)
		r.door.admission.released(request.Client, callBytes(request))
		r.countAnswer(c, a.Outcome)
		request.Done(a)
	}
}

// answerWrite is called for every command applied, whichever door it came through.
func (r *Replica) answerWrite(b *wire.Batch, i int, result store.Result) {
	id := identity{b.Commands[i].Session, b.Commands[i].Sequence}
	if c := r.door.calls[id]; c != nil && sameSender(c.Command, b.Commands[i]) {
		delete(r.door.calls, id)
		r.door.admission.served(callBytes(c.Call), r.now-c.takenAt, r.now)
		r.answer(c, service.Answer{Body: result.Body, Err: result.Err})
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
	var again []*call
	for _, b := range d.sent[:n] {
		again = append(again, slices.DeleteFunc(b.calls, answered)...)
	}
	clear(d.sent[:n])
	if d.sent = d.sent[n:]; len(again) > 0 {
		d.waiting, r.tally.resent = append(again, d.waiting...), r.tally.resent+len(again)
		r.again()
	}
}

func (r *Replica) stepDoor() {
	d := &r.door
	if d.bytes > 0 && r.due(d.sweptAt+sweepEvery) {
		d.sweptAt = r.now
		d.admission.calibrate(r.health.UsualDisk(r.now), r.health.UsualReply(r.now))
		r.expireWrites()
		r.expireReads()
	}
	switch {
	case r.leader == raft.None || r.puller.importing():
	case len(d.waiting) > 0:
		if r.due(d.sentAt + r.limits.BatchSpacing) {
			for len(d.waiting) > 0 {
				r.forward()
			}
		}
	case len(d.calls) > 0 && r.due(d.sentAt+nudgeAfter):
		r.forward()
	}
}

// forward sends the leader one batch from the head of the queue.
func (r *Replica) forward() {
	d := &r.door
	d.number++
	d.sentAt = r.now
	batch := &wire.Batch{Boot: r.boot, Number: d.number, Commands: make([]*api.Command, 0, min(len(d.waiting), 256))}
	n := 0
	for size := 0; n < len(d.waiting) && size < r.limits.BatchBytes; n++ {
		if c := d.waiting[n]; !answered(c) {
			batch.Commands, c.forwarded = append(batch.Commands, c.Command), true
			size += len(c.Command.Body) + entryOverhead
		}
	}
	if n > 0 {
		d.sent = append(d.sent, sentBatch{d.number, slices.Clone(d.waiting[:n])})
		d.waiting = slices.Delete(d.waiting, 0, n)
	}
	if p := r.peer(r.leader); p != nil {
		r.send(p, wire.Log, &wire.Message{Forward: batch})
	} else {
		r.takeBatch(batch)
	}
}

func (r *Replica) expireWrites() {
	d := &r.door
	expired := func(c *call) bool {
		if !answered(c) && r.now >= c.deadline {
			delete(d.calls, identity{c.Command.Session, c.Command.Sequence})
			a := service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
			if !c.forwarded {
				a = service.Answer{Err: rpctypes.ErrGRPCNoLeader, Outcome: service.Refused}
			}
			r.answer(c, a)
			r.tally.timedOut++
		}
		return answered(c)
	}
	d.waiting = slices.DeleteFunc(d.waiting, expired)
	for i := range d.sent {
		d.sent[i].calls = slices.DeleteFunc(d.sent[i].calls, expired)
	}
	d.sent = slices.DeleteFunc(d.sent, func(b sentBatch) bool { return len(b.calls) == 0 })
}
