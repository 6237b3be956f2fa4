// Package frontend holds the calls that one replica has taken from clients, until it has answered them.
// It forwards writes to the leader in batches, and answers each when any copy of it has a result here.
// Reads wait in rounds for the leader's index.
//
//   - Every call is answered once, and until then counts against its holder's share of memory.
//   - A write may be forwarded any number of times, since its identity lets it run only once.
//   - A command that has been forwarded is never changed, since the log may share it.
//   - A write that times out is refused only if it was never forwarded. Otherwise its outcome is unknown.
//   - Batches are numbered, so one that is applied shows that all earlier ones have been applied or lost.
//   - Only a window of writes is on its way at a time. The rest wait here, where they can still be dropped
//     and overtaken, and not in the leader's queues, ahead of heartbeats and renewals.
//
// The package does no I/O and reads no clock. Each event comes with a View, and Effects carry out what follows.
package frontend

import (
	"cmp"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/limits/writerate"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// outOfDateAfter is well short of the time after which the store forgets an idle session.
const outOfDateAfter = time.Minute

// Config is fixed for a frontend's life. The limits are those of the same names in replica.Limits.
type Config struct {
	// Link, unless nil, holds writes back while a link is full. Effects.Forward must tell it of each batch.
	Link         *linkowner.Intake
	Incarnation  uint64          // names this run, and is the session whose identities are lent
	Room         admission.Bytes // for unanswered calls
	BatchBytes   int
	BatchSpacing time.Duration
	CallTimeout  time.Duration
	MaxCost      int64
	CostUnit     int64 // from which allowances derive
	Effects      Effects
	Recorder     service.Recorder // may be nil
	Timing       *timing.Tracker  // likewise
}

// Effects is what a frontend wants done. Only Forward may call it back.
type Effects struct {
	Forward  func(*wire.Batch)                   // sends a batch to the leader
	AskIndex func(round uint64, needsClock bool) // for a round of reads; only the leader has the clock
	Read     func(state.Read)
	LookUp   func(state.Lookup)
	Queued   func(time.Duration)    // reports how long a batch waited on its way
	WakeAt   func(at time.Duration) // asks for a step, no later than that
}

// A View is all that a frontend knows of its replica. It comes with each event, and is only read.
type View struct {
	Now           time.Duration
	TickAt        time.Duration // when the logged clock last moved
	Applied       uint64
	LatestApplied uint64 // here or at the leader
	Auth          *auth.State
	Roster        *wire.Roster

	Serving, Stopping, Importing bool
	HasLeader, CutOff, Diverged  bool
	PutsWait                     bool // for room on the disks
}

// A Frontend holds one replica's unanswered calls. Only the replica's loop may use it.
type Frontend struct {
	cfg       Config
	view      View // of the event in hand
	admission *admission.Controller

	calls    pendingWrites                 // the unanswered writes, but for renewals
	renewals []*call                       // as they came, and perhaps answered
	waiting  [admission.Classes]writeQueue // for a batch
	costly   *pace.Queue[*call]            // deferred by the store, reads included
	reads    reads

	slowed   writerate.Queue[*call] // new writes, before they wait for a batch
	division writerate.Division

	costlySets *pace.Queue[*call] // renewals of many leases, whose tenants are in debt

	sent    []sentBatch // in order, and not yet seen in the log
	number  uint64      // of the latest batch
	sentAt  time.Duration
	awaited uint64 // unless zero, only empty batches go until this one or a later is applied
	spacing spacing

	paused   []*call // writes that the leader would drop, until resumeAt
	resumeAt time.Duration

	lent         []*call // writes under the frontend's own session, from the lowest unanswered on
	lentSequence uint64
	lentLowest   uint64 // the lowest unanswered, as far as the store has been told

	sweptAt     time.Duration
	expiryAt    time.Duration // no unanswered write has an earlier deadline
	renewalWait time.Duration // of the oldest renewal, at the last sweep

	traffic service.Traffic
	tally   Tally
}

// New returns a frontend that holds no calls.
func New(cfg Config) *Frontend {
	cfg.Timing = cmp.Or(cfg.Timing, new(timing.Tracker))
	return &Frontend{
		cfg:        cfg,
		admission:  admission.New(cfg.Room, cfg.BatchBytes),
		calls:      pendingWrites{byIdentity: map[identity]*call{}},
		spacing:    spacing{least: cfg.BatchSpacing},
		costly:     pace.New[*call](cfg.CostUnit),
		costlySets: pace.New[*call](mostSetCost),
	}
}

// Submit takes a call whose command store.Check found to be of the given kind.
func (f *Frontend) Submit(v View, request *service.Call, kind store.Kind, cameAt time.Duration) {
	f.view = v
	f.tally.Received++
	if request.Repeat && kind == store.Write && f.lookUp(request, cameAt) {
		return
	}
	f.takeCall(request, kind, cameAt)
}

// takeCall admits or refuses a call that came at the given time.
func (f *Frontend) takeCall(request *service.Call, kind store.Kind, now time.Duration) {
	timeout := f.cfg.CallTimeout
	if request.Timeout > 0 {
		timeout = min(timeout, request.Timeout)
	}
	ticket, refusal := f.admit(request, kind, timeout)
	if refusal != nil {
		f.refuse(request, refusal)
		return
	}
	c := &call{Call: request, ticket: ticket, write: kind == store.Write, takenAt: now, sentAt: latency.Never, deadline: now + timeout}
	switch {
	case classOf(request) == admission.Renewal:
		f.takeRenewal(c)
	case kind == store.Write:
		f.takeWrite(c)
	default:
		f.takeRead(c, kind)
	}
}

func (f *Frontend) refuse(request *service.Call, why error) {
	f.tally.Refused++
	f.traffic.Refused++
	now := f.view.Now
	full := f.view.Serving && !f.Overloaded(now) && !f.CPUOverloaded(now)
	stayAway := f.admission.StayAway(classOf(request), now)
	refusal := service.Answer{Err: why, Outcome: service.Refused, RetryAfter: stayAway, Full: full, Index: f.view.Applied}
	f.record(request, refusal, 0, 0)
	request.Done(refusal)
}

// admit counts a call against the limits until it is answered, or returns why it is refused.
func (f *Frontend) admit(c *service.Call, kind store.Kind, timeout time.Duration) (admission.Ticket, error) {
	if !f.view.Serving {
		return admission.Ticket{}, api.ErrNotServing
	}
	if c.HeldBack > 0 {
		f.admission.HeldBack(c.Holder(), c.HeldBack, CallBytes(c), f.view.Now)
	}
	if kind != store.Write && !f.admission.AdmitsRead(timeout, f.view.Now) {
		return admission.Ticket{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	ticket, admitted := f.admission.Admit(classOf(c), c.Holder(), CallBytes(c), f.view.Now)
	if !admitted {
		return admission.Ticket{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return ticket, nil
}

// Step gives a costly call its turn, and forwards the writes that the windows allow.
func (f *Frontend) Step(v View) {
	f.view = v
	f.stepCostly()
	f.stepCostlySets()
	f.resumePaused()
	// A replica that was long paused or cut off has an old index to date writes by, and what it hears first may be
	// as old. It may also have to copy the state, and so miss a write's result. A new batch of its own shows that it is back.
	if v.Now-v.TickAt > outOfDateAfter {
		f.awaited = f.number + 1
	}
	switch {
	case !f.view.HasLeader || f.view.Importing:
	case f.canForward():
		if f.due(f.spacing.batchAt) {
			for f.canForward() {
				f.forward()
			}
		}
	case f.awaitsLog() && f.due(f.sentAt+EmptyBatchAfter):
		f.forward()
	}
}

// awaitsLog reports whether any write is unanswered. A renewal that takes turns counts only while a batch is on its way.
func (f *Frontend) awaitsLog() bool {
	return f.calls.len() > 0 || f.oldestRenewal() != nil || len(f.sent) > 0 && f.admission.Held(admission.Renewal) > 0
}

// due reports whether the time has come, and otherwise asks for a step when it does.
func (f *Frontend) due(at time.Duration) bool {
	if f.view.Now < at {
		f.cfg.Effects.WakeAt(at)
	}
	return f.view.Now >= at
}

func (f *Frontend) again() { f.cfg.Effects.WakeAt(f.view.Now) }
