package state

import "github.com/quarrystone/steadyhand/internal/base/service"

// Results is one batch for the consensus loop. It never has both entries and jobs.
type Results struct {
	Taken uint64 // the Number of the latest Requests
	Bytes int    // of the responses in it

	Applied  []*Apply
	Jobs     []Job
	Reads    []ReadResult
	Lookups  []Lookup
	Barriers []Barrier

	// These are as of the end of the batch.
	Summary Summary
	Gauges  Gauges
	Queues  []service.Queue // the store's; nobody modifies them
}

// Gauges measure what is no part of the replicated state.
type Gauges struct {
	WatchStreams    int
	LaggingWatchers int
	LongReads       int
	HugeReads       bool // some read obeys Conditions.HugeReadsRest
	ResidentBytes   int64
}

func (l *Loop) gauges() Gauges {
	g := Gauges{LongReads: len(l.reader.long), HugeReads: l.reader.hasHuge(), ResidentBytes: l.store.ResidentBytes()}
	g.WatchStreams, g.LaggingWatchers = l.watches.Counts()
	return g
}

// An outbox gathers the next batch of results.
type outbox struct {
	next   Results
	taken  uint64
	queues []service.Queue
	bytes  int // of responses, here or on their way

	// What the last batch said.
	toldTaken  uint64
	toldSizes  Sizes
	toldGauges Gauges
}

func (o *outbox) full() bool { return o.bytes >= MaxResultBytes }

func (o *outbox) charge(response []byte) {
	o.bytes += len(response)
	o.next.Bytes += len(response)
}

func (o *outbox) hasResults() bool {
	n := &o.next
	return len(n.Applied)+len(n.Jobs)+len(n.Reads)+len(n.Lookups)+len(n.Barriers) > 0
}

func (o *outbox) isOutOfDate(sizes Sizes, gauges Gauges) bool {
	return o.taken != o.toldTaken || sizes != o.toldSizes || gauges != o.toldGauges
}

// seal returns the batch, and begins another.
func (o *outbox) seal(summary Summary, gauges Gauges) Results {
	batch := o.next
	batch.Taken = o.taken
	batch.Summary = summary
	batch.Gauges = gauges
	batch.Queues = o.queues

	o.next = Results{}
	o.toldTaken = o.taken
	o.toldSizes = summary.Sizes
	o.toldGauges = gauges
	return batch
}
