// Package proposer holds the batches that a leader has taken, until it packs them into entries.
//
//   - Batches are logged in the order that they were taken.
//   - A batch is logged in the bytes that its frontend made, less any commands that were left out, and the bodies of refused puts.
//   - Anything may be left out, since a frontend sends again what it does not see applied.
//   - Beyond a full window only renewals are taken, and few of those.
//
// The package does no I/O and reads no clock.
package proposer

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// BatchesAnEntry is how many full batches one entry may hold.
	BatchesAnEntry = 4
	// An entry waits for the last one's sync for at most spacingsASync times Config.Spacing.
	spacingsASync = 5
	// Beyond a full window, renewals have room of one part in renewalPart of it.
	renewalPart = 8
	// One write of longWriteBytes fills a modest link by itself, however light the load.
	longWriteBytes = 64 << 10
)

// Config is fixed for a proposer's life. The limits are those of replica.Limits.
type Config struct {
	WindowBytes, BatchBytes int
	Spacing                 time.Duration
	Seed                    uint64
	// IsChange picks the commands that the leader decides itself, each in an entry of its own.
	IsChange func(*api.Command) bool
	// BatchStripper is told who has copies of each batch.
	BatchStripper *fanout.BatchStripper
}

// A Proposer lasts for one term.
type Proposer struct {
	cfg        Config
	duplicates *duplicateFilter // nil until the first batch
	decoder    wire.Decoder

	batches     []wire.EncodedBatch
	bytes       int  // of those
	longWrite   bool // one has been taken since the queue was last empty
	overflowed  bool // the last entry could not hold them all
	beyondBytes int  // taken since the window last had room

	dueAt  time.Duration // of the next entry, if no sync is under way
	buffer []byte
}

// A Forwarded is a batch as its frontend sent it.
type Forwarded struct {
	Batch   wire.EncodedBatch
	Applied uint64   // the sender's applied index when it sent the batch
	Holders []uint64 // the followers that were sent copies of the batch
}

// New returns a proposer that holds nothing.
func New(cfg Config) *Proposer { return &Proposer{cfg: cfg, dueAt: -spacingsASync * cfg.Spacing} }

// Take queues what there is room for of a batch, given the log's next index and how much of it has yet to be applied.
// It returns the commands that Config.IsChange picks, and leaves them out of the batch.
func (p *Proposer) Take(f Forwarded, next uint64, unappliedBytes int) (changes []*api.Command) {
	full := p.bytes+unappliedBytes >= p.cfg.WindowBytes
	if full && p.beyondBytes >= p.cfg.WindowBytes/renewalPart {
		return nil
	}
	if p.duplicates == nil {
		p.duplicates = newDuplicateFilter(p.cfg.WindowBytes/windowBytesAWrite, p.cfg.Seed)
	}
	defer p.decoder.Reset()
	batch, err := p.decoder.Batch(f.Batch)
	if err != nil {
		return nil
	}
	id := f.Batch.ID()
	var omitted []uint32
	hasLongWrite := false
	for i, c := range batch.Commands {
		if i%prefetch.Window == 0 {
			p.duplicates.prefetch(batch.Commands[i:min(i+prefetch.Window, len(batch.Commands))], id.Incarnation)
		}
		switch {
		case full && !service.IsRenewal(c): // Ticks go on, so renewals must.
		case p.cfg.IsChange(c):
			changes = append(changes, proto.CloneOf(c))
		case p.duplicates.take(c, id.Incarnation, f.Applied, next):
			hasLongWrite = hasLongWrite || len(c.Body) >= longWriteBytes
			continue
		}
		omitted = append(omitted, uint32(i+1))
	}
	rest := f.Batch.Without(omitted)
	if full {
		p.beyondBytes += len(rest) + memlog.EntryOverhead
	} else {
		p.beyondBytes = 0
	}
	p.cfg.BatchStripper.Note(id, len(rest), omitted, f.Holders)
	p.batches = append(p.batches, rest) // Even an empty batch shows its frontend what was lost.
	p.bytes += len(rest) + memlog.EntryOverhead
	p.longWrite = p.longWrite || hasLongWrite
	return changes
}

// Waiting reports whether there are batches to propose.
func (p *Proposer) Waiting() bool { return len(p.batches) > 0 }

// HasLongWrite reports whether a write of longWriteBytes or more has been taken since the queue was last empty.
func (p *Proposer) HasLongWrite() bool { return p.longWrite }

// TakenBytes is the size of the batches that wait.
func (p *Proposer) TakenBytes() int { return p.bytes }

// DueAt returns when the next entry may be proposed. That is later while the last is being synced,
// since the next would only wait at every disk, having cost messages and wake-ups of its own.
// What a full entry has left behind is due at once.
func (p *Proposer) DueAt(syncing bool) time.Duration {
	switch {
	case p.overflowed:
		return p.dueAt - p.cfg.Spacing
	case syncing:
		return p.dueAt + (spacingsASync-1)*p.cfg.Spacing
	}
	return p.dueAt
}

// Pop removes the oldest batches, as many as one entry holds.
func (p *Proposer) Pop(now time.Duration) []wire.EncodedBatch {
	n, size := 0, 0
	for ; n < len(p.batches) && size < BatchesAnEntry*p.cfg.BatchBytes; n++ {
		size += len(p.batches[n])
	}
	oldest := slices.Clone(p.batches[:n])
	p.batches = slices.Delete(p.batches, 0, n)
	p.bytes -= size + n*memlog.EntryOverhead
	p.overflowed = p.Waiting()
	p.longWrite = p.longWrite && p.Waiting()
	p.dueAt = now + p.cfg.Spacing
	return oldest
}

// Encode returns e with the given batches, in bytes that last until the next call.
func (p *Proposer) Encode(e *wire.Entry, batches []wire.EncodedBatch) []byte {
	if e.NoPuts {
		batches = shortened(batches)
	}
	p.buffer = wire.AppendEntry(p.buffer[:0], batches, e)
	return p.buffer
}

func shortened(batches []wire.EncodedBatch) (short []wire.EncodedBatch) {
	for _, encoded := range batches {
		batch := encoded.Decode()
		for _, c := range batch.GetCommands() {
			store.ShortenRefused(c)
		}
		short = append(short, batch.Encode())
	}
	return short
}
