package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file is the consensus loop's side of its exchange with the state loop.

// The state loop takes all its batches between any two steps, so its delay is one step however long its backlog is.
// Reports carry that delay, and package health tells a loop that stands still from one that is busy.
const (
	// stateDelayInterval is how often the delay is measured while there is one.
	stateDelayInterval = 10 * time.Millisecond
	// hopelessStateDelay fails the liveness probe. It is long, since one job of a copy can take seconds.
	hopelessStateDelay = 20 * time.Second
)

func newStateLoop(cfg *Config, st *store.Store) *state.Loop {
	l := &cfg.Limits
	return state.New(state.Config{
		ClusterID: cfg.ClusterID, MemberID: cfg.ID,
		StepBytes: l.BatchBytes, CostUnit: l.costUnit(), Memory: l.Memory, Retention: l.Retention,
		ResponseBytes: l.ResponseBytes, LargestResponseBytes: l.LargestResponseBytes,
		Watches: l.Watches, WatchProgressEvery: cfg.WatchProgressEvery,
		Stopwatch: cfg.Stopwatch, HeapHasRoom: cfg.HeapHasRoom,
	}, st)
}

// StateLoop returns the state loop, for an owner that runs it. See Config.PostRequests.
func (r *Replica) StateLoop() *state.Loop { return r.stateLoop }

// OnStateLoop has a task that holds so many bytes run where the watches are. It is an event like any other.
func (r *Replica) OnStateLoop(task state.Task, bytes int) { r.stateLoopQueue.task(task, bytes) }

// HasRoomForTasks is false while the state loop is behind with them. The owner must then leave its clients' work waiting.
func (r *Replica) HasRoomForTasks() bool { return r.stateLoopQueue.hasRoomForTasks() }

// StoreBytes is the most memory that the store lately had outside the Go heap.
func (r *Replica) StoreBytes() int64 { return r.stateLoopQueue.gauges.ResidentBytes }

// postRequests sends the state loop what has been gathered for it, and reports whether there was anything.
func (r *Replica) postRequests() (posted bool) {
	conditions := state.Conditions{
		Term: r.raft.Term(), Serving: r.gate.Serving(), Importing: r.fetcher.importing(), HugeReadsRest: r.hugeReadsResting,
	}
	batch, posted := r.stateLoopQueue.seal(conditions, r.now)
	switch {
	case !posted:
	case r.cfg.PostRequests != nil:
		r.cfg.PostRequests(batch)
	default:
		r.stateLoop.Take(batch, r.takeResults)
	}
	return posted
}

// stepStateLoop posts the requests, and gives the state loop a step unless the owner runs it.
func (r *Replica) stepStateLoop() {
	r.postRequests()
	if r.cfg.PostRequests == nil && r.due(r.stateLoop.Step(r.now, r.takeResults)) {
		r.again()
	}
}

// postLateRequests posts those that the end of a Step has made, and measures how long the state loop keeps them waiting.
func (r *Replica) postLateRequests() {
	ownerRunsIt := r.cfg.PostRequests != nil
	if r.postRequests() && !ownerRunsIt {
		r.again()
	}
	if ownerRunsIt && r.stateLoopQueue.taken() < r.stateLoopQueue.number {
		r.monitor.Late(r.stateLoopQueue.delay(r.now), r.now)
		r.due(r.now + stateDelayInterval)
	}
}

// TakeResults handles the next batch that the state loop has delivered.
func (r *Replica) TakeResults(results state.Results, now time.Duration) {
	r.advance(now)
	r.takeResults(results)
}

func (r *Replica) takeResults(results state.Results) {
	r.statusChanged = r.statusChanged || r.stateLoopQueue.delay(r.now) >= hopelessStateDelay // it need not be restarted after all
	r.stateLoopQueue.took(&results)
	r.takeApplied(results.Applied)
	for _, job := range results.Jobs {
		r.takeJob(job)
	}
	r.summary = results.Summary
	r.frontend.TakeReadResults(r.frontendView(), results.Reads)
	for _, lookup := range results.Lookups {
		r.frontend.TakeLookup(r.frontendView(), lookup)
	}
	for _, barrier := range results.Barriers {
		r.passBarrier(barrier)
	}
}

func (r *Replica) takeJob(job state.Job) {
	switch job := job.(type) {
	case *state.Export:
		job.Done(job.Chunk, job.Err)
	case *state.ExportRun:
		job.Done(job)
	case *state.Forecast:
		r.judge.TakeForecast(job)
	default:
		r.takeImportJob(job)
	}
	r.again()
}
