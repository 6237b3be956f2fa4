package node

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestPollersRestOnlyWhileCallsWouldWaitAnyway(t *testing.T) {
	const period, us = 800 * time.Microsecond, time.Microsecond
	const start = 1000 * period
	for name, test := range map[string]struct {
		kind                store.Kind
		calls, extraBatches int
		staleBefore         time.Duration
		askAt, want         time.Duration
	}{
		"a few writes":                   {kind: store.Write, calls: gatheredCalls - 1, askAt: 100 * us},
		"writes":                         {kind: store.Write, calls: gatheredCalls, askAt: 100 * us, want: 700 * us},
		"writes in the last period":      {kind: store.Write, calls: gatheredCalls, askAt: 900 * us, want: 700 * us},
		"writes before that":             {kind: store.Write, calls: gatheredCalls, askAt: 1700 * us},
		"writes for two batches":         {kind: store.Write, calls: 2 * gatheredCalls, extraBatches: 3, askAt: 500 * us, want: 300 * us},
		"writes for many":                {kind: store.Write, calls: 100, extraBatches: 3, askAt: 500 * us, want: 100 * us},
		"writes for many, with no room":  {kind: store.Write, calls: 100, askAt: 100 * us, want: 700 * us},
		"only reads":                     {kind: store.Read, calls: gatheredCalls, askAt: 100 * us},
		"after a serializable read":      {kind: store.Write, calls: 100, staleBefore: promptLasts / 2, askAt: 100 * us},
		"well after a serializable read": {kind: store.Write, calls: 100, staleBefore: promptLasts, askAt: 100 * us, want: 700 * us},
	} {
		c := readSchedule{Gathering: replica.Gathering{Period: period, Batches: 1 + test.extraBatches}}
		if test.staleBefore > 0 {
			c.note(store.StaleRead, start-test.staleBefore)
		}
		for range test.calls {
			c.note(test.kind, start)
		}
		if got := c.rest(start + test.askAt); got != test.want {
			t.Errorf("%s: a rest of %v, want %v", name, got, test.want)
		}
	}
}

func TestGatheredCallsReachTheLoopTogether(t *testing.T) {
	g := readScheduler{clientQueue: newClientQueue(1<<20, 1<<20)}
	offer := func(kind store.Kind) {
		g.offer(share.Holder{}, task{call: &service.Call{Command: new(api.Command)}, kind: kind}, 1)
	}
	expect := func(when string, want int) {
		t.Helper()
		woken, taken := len(g.ready)+len(g.urgent) > 0, 0
		for _, ok := g.next(); ok; _, ok = g.next() {
			taken++
		}
		if taken != want || woken != (want > 0) {
			t.Fatalf("%s the loop took %d calls, want %d; woken is %v", when, taken, want, woken)
		}
	}
	g.BeginGathered()
	g.BeginGathered()
	offer(store.Write)
	g.EndGathered()
	offer(store.Read)
	expect("while a poller reads", 0)
	g.EndGathered()
	expect("after both have read", 2)
	if !g.gathered.Load() {
		t.Error("the frontend would space the calls again")
	}

	g.BeginGathered()
	offer(store.Write)
	offer(store.StaleRead)
	expect("with a serializable read", 2)
	for range batchCalls {
		offer(store.Write)
	}
	expect("with a whole lot", batchCalls)
	offer(store.Write)
	g.close()
	if _, ok := g.next(); !ok {
		t.Error("a closed backlog keeps a call from being refused")
	}
}
