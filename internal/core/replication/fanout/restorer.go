package fanout

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// ErrDiffers says that an entry, with its gaps filled, is not the one that the leader has.
var ErrDiffers = errors.New("a copy of a batch differs from the leader's; it will send the entry whole")

// A BatchRestorer keeps a follower's copies of batches, and holds appends until their gaps are filled.
//
//   - Appends leave in the order that they came. Raft would answer one that overtook by asking for everything again.
//   - An entry leaves only with the checksum that the leader gave it.
//   - A copy is dropped once it is in an entry, so only those on their way to the log take memory.
type BatchRestorer struct {
	checksum Checksum
	limit    int
	copies   recent[[]byte]

	appends []heldAppend
	asked   int // how many of them have been looked at for missing batches
	bytes   int // what has arrived of them; the leader bounds the rest

	wantsFrom time.Duration
	tally     Tally
}

// An Append is a leader's message with entries.
type Append struct {
	From    uint64
	Message *wire.Message
}

type heldAppend struct {
	Append
	bytes int
	since time.Duration
}

// A Tally counts the gaps that were filled, and those of them that the leader was asked for.
type Tally struct{ Filled, Missed int }

// NewBatchRestorer returns one that keeps about so many bytes, half for copies and half for appends.
func NewBatchRestorer(bytes int, checksum Checksum) *BatchRestorer {
	return &BatchRestorer{checksum: checksum, copies: recent[[]byte]{limit: bytes / 2}, limit: bytes}
}

// Keep takes a copy of a batch. When there are too many, the older half goes.
func (f *BatchRestorer) Keep(c *wire.Copy) {
	f.copies.put(wire.BatchID{Incarnation: c.Incarnation, Number: c.Number}, c.Data, len(c.Data))
}

// Hold queues an append, or drops it if the queue is full.
func (f *BatchRestorer) Hold(a Append, now time.Duration) {
	if f.bytes < f.limit/2 {
		bytes := a.Message.SizeVT() + overhead
		f.appends = append(f.appends, heldAppend{a, bytes, now})
		f.bytes += bytes
	}
}

// Ready reports whether there is an oldest append, and all its gaps can be filled.
func (f *BatchRestorer) Ready() bool {
	return len(f.appends) > 0 && !slices.ContainsFunc(f.appends[0].Message.Raft.Entries, f.incomplete)
}

func (f *BatchRestorer) incomplete(e *wire.LogEntry) bool {
	return slices.ContainsFunc(e.Gaps, f.lacks)
}

func (f *BatchRestorer) lacks(g *wire.Gap) bool {
	batch, ok := f.copies.get(gapID(g))
	return !ok || len(batch) < int(g.Size)
}

// Pop removes the oldest append, which must be Ready, and returns it whole or else ErrDiffers.
func (f *BatchRestorer) Pop() (Append, error) {
	a := f.appends[0].Append
	f.drop(1)
	if err := f.fillAll(a.Message.Raft.Entries); err != nil {
		return Append{}, err
	}
	return a, nil
}

// Restore makes a standby's committed entries whole, and reports whether it could. Their copies have had a whole commit's time
// to come, so it waits for none. After a miss it wants no copies for a while, and its feeder sends everything.
func (f *BatchRestorer) Restore(entries []*wire.LogEntry, now time.Duration) bool {
	if slices.ContainsFunc(entries, f.incomplete) || f.fillAll(entries) != nil {
		f.tally.Missed++
		f.wantsFrom = now + missBackoff
		return false
	}
	return true
}

// WantsCopies is false after Fill has missed one.
func (f *BatchRestorer) WantsCopies(now time.Duration) bool { return now >= f.wantsFrom }

func (f *BatchRestorer) fillAll(entries []*wire.LogEntry) error {
	for _, e := range entries {
		if !HasGaps(e) {
			continue
		}
		f.fill(e)
		if f.checksum(e.Data) != e.Checksum {
			return ErrDiffers
		}
	}
	return nil
}

func (f *BatchRestorer) fill(e *wire.LogEntry) {
	parts := make([][]byte, 0, 2*len(e.Gaps)+1)
	from := uint32(0)
	for _, g := range e.Gaps {
		batch, _ := f.copies.get(gapID(g))
		f.copies.remove(gapID(g))
		if len(batch) > int(g.Size) { // the leader's own copy is as it was logged
			batch = wire.EncodedBatch(batch).Without(g.Omitted)
		}
		parts = append(parts, e.Data[from:g.At], batch)
		from = g.At
	}
	f.tally.Filled += len(e.Gaps)
	e.Data = bytes.Join(append(parts, e.Data[from:]), nil)
	e.Gaps = nil
}

// AskForMissing calls ask for what the appends lack that have come since it was last called.
func (f *BatchRestorer) AskForMissing(ask func(leader uint64, w *wire.Want)) {
	for _, a := range f.appends[f.asked:] {
		for i, e := range a.Message.Raft.Entries {
			missing := slices.DeleteFunc(slices.Clone(e.Gaps), func(g *wire.Gap) bool { return !f.lacks(g) })
			if len(missing) > 0 {
				f.tally.Missed += len(missing)
				ask(a.From, &wire.Want{Index: a.Message.Raft.Index + 1 + uint64(i), Gaps: missing})
			}
		}
	}
	f.asked = len(f.appends)
}

// WaitingSince returns when the oldest append came, if there is one.
func (f *BatchRestorer) WaitingSince() (since time.Duration, waiting bool) {
	if len(f.appends) == 0 {
		return 0, false
	}
	return f.appends[0].since, true
}

// DropBefore drops the appends if they are of an earlier term, so that a new leader's do not wait behind them.
func (f *BatchRestorer) DropBefore(term uint64) {
	if len(f.appends) > 0 && f.appends[0].Message.Raft.Term < term {
		f.DropAll()
	}
}

// DropAll drops the appends, which to Raft is the loss of messages.
func (f *BatchRestorer) DropAll() { f.drop(len(f.appends)) }

func (f *BatchRestorer) drop(n int) {
	for _, a := range f.appends[:n] {
		f.bytes -= a.bytes
	}
	clear(f.appends[:n])
	f.appends = f.appends[n:]
	f.asked = max(0, f.asked-n)
}

// Bytes is how much of its limit the restorer has used.
func (f *BatchRestorer) Bytes() int { return min(f.copies.bytes()+f.bytes, f.limit) }

// TakeTally returns the counts since it was last called.
func (f *BatchRestorer) TakeTally() Tally {
	tally := f.tally
	f.tally = Tally{}
	return tally
}
