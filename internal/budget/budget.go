// Package budget shares one figure, the memory that a replica may use, among all that can grow.
package budget

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/steadyhand/internal/replica"
)

const (
	// Least is the smallest budget.
	Least = 512 << 20
	// full is the budget that gives every queue its default size, which suits 60 MB of writes a
	// second. A smaller one shrinks them all alike, and a larger one goes to the keys.
	full = 5 << 30

	// fixedBytes is for what does not shrink: the program, kept results and connections.
	fixedBytes = 160 << 20

	fullGarbageBytes = 640 << 20
	fullInboxBytes   = 32 << 20
	fullUnsentBytes  = 128 << 20
	// responseShare is the fraction of the budget for the responses of long reads.
	responseShare = 16
)

// A Plan is a budget, shared out.
type Plan struct {
	Total  int64
	Limits replica.Limits
	// GarbageBytes is how much the heap may grow between two collections.
	GarbageBytes int
	// InboxBytes bounds the events that wait for the loop, and UnsentBytes the answers and
	// events that wait for native clients.
	InboxBytes, UnsentBytes int
}

// Wishes are an operator's figures.
type Wishes struct {
	Total, HistoryBytes, QuotaBytes int64  // zero leaves one to be derived
	MaxWriteKeys                    uint32 // zero means any number
	LinkMbit                        uint32 // what the network can send; zero if that is no limit
}

// Share makes a plan. Without a total it takes one from the machine.
func Share(w Wishes) (Plan, error) {
	if min(w.Total, w.HistoryBytes, w.QuotaBytes) < 0 {
		return Plan{}, errors.New("--memory-budget, --history-bytes and --quota-backend-bytes must be positive")
	}
	p := Plan{Total: w.Total, Limits: replica.DefaultLimits()}
	if p.Total == 0 {
		p.Total = max(available(), Least)
	} else if p.Total < Least {
		return Plan{}, fmt.Errorf("--memory-budget must be at least %s", text(Least))
	}
	shrink := func(bytes int) int { return int(float64(bytes) * min(1, float64(p.Total)/full)) }
	l := &p.Limits
	for _, limit := range []*int{&l.DoorBytes, &l.RenewalBytes, &l.WindowBytes, &l.BacklogBytes, &l.TailBytes, &l.FetchBytes} {
		*limit = shrink(*limit)
	}
	p.GarbageBytes, p.InboxBytes, p.UnsentBytes = shrink(fullGarbageBytes), shrink(fullInboxBytes), shrink(fullUnsentBytes)
	l.ResponseBytes, l.MaxWriteKeys = int(min(p.Total/responseShare, 1<<31-1)), int64(w.MaxWriteKeys)
	l.LinkBytesASecond = int64(w.LinkMbit) * 1e6 / 8
	l.HistoryBytes = cmp.Or(w.HistoryBytes, int64(shrink(int(l.HistoryBytes))))

	if l.StateBytes = p.Total - p.reserved(); l.HistoryBytes > p.Total || l.StateBytes < p.Total/10 {
		return Plan{}, fmt.Errorf("--history-bytes %d leaves no room for keys in a --memory-budget of %s", l.HistoryBytes, text(p.Total))
	}
	l.QuotaBytes = cmp.Or(w.QuotaBytes, min(l.QuotaBytes, l.StateBytes))
	return p, nil
}

// reserved is the memory for everything but the keys and leases, with every queue full.
func (p Plan) reserved() int64 {
	l := p.Limits
	// The log is in the tail, unapplied, or waiting for the disk; peers' queues refer to those same
	// bytes. One inbox fills while the loop empties another.
	log := l.TailBytes + 2*l.WindowBytes + l.BacklogBytes + 2*l.FetchBytes
	if l.LinkBytesASecond > 0 {
		log += 2 * l.WindowBytes // copies of batches, and the appends that wait for them
	}
	calls := l.DoorBytes + 2*l.RenewalBytes + 2*p.InboxBytes + 2*p.UnsentBytes
	// Deletion markers outlive the history, within a quarter of its limit.
	return fixedBytes + int64(p.GarbageBytes+log+calls) + int64(l.ResponseBytes) + l.HistoryBytes + l.HistoryBytes/4
}

// String describes the plan for the log.
func (p Plan) String() string {
	return fmt.Sprintf("%s, of which %s for keys and leases with their overhead, and %s for history",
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
