// Package state is a replica's state loop, the only user of its store and its watches. It applies committed
// entries, runs reads, and makes and takes copies of the state, all as the consensus loop requests.
//
// Like the consensus loop it is pure. Its owner gives each batch of Requests to Take, calls Step, and carries
// each batch of Results back. The two loops share nothing that changes, so either may be delayed for any time.
//
// Invariants:
//   - Batches arrive in order, both ways, and none is lost.
//   - Every request comes back exactly once, with its result. Until then its sender must not touch it.
//   - Results come back in the order in which they came about, so a Summary is never older than an earlier result.
//   - Entries are applied in order. A read begins only once the entry that it names is applied.
//   - Jobs run in order. While a copy is imported, no entry and no read is here.
//   - The sender limits the bytes of each kind of request. The loop applies and reads nothing
//     while MaxResultBytes of results have not been taken.
package state

import (
	"cmp"
	"math"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
	"github.com/quarrystone/steadyhand/internal/core/watch"
)

const (
	// TidyBudget is how many records one step may free from trimmed history.
	TidyBudget = 512
	// The same for records that are scanned for lagging watchers, and for leases that are filed again.
	watchBudget = 1024
	siftBudget  = 1024
	// During a backlog of expiries, so many watched keys are looked up after each tick.
	watchedKeysBudget = 512
	// One step applies no further entry, and starts no further read, once the excess cost of either
	// has reached costAStep. A read's includes its response.
	costAStep = 2 << 20
	// MaxResultBytes limits the responses that are on their way back. One step may go beyond it.
	MaxResultBytes = 2 * costAStep
	// idleInterval is the longest time between two steps, as the watches need.
	idleInterval = 100 * time.Millisecond
)

// Config is what a Loop needs beside its store.
type Config struct {
	ClusterID, MemberID uint64

	StepBytes            int   // of entries, after which a step applies no more
	CostUnit             int64 // as for pace.New
	Memory               store.MemoryLimits
	Retention            mvcc.Policy
	ResponseBytes        int // zero for no limit
	LargestResponseBytes int
	Watches              watch.Limits  // zero for the defaults
	WatchProgressEvery   time.Duration // zero for the default

	// Stopwatch reads a clock that also runs during a Step. It is used only to time entries.
	Stopwatch func() time.Duration
	// HeapHasRoom is as for watch.Hub.AllowOversized.
	HeapHasRoom func(bytes int) bool
}

// A Loop must be used by one goroutine at a time, and so must the watch streams that it opens.
type Loop struct {
	store   *store.Store
	watches *watch.Hub
	watched watch.KeySweep

	conditions Conditions
	applier    applier
	reader     reader
	jobs       []Job
	outbox     outbox
}

// New takes over a store.
func New(cfg Config, st *store.Store) *Loop {
	st.LimitMemory(cfg.Memory)
	st.Retain(cfg.Retention)
	st.LimitResponses(cmp.Or(cfg.ResponseBytes, math.MaxInt32))
	st.AllowOversized(cfg.LargestResponseBytes)

	l := &Loop{store: st}
	spending := pace.New[struct{}](cfg.CostUnit)
	l.applier = applier{store: st, outbox: &l.outbox, spending: spending, stepBytes: cfg.StepBytes, stopwatch: cfg.Stopwatch}
	l.reader = reader{store: st, outbox: &l.outbox, spending: spending}
	st.AnswerOnly(l.applier.awaited)
	st.ReportRenewals(l.applier.noteRenewals)

	l.watches = watch.NewHub(st, func() (uint64, uint64, uint64) {
		return st.Lineage().ClusterID(cfg.ClusterID, l.conditions.Term), cfg.MemberID, l.conditions.Term
	})
	l.watches.Limit(cmp.Or(cfg.Watches, watch.DefaultLimits()))
	l.watches.AllowOversized(cfg.LargestResponseBytes, cfg.HeapHasRoom)
	l.watches.CatchUp = l.outbox.addBarrier
	if cfg.WatchProgressEvery > 0 {
		l.watches.ProgressEvery = cfg.WatchProgressEvery
	}
	return l
}

// Take queues a batch of requests. Lookups and refusals take no time, and are delivered at once. A Step must follow.
func (l *Loop) Take(batch Requests, deliver func(Results)) {
	if invariant.Enabled {
		invariant.Holds("batches of requests come in order", batch.Number == l.outbox.taken+1)
	}
	l.conditions = batch.Conditions
	l.outbox.taken = batch.Number
	l.outbox.bytes -= batch.FreedBytes

	l.applier.queue = append(l.applier.queue, batch.Entries...)
	l.jobs = append(l.jobs, batch.Jobs...)
	l.reader.take(batch.Reads)
	for _, control := range batch.Controls {
		control.obey(l)
	}
	for _, lookup := range batch.Lookups {
		lookup.Result, lookup.Ran = l.resultOf(lookup.Command)
		l.outbox.next.Lookups = append(l.outbox.next.Lookups, lookup)
	}
	l.flush(deliver)
}

func (l *Loop) resultOf(c *api.Command) (_ store.Result, ran bool) {
	if service.IsRenewal(c) {
		return l.store.ResultOfRenewal(c)
	}
	return l.store.ResultOf(c)
}

// Step does a bounded amount of work, and returns when it wants to be called again, which may be now.
// It delivers after each kind of work, so that answers wait neither for events nor for a copy.
func (l *Loop) Step(now time.Duration, deliver func(Results)) (next time.Duration) {
	next = now + idleInterval
	if !l.conditions.Importing {
		next = min(next, l.serve(now, deliver))
	}
	for _, job := range l.jobs {
		job.run(l)
	}
	l.outbox.next.Jobs = l.jobs
	l.jobs = nil
	if l.outbox.hasResults() || l.outbox.isOutOfDate(sizesOf(l.store), l.gauges()) {
		l.send(deliver)
	}
	return next
}

// serve does the part of a step that needs a whole store.
func (l *Loop) serve(now time.Duration, deliver func(Results)) (next time.Duration) {
	added := l.store.Added()
	leases := l.store.Leases()
	commands := l.applier.step(now)
	l.flush(deliver)

	if l.store.LeaseView().Backlogged() && l.store.Leases() < leases {
		l.watched.Next(l.watches, watchedKeysBudget, l.store.WantKeys)
	}
	unsifted := l.store.SiftLeases(siftBudget + commands)
	// Watchers see each change before its record can be freed.
	watchesLag := l.watches.Pump(now, watchBudget)
	untidy := l.store.TidyAfter(l.store.Added()-added, TidyBudget+2*commands)

	next = l.reader.step(now, l.conditions.HugeReadsRest)
	l.flush(deliver)
	if unsifted || watchesLag || untidy || l.applier.canApply() {
		return now
	}
	return min(next, l.watches.DueAt())
}

func (l *Loop) flush(deliver func(Results)) {
	if l.outbox.hasResults() {
		l.send(deliver)
	}
}

func (l *Loop) send(deliver func(Results)) {
	if o := &l.outbox; len(o.next.Applied) > 0 || len(o.next.Jobs) > 0 || o.queues == nil {
		o.queues = l.store.Queues()
	}
	deliver(l.outbox.seal(l.Summary(), l.gauges()))
}

// OpenWatch starts a watch stream, after each of whose methods a Step must follow. It returns nil,
// having ended the sink, if the replica is not serving.
func (l *Loop) OpenWatch(sink service.WatchSink) *watch.Stream {
	if !l.conditions.Serving {
		sink.End(api.ErrNotServing)
		return nil
	}
	return l.watches.Open(sink)
}

// Leases gives a Task a look at the leases, which it must not keep. There is none while the store is not whole.
func (l *Loop) Leases() (_ store.LeaseView, ok bool) {
	return l.store.LeaseView(), !l.conditions.Importing && l.store.Whole()
}
