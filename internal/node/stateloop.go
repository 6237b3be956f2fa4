package node

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// A stateRunner gives the state loop a goroutine. Its queues have no limit, since the two loops keep their own.
// All its methods but run and deliver are for the consensus loop's goroutine.
type stateRunner struct {
	clock    func() time.Duration
	requests *queue.Queue[state.Requests]
	results  *queue.Queue[state.Results]
	taken    []state.Results
	passed   int // of those

	stopping, stopped chan struct{}
}

func newStateRunner(clock func() time.Duration) *stateRunner {
	return &stateRunner{
		clock: clock, requests: queue.New[state.Requests](1), results: queue.New[state.Results](1),
		stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
}

func (s *stateRunner) post(batch state.Requests)   { s.requests.Force(batch) }
func (s *stateRunner) deliver(batch state.Results) { s.results.Force(batch) }

// run steps the loop until stop is called.
func (s *stateRunner) run(loop *state.Loop, culprit *poisonTracker, restartIfDamaged func()) {
	defer culprit.reportEnd()
	defer restartIfDamaged()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var batches []state.Requests
	for {
		batches = s.requests.Take(batches)
		for _, batch := range batches {
			loop.Take(batch, s.deliver)
		}
		next := loop.Step(s.clock(), s.deliver)
		timer.Reset(next - s.clock())
		select {
		case <-s.requests.Ready():
		case <-timer.C:
		case <-s.stopping:
			close(s.stopped) // Not during a panic, or the consensus loop could go on to use a broken store.
			return
		}
	}
}

// passResults gives the replica results, and reports whether some may be left. Whoever is told so cannot wait for more.
//
// It takes entries for one slice of time. At the ceiling a loop that has waited for a core finds thousands of writes to answer, and
// would be silent for as long as they all took. Reads are bounded by state.MaxResultBytes, and slicing them only makes their rounds smaller.
func (s *stateRunner) passResults(take func(state.Results, time.Duration), now time.Duration) (more bool) {
	resumed := s.passed < len(s.taken)
	if !resumed {
		s.taken, s.passed = s.results.Take(s.taken), 0
	}
	for s.passed < len(s.taken) {
		batch := s.taken[s.passed]
		s.passed++
		if take(batch, now); len(batch.Applied) > 0 && s.clock()-now >= clientSlice {
			return true
		}
	}
	return resumed // Then the queue has not been looked at, and its signal may have been used up.
}

// stop ends run, and passes on all that is on its way, as Replica.Close requires.
func (s *stateRunner) stop(r *replica.Replica) {
	close(s.stopping)
	<-s.stopped
	for _, batch := range s.requests.Take(nil) {
		r.StateLoop().Take(batch, s.deliver)
	}
	for _, batch := range append(s.taken[s.passed:], s.results.Take(nil)...) {
		r.TakeResults(batch, s.clock())
	}
}
