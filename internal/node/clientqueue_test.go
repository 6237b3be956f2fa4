package node

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestAStepTakesABoundedSliceOfClientsWorkInTurn(t *testing.T) {
	const taskTakes = clientSlice / 10
	n := &node{clientQueue: newClientQueue(1<<20, 1<<20)}
	var now time.Duration
	var served []share.Tenant
	offer := func(party share.Tenant, client uint64) bool {
		run := func(time.Duration) {
			now += taskTakes
			served = append(served, party)
		}
		return n.clientQueue.offer(share.Holder{Tenant: party, Client: client}, task{do: run}, 0)
	}
	for client := range uint64(10_000) {
		offer(share.User(1), client)
	}
	if !offer(share.User(2), 0) {
		t.Fatal("one user has taken all the room")
	}
	more := n.runTasks(func() time.Duration { return now })
	if !more || len(served) != 10 || slices.Index(served, share.User(2)) != 1 {
		t.Errorf("one step served %v", served)
	}
}

func TestALatecomerWaitsForOneLotOfCallsAtMost(t *testing.T) {
	for bytes, most := range map[int]int{0: batchCalls, batchBytes: 1} {
		b := newClientQueue(1<<30, 1<<20)
		offer := func(user uint32) {
			call := &service.Call{Command: new(api.Command), Tenant: share.User(user)}
			b.offer(call.Holder(), task{call: call}, bytes)
		}
		for range 1000 {
			offer(1)
		}
		b.next()
		offer(2)
		var served []share.Tenant
		for next, ok := b.next(); ok; next, ok = b.next() {
			served = append(served, next.call.Tenant)
		}
		if place := slices.Index(served, share.User(2)); place > most || len(served) != 1000 || b.ordinary.Total() != 0 {
			t.Errorf("calls of %d bytes: place %d of %d, and %d bytes are left", bytes, place, len(served), b.ordinary.Total())
		}
	}
}

func TestLongStepsDoNotStarveClients(t *testing.T) {
	const taskTakes, stepTakes = 10 * time.Microsecond, 8 * time.Millisecond
	n := &node{clientQueue: newClientQueue(64<<20, 1<<20)}
	var now, forClients time.Duration
	run := func(time.Duration) {
		now += taskTakes
		forClients += taskTakes
	}
	for client := range uint64(10_000) {
		n.clientQueue.offer(share.Holder{Client: client}, task{do: run}, 0)
	}
	for range 20 {
		n.runTasks(func() time.Duration { return now })
		now += stepTakes
	}
	if forClients < now/4 || forClients > now/2 {
		t.Errorf("clients had %v of %v", forClients, now)
	}
}

func TestTimeInTheBacklogCountsAgainstACall(t *testing.T) {
	const waited = 300 * time.Millisecond
	for timeout, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second - waited, time.Millisecond: 1} {
		waiting := task{call: &service.Call{Timeout: timeout}, at: time.Minute}
		if waiting.chargeWait(time.Minute + waited); waiting.call.Timeout != want {
			t.Errorf("of %v, %v was left", timeout, waiting.call.Timeout)
		}
	}
}

func TestOnlyCallsThatWouldWaitForABatchLeaveTheLoopAsleep(t *testing.T) {
	call := func(kind store.Kind, repeat bool) task {
		return task{call: &service.Call{Command: new(api.Command), Repeat: repeat}, kind: kind}
	}
	for name, c := range map[string]struct {
		task         task
		count, bytes int
		urgent       bool
	}{
		"writes":       {call(store.Write, false), batchCalls - 1, 0, false},
		"a read":       {call(store.Read, false), 1, 0, false},
		"a whole lot":  {call(store.Write, false), batchCalls, 0, true},
		"a long write": {call(store.Write, false), 1, batchBytes, true},
		"a hedge":      {call(store.Write, true), 1, 0, true},
		"a stale read": {call(store.StaleRead, false), 1, 0, true},
		"no call":      {task{}, 1, 0, true},
	} {
		b := newClientQueue(1<<30, 1<<20)
		for range c.count {
			b.offer(share.Holder{}, c.task, c.bytes)
		}
		if urgent := len(b.urgent) == 1; urgent != c.urgent || len(b.ready) != 1 {
			t.Errorf("%s: urgent is %v, and ready %d", name, urgent, len(b.ready))
		}
	}
}
