package node

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// handOverTime is the longest that a stopping replica stays to finish calls and hand over.
	handOverTime = time.Second
	// clientSlice is how long one step may go on taking clients' tasks.
	clientSlice = 500 * time.Microsecond
	// While tasks are left over, that grows to half as long as the rest of the step took, up to longestSlice.
	// Otherwise a loop that is short of processor time would leave calls to grow old where admission cannot see them.
	longestSlice = 5 * time.Millisecond
	statusEvery  = 10 * time.Millisecond
	// freshStatusWait is how long a caller waits for the loop before it makes do with the last status.
	freshStatusWait = 250 * time.Millisecond
)

// An event is a peer's message, or something else that comes before any client's task.
type event struct {
	from    uint64
	message *wire.Message

	do func(now time.Duration)
}

// A reloadError ends a run that is to be followed by another: see replica.MustReload.
type reloadError struct{ confirmed bool }

func (reloadError) Error() string {
	return "this replica was elected amid a copy of the state that no peer can complete, or was restored with its memory, and is reading its data folder again"
}

// loop feeds the replica until it has stopped, or its disk has failed.
func (n *node) loop(ctx context.Context) error {
	var events []event
	defer n.refuseRemaining()
	n.looping.Store(true)
	defer n.looping.Store(false)
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer n.restartIfDamaged()
	stop, stopBy, publishedAt := ctx.Done(), time.Duration(0), time.Duration(0)
	for {
		n.makeWay()
		events = n.inbox.Take(events)
		now := n.now()
		moreResults := n.stateRunner.passResults(n.replica.TakeResults, now)
		n.stateLoopFull = !n.replica.HasRoomForTasks()
		for i := range events {
			if e := &events[i]; e.message != nil {
				n.replica.Receive(e.from, e.message, now)
			} else {
				e.do(now)
			}
		}
		n.transport.Flush() // so that no acknowledgement waits for clients' tasks
		more := n.runTasks(n.now)
		next := n.step()
		n.transport.Flush()
		n.publishAuth()
		changed := n.replica.StatusChanged()
		if changed || !n.replica.AtRest() {
			n.cfg.Idle.Stir()
		}
		n.cfg.Idle.Step(now)
		if changed || len(n.statusWaiters) > 0 || now-publishedAt >= statusEvery {
			if err := n.publishStatus(changed); err != nil {
				return err
			}
			n.takeFigures(now)
			publishedAt = now
		}
		n.wakeStatusWaiters()
		if err := n.replica.Outdated(); err != nil {
			return err
		}
		if n.mistookIdentity() {
			return errMistakenIdentity
		}
		if mustReload, confirmed := n.replica.MustReload(); mustReload {
			return reloadError{confirmed}
		}
		if stop == nil && (n.replica.Idle() || now >= stopBy) {
			return nil
		}

		if more || moreResults {
			next = 0
		}
		timer.Reset(next - n.now())
		select {
		case <-n.wantedTasks():
		case <-n.wantedEvents():
		case <-n.stateRunner.results.Ready():
		case <-timer.C:
		case err := <-n.writer.failed:
			return err
		case err := <-n.witnesses.refusal:
			return err
		case <-stop:
			n.log.Info("stopping")
			n.replica.Stop()
			stop, stopBy = nil, n.now()+handOverTime
		}
	}
}

// step must follow the taking of clients' tasks, so that none which has gathered is taken unannounced.
func (n *node) step() (next time.Duration) {
	if n.clientQueue.gathered.Swap(false) {
		n.replica.CallsGathered()
	}
	return n.replica.Step(n.now())
}

// Waking the loop costs as much as ten calls do. So it sleeps through whatever could only wait for a step that is already planned.

func (n *node) wantedTasks() <-chan struct{} {
	switch {
	case n.stateLoopFull:
		return nil // Its next results will wake this one.
	case n.replica.CallsCanWait():
		return n.clientQueue.urgent
	}
	return n.clientQueue.ready
}

func (n *node) wantedEvents() <-chan struct{} {
	if n.replica.BatchesCanWait() {
		return n.inbox.Urgent()
	}
	return n.inbox.Ready()
}

// queueMessage gives the loop a peer's message, once there is room.
func (n *node) queueMessage(from uint64, m *wire.Message, bytes int) {
	e := event{from: from, message: m}
	if m.Forward != nil || m.Copy != nil {
		n.inbox.PutLazily(e, bytes+queue.ItemOverhead)
	} else {
		n.inbox.Put(e, bytes+queue.ItemOverhead)
	}
}

// runTasks runs clients' tasks for one slice, and reports whether some may be left.
func (n *node) runTasks(clock func() time.Duration) (more bool) {
	began, slice := clock(), clientSlice
	if n.tasksLeftAt != 0 {
		slice = min(max(slice, (began-n.tasksLeftAt)/2), longestSlice)
	}
	n.tasksLeftAt = 0
	now := began
	for ; now-began < slice; now = clock() {
		if n.stateLoopFull {
			return false // The state loop's next results will wake this one.
		}
		t, ok := n.clientQueue.next()
		switch {
		case !ok:
			return false
		case t.call != nil:
			if service.IsRenewal(t.call.Command) {
				n.unread.Queued(now - t.at)
			}
			t.chargeWait(now)
			n.replica.Submit(t.call, t.kind, began)
		default:
			t.do(began)
		}
	}
	n.tasksLeftAt = now
	return true
}

// refuseRemaining answers every call that the loop has left unanswered.
func (n *node) refuseRemaining() {
	n.publishIdle("stopped")
	n.cfg.Idle.Stir()
	n.inbox.Close()
	n.clientQueue.close()
	for t, ok := n.clientQueue.next(); ok; t, ok = n.clientQueue.next() {
		if t.call != nil {
			t.call.Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		}
	}
	n.stateRunner.stop(n.replica)
	n.replica.Close()
}
