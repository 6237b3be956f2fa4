package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/admission"
	"github.com/quarrystone/steadyhand/internal/core/health"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// callOverhead is about what a call costs in memory beyond its body.
	callOverhead = 512
	// nudgeAfter is how long the door stays quiet while calls are unanswered. It then sends
	// an empty batch, whose arrival in the log shows that earlier ones were lost.
	nudgeAfter = 100 * time.Millisecond
	sweepEvery = 50 * time.Millisecond
	// longestUnswept is how long the queues may keep the remains of writes that another replica's copy has answered.
	longestUnswept = time.Second
	// starvedRenewalWait is longer than the few periods of a CPU quota that a write needs when replicas are merely busy.
	starvedRenewalWait = 3 * health.QuotaPeriod
	// changePause is the time between two rounds of the changes of membership that the leader has dropped.
	changePause = 10 * time.Millisecond
	// remeasureEvery is how much logged time passes between two chances for the doors to drain the log's
	// pipeline together. The logged clock is the one that they all share.
	remeasureEvery = time.Second
	// outOfDateAfter is well short of the time after which the store forgets an idle session.
	outOfDateAfter = time.Minute
	// releasedAWrite is how many kept results one write with a lent identity lets the store free. A
	// write that waits seconds for its turn holds back all later results, too many to free at once.
	releasedAWrite = 256
)

// A frontend takes clients' calls. It forwards writes to the leader in batches, and answers
// each when any copy of it has a result here. A write may be forwarded any number of times,
// since its identity lets it run only once.
//
// Only a window of writes is on its way at a time. The rest wait here, where they can still be
// dropped and overtaken, and not in the leader's queues, ahead of heartbeats and renewals.
type frontend struct {
	admission *admission.Controller

	calls       map[identity]*call            // the unanswered writes, but for renewals
	renewals    []*call                       // as they came, and perhaps answered
	waiting     [admission.Classes]writeQueue // for a batch
	costly      *pace.Queue[*call]            // deferred by the store, reads included
	sent        []sentBatch                   // in order, and not yet seen in the log
	number      uint64
	sentAt      time.Duration
	renewalWait time.Duration // of the oldest renewal, at the last sweep
	sweptAt     time.Duration
	expiryAt    time.Duration // no unanswered write has an earlier deadline
	awaited     uint64        // unless zero, only empty batches go until this one or a later is applied

	paused   []*call // changes of membership, until resumeAt
	resumeAt time.Duration

	lent         []*call // writes under the door's own session, from the lowest unanswered on
	lentSequence uint64
	lentLowest   uint64 // the lowest unanswered, as far as the store has been told
}

type identity struct{ session, sequence uint64 }

type sentBatch struct {
	number uint64
	flight admission.Flight
	calls  []*call
}

type call struct {
	*service.Call // nil once answered
	ticket        admission.Ticket
	takenAt       time.Duration
	deadline      time.Duration
	write         bool
	stale         bool // a read that has skipped the wait for a quorum
	forwarded     bool
	doubted       bool // a copy may run unseen: the state has jumped past it, or it comes after the answer
	jumped        bool // the state has jumped ahead since this door forwarded it
	rebirths      uint8
	twin          *call // a later copy of the same write, which waits for the same result

	inSet bool       // it is a renewal, and is not logged as a command
	span  lease.Span // in the batch that last carried it

	deferred    bool      // it is in door.costly
	turn        pace.Turn // from there, until it has run
	resultBytes int       // the room that its result is to have
}

func answered(c *call) bool { return c.Call == nil }

func callBytes(c *service.Call) int { return len(c.Command.Body) + callOverhead }

// Submit takes a call whose command store.Check found to be of the given kind.
func (r *Replica) Submit(request *service.Call, kind store.Kind, now time.Duration) {
	r.advance(now)
	r.gossip.busyAt = now
	r.tally.received++
	if request.Repeat && kind == store.Write && r.lookUp(request, now) {
		return
	}
	r.takeCall(request, kind, now)
}

// takeCall admits or refuses a call that came at the given time.
func (r *Replica) takeCall(request *service.Call, kind store.Kind, now time.Duration) {
	ticket, refusal := r.admit(request)
	if refusal != nil {
		r.tally.refused++
		r.traffic.Refused++
		a := r.frontend.admission
		full, away := r.serving && !a.Overloaded(r.now) && !a.Swamped(r.now), a.StayAway(classOf(request), r.now)
		request.Done(service.Answer{Err: refusal, Outcome: service.Refused, RetryAfter: away, Full: full, Index: r.applied()})
		return
	}
	timeout := r.limits.CallTimeout
	if request.Timeout > 0 {
		timeout = min(timeout, request.Timeout)
	}
	c := &call{Call: request, ticket: ticket, write: kind == store.Write, takenAt: now, deadline: now + timeout}
	switch {
	case classOf(request) == admission.Renewal:
		r.frontend.takeRenewal(c)
	case kind == store.Write:
		r.takeWrite(c)
	default:
		r.takeRead(c, kind)
	}
}

func classOf(c *service.Call) admission.Class {
	if service.IsRenewal(c.Command) {
		return admission.Renewal
	}
	return admission.Ordinary
}

// heldBytes is the size of all unanswered calls, reads included.
func (d *frontend) heldBytes() int {
	return d.admission.Held(admission.Ordinary) + d.admission.Held(admission.Renewal)
}

// admit counts a call against the limits until it is answered, or returns why it is refused.
func (r *Replica) admit(c *service.Call) (admission.Ticket, error) {
	if !r.serving {
		return admission.Ticket{}, api.ErrNotServing
	}
	ticket, admitted := r.frontend.admission.Admit(classOf(c), c.Holder(), callBytes(c), r.now)
	if !admitted {
		return admission.Ticket{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return ticket, nil
}

func (r *Replica) takeWrite(c *call) {
	d := &r.frontend
	d.noteDeadlines(c)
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
	d.calls[id] = c
	d.waiting[classOf(c.Call)].push(c)
}

// lend gives a write an identity in the door's own session.
func (d *frontend) lend(c *call, session, born uint64) {
	for len(d.lent) > 0 && answered(d.lent[0]) {
		d.lent[0], d.lent = nil, d.lent[1:]
	}
	d.lent = append(d.lent, c)
	d.lentSequence++
	c.Command.Session, c.Command.Sequence, c.Command.Born = session, d.lentSequence, born
	d.lentLowest = min(d.lent[0].Command.Sequence, d.lentLowest+releasedAWrite)
	c.Command.LowestUnanswered = d.lentLowest
}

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
	a.Congested = c.write && r.frontend.admission.Congested(r.now-c.takenAt)
	request := c.Call
	c.Call = nil
	if a.Outcome == service.Final {
		r.frontend.admission.Release(c.ticket, r.now)
	} else {
		r.frontend.admission.Drop(c.ticket, r.now)
	}
	r.countAnswer(c, a.Outcome)
	request.Done(a)
}

// callFor returns the call that a logged command answers, if there is one. A client can put this door's
// session on a command at another door, but that is no copy of anything that was lent here.
func (r *Replica) callFor(b *wire.Batch, command *api.Command) *call {
	c := r.frontend.calls[identity{command.Session, command.Sequence}]
	if c == nil || !sameSender(c.Command, command) || command.Session == r.boot && b.Boot != r.boot {
		return nil
	}
	return c
}

// answerWrite is called for every command applied, whichever door it came through.
func (r *Replica) answerWrite(b *wire.Batch, i int, result store.Result) {
	c := r.callFor(b, b.Commands[i])
	if b.Boot == r.boot {
		r.noteCost(c, result.Excess)
	} else {
		r.noteCost(nil, result.Excess)
	}
	switch {
	case c == nil:
	case result.Err == api.ErrForgotten && b.Commands[i].Born < c.Command.Born: // c has been born again since
	case result.Err == store.ErrDeferred && b.Boot != r.boot:
	case c.forwarded && b.Boot != r.boot && refusesOneCopy(result.Err): // this door's own may yet run, and will answer
	case result.Err == store.ErrDeferred:
		r.deferWrite(c, result.Needed)
	case result.Err == api.ErrForgotten && r.bearAgain(c, b.Commands[i]):
	default:
		delete(r.frontend.calls, identity{c.Command.Session, c.Command.Sequence})
		a := c.answerFor(result)
		// A later copy would run if the session's owner had been deleted by then.
		a.NotRun = result.Err == api.ErrForgotten && r.sawNoCopyRun(c, b.Commands[i]) || result.Err == api.ErrNotOwner && !c.doubted
		r.answer(c, a)
	}
}

// refusesOneCopy reports whether an error is not kept in the session, so that a later copy may run if the users change.
func refusesOneCopy(err error) bool { return err != nil && (refusesToken(err) || api.Unsettled(err)) }

func refusesToken(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
}

// bearAgain gives a lent write a later born, if it was refused as too old and no copy can have run.
// The end of c's batch sends it again.
func (r *Replica) bearAgain(c *call, logged *api.Command) bool {
	if c.Command.Session != r.boot || c.rebirths == api.MaxRebirths || !r.sawNoCopyRun(c, logged) {
		return false
	}
	c.Command = proto.CloneOf(c.Command) // The log may share the old one.
	c.Command.Born = max(c.Command.Born, r.latestApplied())
	c.rebirths++
	return true
}

// sawNoCopyRun reports whether a logged command that was refused as forgotten shows that no copy of c has
// run since this door forwarded c, and whether later ones will be refused too. A stranger's, or one from the
// future, may not be. A copy that ran earlier came through another door, which tells its sender.
func (r *Replica) sawNoCopyRun(c *call, logged *api.Command) bool {
	_, stranger := r.Auth().Identify(logged.Credential)
	return !c.jumped && logged.Born == c.Command.Born && logged.Born <= r.applied() && stranger == nil
}

// answerFor turns the result of one copy of a write into an answer for them all. A bad token is
// refused before any look for an earlier result, and etcd's clients take that as leave to write again.
// Nor is that refusal kept for a client's own identity, so a later copy runs if authentication is off by then.
func (c *call) answerFor(result store.Result) service.Answer {
	if c.doubted && refusesToken(result.Err) {
		return service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	}
	return service.Answer{Body: result.Body, Err: result.Err}
}

// doubtCalls is told that the state has jumped ahead.
func (d *frontend) doubtCalls() {
	for _, c := range d.calls {
		c.doubted, c.jumped = true, c.forwarded
	}
}

// noteBatchApplied sends again what this door sent before b, and so must have lost.
func (r *Replica) noteBatchApplied(b *wire.Batch) {
	if b.Boot != r.boot {
		return
	}
	if r.frontend.awaited != 0 && b.Number >= r.frontend.awaited {
		r.frontend.awaited = 0
		r.again()
	}
	n := 0
	for n < len(r.frontend.sent) && r.frontend.sent[n].number <= b.Number {
		n++
	}
	r.endBatches(n, b.Number)
}

// noteClockMoved is told that a tick has moved the logged clock on from a time, in milliseconds.
func (r *Replica) noteClockMoved(from int64) {
	if every := remeasureEvery.Milliseconds(); r.summary.Clock/every != from/every {
		r.frontend.admission.Remeasure(r.now)
	}
}

// resendCalls starts afresh with all unanswered writes, as after a change of leader.
func (r *Replica) resendCalls() {
	r.endBatches(len(r.frontend.sent), 0)
	r.frontend.admission.NewLeader()
}

// endBatches stops waiting for the n oldest batches, of which only the one numbered applied has been
// seen in the log. What is unanswered in them goes to the head of the queue. But the leader drops every
// change of membership that it cannot decide yet, so those pause, and then wait their turn again.
func (r *Replica) endBatches(n int, applied uint64) {
	d := &r.frontend
	var again [admission.Classes][]*call
	for _, b := range d.sent[:n] {
		if b.number == applied {
			d.admission.SetBehind(r.memLog.bytesAfter(r.applied()) > r.memLog.bytesAfter(r.commit)+r.limits.BatchBytes)
			r.background.Observe(d.admission.Applied(b.flight, r.now), r.now)
		} else {
			d.admission.Lost(b.flight)
		}
		for _, c := range slices.DeleteFunc(b.calls, answered) {
			if c.deferred {
				continue
			}
			if class := classOf(c.Call); members.Changes(c.Command.Op) {
				r.pauseChange(c)
			} else {
				again[class] = append(again[class], c)
			}
			// What the leader left out of a batch that it logged is gone, unless it is a change, which gets its own entry.
			gone := b.number == applied && !members.Changes(c.Command.Op)
			c.doubted = c.doubted || !gone && c.Command.Session != r.boot
			r.tally.resent++
		}
	}
	clear(d.sent[:n])
	d.sent = d.sent[n:]
	for class, calls := range again {
		d.waiting[class].pushFront(calls)
	}
	if n > 0 && d.canForward() {
		r.again()
	}
}

func (r *Replica) pauseChange(c *call) {
	d := &r.frontend
	if len(d.paused) == 0 {
		d.resumeAt = r.now + changePause
		r.due(d.resumeAt)
	}
	d.paused = append(d.paused, c)
}

func (r *Replica) resumeChanges() {
	d := &r.frontend
	if len(d.paused) == 0 || !r.due(d.resumeAt) {
		return
	}
	for _, c := range slices.DeleteFunc(d.paused, answered) {
		d.waiting[admission.Ordinary].push(c)
	}
	d.paused = nil
}

func (r *Replica) stepFrontend() {
	d := &r.frontend
	if at := d.sweptAt + sweepEvery; r.now >= at || d.heldBytes() > 0 && r.due(at) {
		d.sweptAt = r.now
		r.expireWrites()
		r.expireReads()
		d.timeRenewals(r.now)
		d.admission.SetSyncTime(r.quorumSyncTime(), r.now)
		d.admission.SetSaturated(r.health.Saturated(r.cfg.ID) || r.health.Saturated(r.leader))
		if r.renewalsAreStarved() {
			d.admission.Swamp(r.now)
		}
	}
	r.stepCostly()
	r.resumeChanges()
	// A replica that was long paused or cut off has an old index to date writes by, and what it hears first may be
	// as old. It may also have to copy the state, and so miss a write's result. A new batch of its own shows that it is back.
	if r.now-r.applier.tickAt > outOfDateAfter {
		d.awaited = d.number + 1
	}
	switch {
	case r.leader == raft.None || r.fetcher.importing():
	case d.canForward():
		if r.due(d.sentAt + r.limits.BatchSpacing) {
			for d.canForward() {
				r.forward()
			}
		}
	case (len(d.calls) > 0 || d.oldestRenewal() != nil) && r.due(d.sentAt+nudgeAfter):
		r.forward()
	}
}

// renewalsAreStarved reports whether renewals are late because other work has used up most replicas' processors.
// They may be at any door, since the writes of one that has none are work for every replica.
// If their own window is full, it is they that are the load.
func (r *Replica) renewalsAreStarved() bool {
	d := &r.frontend
	wait := d.renewalWait
	for _, p := range r.peers {
		if p.attends(r.now) {
			wait = max(wait, time.Duration(p.report.RenewalWait))
		}
	}
	if wait <= starvedRenewalWait || d.admission.Room(admission.Renewal) <= 0 || !r.health.MostSaturated() {
		return false
	}
	// Two round trips and two syncs are not the processors' doing, though a sync may include a stop by the quota.
	path, sync := r.health.UsualReply(r.now)-r.health.UsualQueueing(r.now), max(r.quorumSyncTime()-health.QuotaPeriod, 0)
	return wait > starvedRenewalWait+2*(path+sync)
}

// swampedLikeItsPeers reports whether this replica is swamped, and has no fault that would make another a better door.
// Replicas that are all short of processor time find each other behind, or slow to sync, by turns.
func (r *Replica) swampedLikeItsPeers() bool {
	fault := r.health.Verdict(r.cfg.ID).Resource
	return r.frontend.admission.Swamped(r.now) && !r.health.Lesser(r.cfg.ID) &&
		fault != health.Network && fault != health.Narrowed && fault != health.Cores
}

// latestApplied dates a write that was lent its identity. This replica's own state may be older than
// sessions that the cluster has since forgotten, and the write would then pass for a late retry.
func (r *Replica) latestApplied() uint64 {
	if p := r.peer(r.leader); p != nil {
		return max(r.applied(), p.report.Applied)
	}
	return r.applied()
}

// quorumSyncTime is how long a quorum's disks take, or zero if that is unknown or too long to wait for.
func (r *Replica) quorumSyncTime() time.Duration {
	if sync := r.health.UsualDisk(r.now); sync < r.limits.CallTimeout {
		return sync
	}
	return 0
}

// room is how many more bytes of a class may be forwarded.
func (d *frontend) room(class admission.Class) int {
	if d.awaited != 0 {
		return 0
	}
	return d.admission.Room(class)
}

func (d *frontend) canForward() bool {
	for class := range admission.Classes {
		if d.waiting[class].len() > 0 && d.room(class) > 0 {
			return true
		}
	}
	return false
}

// forward sends the leader one batch of what the windows allow, renewals first.
func (r *Replica) forward() {
	d := &r.frontend
	d.number++
	d.sentAt = r.now
	room := min(d.waiting[admission.Renewal].len()+d.waiting[admission.Ordinary].len(), 256)
	batch := &wire.Batch{Boot: r.boot, Number: d.number, Commands: make([]*api.Command, 0, room)}
	batch.CostAllowance = r.ordinaryAllowance()
	calls := make([]*call, 0, room)
	var bytes admission.Bytes
	var renewals lease.Gathering
	free, born := r.limits.BatchBytes, r.latestApplied()
	for _, class := range []admission.Class{admission.Renewal, admission.Ordinary} {
		most := min(free, d.room(class))
		for bytes[class] < most && d.waiting[class].len() > 0 {
			c := d.waiting[class].pop()
			if r.expireWrite(c) {
				continue
			}
			if c.inSet {
				c.span, c.forwarded = renewals.Add(c.Command), true
				calls = append(calls, c)
				bytes[class] += (c.span.To-c.span.From)*renewedBytes + len(c.Command.Credential)
				continue
			}
			if !c.forwarded && c.Command.Session == r.boot {
				c.Command.Born = born
			}
			first := !c.forwarded
			if c.forwarded = true; first && !r.reserveOrdinary(c) {
				r.deferCall(c)
				continue
			}
			batch.Commands = append(batch.Commands, c.Command)
			calls = append(calls, c)
			bytes[class] += callBytes(c.Call)
		}
		free -= bytes[class]
	}
	batch.Renewals = renewals.Sets()
	r.sendBatch(batch, calls, bytes)
}

func (r *Replica) sendBatch(batch *wire.Batch, calls []*call, bytes admission.Bytes) {
	d := &r.frontend
	if len(calls) > 0 {
		d.sent = append(d.sent, sentBatch{number: batch.Number, flight: d.admission.Sent(bytes, r.now), calls: calls})
	}
	if p := r.peer(r.leader); p != nil {
		r.send(p, wire.Log, &wire.Message{Forward: batch, Holders: r.spreadBatch(batch), Applied: r.applied()})
	} else {
		r.takeBatch(wire.Sized(batch), r.cfg.ID, r.applied(), nil)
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
	if r.now < c.deadline || c.Lasting && c.forwarded && !r.stopping && r.now < c.takenAt+c.Timeout {
		return false
	}
	r.tally.timedOut++
	if next := c.twin; next != nil {
		r.answerCopy(c, unknown)
		c.ticket = next.ticket
		c.Call, c.takenAt, c.deadline, c.twin = next.Call, next.takenAt, next.deadline, next.twin
		return false
	}
	if !c.inSet {
		delete(r.frontend.calls, identity{c.Command.Session, c.Command.Sequence})
	}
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

// noteDeadlines is shown a write that has just come, or has outlived a sweep.
func (d *frontend) noteDeadlines(c *call) {
	for ; c != nil; c = c.twin {
		d.expiryAt = min(d.expiryAt, c.deadline)
	}
}

// expireWrites ends the writes that have timed out. It walks the long queues only if any can have,
// or else an overload would take time in proportion to its own backlog.
func (r *Replica) expireWrites() {
	d := &r.frontend
	expire := func(c *call) bool {
		if r.expireWrite(c) {
			return true
		}
		d.noteDeadlines(c)
		return false
	}
	due := r.now >= d.expiryAt
	if due {
		d.expiryAt = r.now + longestUnswept
		for class := range d.waiting {
			d.waiting[class].deleteFunc(expire)
		}
	}
	d.paused = slices.DeleteFunc(d.paused, expire)
	d.costly.Sweep(r.now, func(c *call) bool { return c.write && expire(c) })
	if due {
		// A batch keeps its place in the window when its callers have gone, since it is still ahead of the next.
		for i := range d.sent {
			d.sent[i].calls = slices.DeleteFunc(d.sent[i].calls, expire)
		}
	}
}
