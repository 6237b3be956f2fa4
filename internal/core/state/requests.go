package state

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// Requests is one batch from the consensus loop.
type Requests struct {
	Number uint64 // counts batches from 1
	Conditions
	// FreedBytes adds up the Bytes of the Results that have been taken since the last batch.
	FreedBytes int

	Entries  []*Apply
	Reads    []Read
	Controls []Control // obeyed after this batch's reads are queued
	Lookups  []Lookup
	Jobs     []Job
}

// HasWork reports whether the batch asks for anything.
func (b *Requests) HasWork() bool {
	return len(b.Entries)+len(b.Reads)+len(b.Controls)+len(b.Lookups)+len(b.Jobs) > 0
}

// Conditions are what the state loop knows of the rest of the replica. They hold until the next batch.
type Conditions struct {
	Term          uint64
	Serving       bool // watches may be opened
	Importing     bool // only jobs may touch the store
	HugeReadsRest bool
}

// A Lookup asks for the cached result of a write.
type Lookup struct {
	Caller  any // is only handed back
	Command *api.Command

	Ran    bool
	Result store.Result
}

// A Control takes effect as soon as it is taken, and has no result of its own.
type Control interface{ obey(*Loop) }

type (
	// RefuseReads hands back every read that is here, as refused.
	RefuseReads struct{}
	// EndWatches is watch.Hub's EndAll.
	EndWatches struct{}
	// A Task opens or uses a watch stream, or delivers a store.Order.
	Task func(*Loop)
)

func (RefuseReads) obey(l *Loop) { l.reader.drop(api.ErrNotServing, func(Read) bool { return true }) }
func (EndWatches) obey(l *Loop)  { l.watches.EndAll(api.ErrNotServing) }
func (t Task) obey(l *Loop)      { t(l) }

// A Barrier is the one request that goes the other way. A watch stream waits until the store has all that
// was committed before. The consensus loop makes a linearizable read, and sends the Barrier back as a Control.
type Barrier struct {
	Holder share.Holder
	Passed bool   // that read succeeded
	Index  uint64 // and had to wait for the log up to here

	waiters []func(revision int64)
}

func (b Barrier) obey(l *Loop) {
	var revision int64
	if b.Passed {
		revision = l.applier.revisionAt(b.Index)
	}
	for _, done := range b.waiters {
		done(revision)
	}
}

// addBarrier lets a holder's streams share a barrier that has yet to be sent, so that a relay's crowd of new watches costs few reads.
func (o *outbox) addBarrier(holder share.Holder, done func(revision int64)) {
	if n := len(o.next.Barriers); n == 0 || o.next.Barriers[n-1].Holder != holder {
		o.next.Barriers = append(o.next.Barriers, Barrier{Holder: holder})
	}
	last := &o.next.Barriers[len(o.next.Barriers)-1]
	last.waiters = append(last.waiters, done)
}
