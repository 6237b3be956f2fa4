package proposer

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
)

func TestAnEntryWaitsForTheLastOnesSyncButNotForLong(t *testing.T) {
	const spacing, now = time.Millisecond, time.Second
	p := New(Config{WindowBytes: 1 << 20, BatchBytes: 1 << 10, Spacing: spacing, Elider: fanout.NewElider(nil)})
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
