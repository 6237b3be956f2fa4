package proposer

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
)

func TestAnEntryWaitsForTheLastOnesSyncButNotForLong(t *testing.T) {
	const spacing, now = time.Millisecond, time.Second
	p := New(Config{WindowBytes: 1 << 20, BatchBytes: 1 << 10, Spacing: spacing, BatchStripper: fanout.NewBatchStripper(nil)})
	if p.DueAt(true) > 0 {
		t.Error("the first entry waits")
	}
	for number := range uint64(3) {
		p.Take(Forwarded{Batch: (&wire.Batch{Incarnation: 1, Number: number + 1}).Encode()}, 1, 0)
	}
	if batches := p.Pop(now); len(batches) != 3 || p.Waiting() {
		t.Errorf("the entry has %d batches", len(batches))
	}
	if synced, syncing := p.DueAt(false)-now, p.DueAt(true)-now; synced != spacing || syncing != spacingsASync*spacing {
		t.Errorf("the next waits %v, or %v for a sync", synced, syncing)
	}
}

func TestWhatAFullEntryLeavesIsDueAtOnceAndAloneCounts(t *testing.T) {
	const batchBytes, now = 1 << 10, time.Second
	p := New(Config{
		WindowBytes: 1 << 20, BatchBytes: batchBytes, Spacing: time.Millisecond, BatchStripper: fanout.NewBatchStripper(nil),
		IsChange: func(*api.Command) bool { return false },
	})
	var each int
	for number := range uint64(BatchesAnEntry + 1) {
		commands := []*api.Command{{Session: 1, Body: make([]byte, batchBytes)}}
		p.Take(Forwarded{Batch: (&wire.Batch{Incarnation: 1, Number: number + 1, Commands: commands}).Encode()}, 1, 0)
		each = p.TakenBytes() / int(number+1)
	}
	if p.Pop(now); p.DueAt(true) > now || p.TakenBytes() != each {
		t.Errorf("%d bytes are left, and due after %v", p.TakenBytes(), p.DueAt(true)-now)
	}
	if p.Pop(now); p.DueAt(false) <= now || p.TakenBytes() != 0 {
		t.Errorf("with nothing left, %d bytes count, and the next is due after %v", p.TakenBytes(), p.DueAt(false)-now)
	}
}
