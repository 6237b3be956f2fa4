// Package budget shares one figure, the memory that a replica may use, among all that can grow.
package budget

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

const (
	// Least is the smallest budget that holds under any load.
	Least = 416 << 20
	// full is the budget that gives every queue its default size, which suits 60 MB of writes a
	// second. A smaller one shrinks them all alike, and a larger one goes to the keys.
	full = 5 << 30
	// leastScale is where queues stop shrinking faster than the budget, since each then holds only a few batches.
	leastScale = 256 << 20

	// fixedBytes is for what does not shrink: the program, kept results and connections.
	fixedBytes = 160 << 20
	// programBytes is the part of that which the runtime does not count: the program's own pages, and
	// the distance by which the heap may pass its limit before a collection ends.
	programBytes = 48 << 20

	fullGarbageBytes   = 640 << 20
	fullInboxBytes     = 32 << 20
	fullUnsentBytes    = 100 << 20
	fullFrameBytes     = 48 << 20
	fullLoginBytes     = 64 << 20
	fullHeldBytes      = 64 << 20
	fullSlackBytes     = 128 << 20
	leastSlackBytes    = 16 << 20
	leastFrontendBytes = 2 << 20
	// leastFetchBytes is about what TCP carries in a round trip. With less, a far replica could not outrun the writes.
	leastFetchBytes = 4 << 20

	// These are fractions of the budget, the first three of its scale, since a larger state has larger responses and more watchers.
	responseShare = 16 // the responses of long reads, while they are built
	etcdShare     = 13 // all that calls over gRPC and JSON hold
	eventShare    = 32 // watch events
	watcherShare  = 64
	streamShare   = 128 // native clients' watch streams, of streamBytes each
	streamBytes   = 512

	// catchUpShare is the longest tail, as a fraction of the budget. It is needed only while a peer ends
	// a copy of state, and is borrowed from the garbage's room as bursts are.
	catchUpShare = 8

	// maxResponseBytes is the most that gRPC and a native frame can carry, with room for the header.
	maxResponseBytes = 1<<31 - 1<<10

	// leastGarbageShare is the fraction of GarbageBytes that is left when every queue is full.
	leastGarbageShare = 8
)

// A Plan is a budget, shared out.
type Plan struct {
	Total  int64
	Limits replica.Limits
	// SpareBytes is the memory that the machine or the container has beyond Total, as far as is known.
	SpareBytes int64
	// GarbageBytes is how much the heap may grow between two collections. Under the runtime's memory
	// limit collections come sooner when there is less room, so bursts may borrow most of it.
	GarbageBytes int
	// InboxBytes bounds the events that wait for the loop, and UnsentBytes the answers and
	// events that wait for native clients.
	InboxBytes, UnsentBytes int
	// FrameBytes bounds native clients' large requests while they arrive.
	FrameBytes int
	// EtcdBytes bounds what calls over gRPC and JSON hold, and LoginBytes the logins in hand.
	EtcdBytes, LoginBytes int
	// WatchStreams is how many native clients may have together.
	WatchStreams int
	// Requests are the limits on this replica's own clients.
	Requests store.RequestLimits
	// Warnings are for the operator.
	Warnings []string
}

// Wishes are an operator's figures.
type Wishes struct {
	Total, HistoryBytes, QuotaBytes int64        // zero leaves one to be derived
	Retention                       *mvcc.Policy // nil leaves it to HistoryBytes, or else to the default
	MaxWriteKeys                    uint32       // zero means any number
	MaxCommandCost                  int64        // zero leaves the default
	RequestBytes, TxnOps            uint64       // likewise
	DiskMB                          uint32       // what the disk can write in a second; zero if that is not known
	LinkMbit                        uint32       // what the network can send; zero if that is not known
}

// Share makes a plan. Without a total it takes one from the machine.
func Share(w Wishes) (Plan, error) { return thisMachine().share(w) }

func (m machine) share(w Wishes) (Plan, error) {
	if min(w.Total, w.HistoryBytes, w.QuotaBytes) < 0 {
		return Plan{}, errors.New("--memory-budget, --history-bytes and --quota-backend-bytes must be positive")
	}
	total, warning, err := m.budget(w.Total)
	if err != nil {
		return Plan{}, err
	}
	p := Plan{Total: total, SpareBytes: max(m.available()-total, 0), Limits: replica.DefaultLimits()}
	if warning != "" {
		p.Warnings = []string{warning}
	}
	if err := p.fitRequests(w); err != nil {
		return Plan{}, err
	}
	shrink := p.shrink
	l := &p.Limits
	for _, limit := range []*int{&l.RenewalBytes, &l.WindowBytes, &l.BacklogBytes, &l.RetainedLogBytes} {
		*limit = shrink(*limit)
	}
	l.FrontendBytes = max(shrink(l.FrontendBytes), leastFrontendBytes)
	l.FetchBytes = max(shrink(l.FetchBytes), leastFetchBytes)
	p.GarbageBytes, p.InboxBytes, p.UnsentBytes = shrink(fullGarbageBytes), shrink(fullInboxBytes), shrink(fullUnsentBytes)
	l.CatchUpTailBytes = int(p.Total / catchUpShare)
	p.FrameBytes = shrink(fullFrameBytes)
	l.ResponseBytes, l.MaxWriteKeys = int(min(p.scale()/responseShare, maxResponseBytes)), int64(w.MaxWriteKeys)
	p.EtcdBytes, p.LoginBytes = int(p.scale()/etcdShare), shrink(fullLoginBytes)
	p.WatchStreams = int(p.Total / streamShare / streamBytes)
	// An event may hold a value and the previous one, and a lane has only part of the limit.
	l.Watches.EventBytes = max(int(p.scale()/eventShare), 3*p.Requests.Bytes)
	l.Watches.WatcherBytes = int(p.Total / watcherShare)
	l.Memory.HeldBytes = int64(shrink(fullHeldBytes))
	l.Memory.SlackBytes = int64(max(shrink(fullSlackBytes), leastSlackBytes))
	l.LinkBytesASecond = int64(w.LinkMbit) * 1e6 / 8
	l.DiskBytesASecond = int64(w.DiskMB) * 1e6
	p.planHistory(w)

	l.StateBytes = p.Total - p.reserved()
	if p.Total < Least && l.HistoryBytes <= p.Total/20 { // It fits only while the queues are not all full.
		l.StateBytes = max(l.StateBytes, p.Total/10)
	}
	if l.HistoryBytes > p.Total || l.StateBytes < p.Total/10 {
		return Plan{}, fmt.Errorf("--history-bytes %d leaves no room for keys in a --memory-budget of %s", l.HistoryBytes, text(p.Total))
	}
	l.Memory.ArenaBytes = l.StateBytes + p.pastBytes()
	l.LargestResponseBytes = min(p.HeapBytes()/5*3, maxResponseBytes)
	l.QuotaBytes = cmp.Or(w.QuotaBytes, min(l.QuotaBytes, l.StateBytes))
	return p, nil
}

// planHistory sets aside a fixed size if one is wished for. Otherwise it sets aside a little, and the history borrows the rest.
func (p *Plan) planHistory(w Wishes) {
	l := &p.Limits
	l.HistoryBytes = cmp.Or(w.HistoryBytes, int64(p.shrink(int(l.HistoryBytes))))
	l.HistoryBorrows = w.HistoryBytes == 0
	switch {
	case w.Retention != nil:
		l.Retention = *w.Retention
	case w.HistoryBytes == 0:
		l.Retention = mvcc.DefaultPolicy()
	}
}

// scale is the budget for which the queues are sized. Below a full one it follows what fixedBytes leave, so
// that the keys do not pay for all of those, and have about half of the rest at every size.
func (p Plan) scale() int64 {
	flexible := int64(float64(p.Total-fixedBytes) / (full - fixedBytes) * full)
	return min(max(flexible, leastScale, requestShare*int64(p.Requests.Bytes)), p.Total)
}

func (p Plan) shrink(bytes int) int { return int(float64(bytes) * min(1, float64(p.scale())/full)) }

// reserved is the memory for everything but the keys and leases, with every queue full.
func (p Plan) reserved() int64 {
	l := p.Limits
	// The log is in the tail, unapplied, or waiting for the disk; peers' queues refer to those same
	// bytes. One inbox fills while the loop empties another.
	log := l.RetainedLogBytes + 2*l.WindowBytes + l.BacklogBytes + 2*l.FetchBytes
	calls := l.FrontendBytes + l.RenewalBytes*3/2 + 2*p.InboxBytes + 2*p.UnsentBytes + p.FrameBytes
	bursts := p.EtcdBytes + p.LoginBytes + l.Watches.EventBytes
	garbage := max(p.GarbageBytes, bursts+p.GarbageBytes/leastGarbageShare)
	heap := log + calls + garbage + l.ResponseBytes + l.Watches.WatcherBytes + p.WatchStreams*streamBytes
	return fixedBytes + int64(heap) + p.pastBytes() + l.Memory.SlackBytes
}

// pastBytes is the arena's memory for what no longer exists: the history, the deletion markers that
// outlive it, and what slow readers hold back.
func (p Plan) pastBytes() int64 {
	return p.Limits.HistoryBytes + p.Limits.HistoryBytes/4 + p.Limits.Memory.HeldBytes
}

// RuntimeLimit is the memory limit for the Go runtime, given what the store has resident outside its heap.
// Beyond MostStoreBytes, as under a leader with a larger budget, the limit falls no further: collecting all the
// time would only stop the replica.
func (p Plan) RuntimeLimit(storeBytes int64) int64 {
	return p.Total - programBytes - min(storeBytes, p.MostStoreBytes())
}

// AmpleGarbageBytes is how much the heap may grow where collections are long. It is borrowed from the room that the store
// has yet to take, and is small beside the store, so it changes no other share.
func (p Plan) AmpleGarbageBytes(storeBytes int64) int {
	return int(min(storeBytes/2, (p.MostStoreBytes()-storeBytes)/2, 3*int64(p.GarbageBytes)))
}

// MostStoreBytes is the most that the store has resident under this budget's own limits.
// It can pass its share by a tenth, since Footprint underestimates the rounding of large values.
func (p Plan) MostStoreBytes() int64 {
	m := p.Limits.Memory
	return m.ArenaBytes + m.SlackBytes + min(p.Limits.StateBytes/10, p.Total/16)
}

// HeapBytes is what the heap may have however much the store grows.
func (p Plan) HeapBytes() int { return int(p.RuntimeLimit(p.Total)) }

// String describes the plan for the log.
func (p Plan) String() string {
	return fmt.Sprintf("%s, of which %s for keys and leases with their overhead, and %s set aside for history",
		text(p.Total), text(p.Limits.StateBytes), text(p.Limits.HistoryBytes))
}

func text(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// Bytes is a flag's value, such as 1073741824, 4GiB or 500MB.
type Bytes int64

func (b *Bytes) String() string { return fmt.Sprint(int64(*b)) }

// Type names the value in the help.
func (*Bytes) Type() string { return "size" }

// Set parses a size.
func (b *Bytes) Set(s string) error {
	n, err := humanize.ParseBytes(s)
	if err != nil || n > 1<<50 {
		return fmt.Errorf("%q is not a size such as 4GiB", s)
	}
	*b = Bytes(n)
	return nil
}
