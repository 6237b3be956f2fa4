package store

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// maxNotedReads bounds the revisions that a Shedder remembers.
const maxNotedReads = 4096

// A Shedder lets a start fit a history that was kept with more memory. The log alone may trim, so it makes the
// oldest replaced versions hollow, as in leanexport.go.
//
// Invariants:
//   - It sheds only what trimming to the same limit would compact, so a leader with that limit ends the lack.
//   - If an entry reads a hollow revision, Misread says so for good.
//   - Misread and TrimTo go by every hollow record, since checkpoints and copies pass on what was shed.
type Shedder struct {
	from *Store

	edge    uint64 // the first record with no more than the limit after it
	next    uint64 // the records before this one have hollow predecessors
	misread bool

	read, spared []int64 // revisions, in order
	cameHollow   int64   // the store's hollowUntil, counting only imported records
}

// Shedder returns the store's. Reset starts it afresh.
func (s *Store) Shedder() *Shedder { return &s.shedder }

// Shed frees the values that lie beyond a limit on the history, if the store uses more than so much memory.
// No read, watch or export may be under way.
func (d *Shedder) Shed(historyBytes, memoryBytes int64) {
	s := d.from
	if int64(s.table.arena.Used()) <= memoryBytes || s.Deleting() {
		return
	}
	edgeRev := d.moveEdge(max(s.spent, s.importer.spent) - historyBytes)
	s.table.bySeq.Ascend(max(d.next, s.gc.tidiedSeq), func(seq uint64, at ref) bool {
		r := s.table.record(at)
		if r.Rev >= edgeRev {
			return false
		}
		d.next = seq + 1
		if r.Prev != 0 && s.table.record(r.Prev).Size() > 0 && !d.spares(s.table.record(r.Prev).Rev, r.Rev) {
			d.hollowPredecessor(r)
		}
		return true
	})
}

// moveEdge goes to the first record with a running cost of at least spent, and returns its revision.
func (d *Shedder) moveEdge(spent int64) (rev int64) {
	s := d.from
	s.table.bySeq.Ascend(max(d.edge, s.gc.tidiedSeq), func(seq uint64, at ref) bool {
		d.edge = seq
		rev = s.table.record(at).Rev
		return s.table.record(at).Spent < spent
	})
	return rev
}

func (d *Shedder) hollowPredecessor(r *record) {
	s := d.from
	hollow := index.NewRecord(&s.table.arena, s.table.record(r.Prev), nil)
	s.table.bySeq.Replace(s.table.record(r.Prev), hollow)
	s.table.arena.Free(r.Prev)
	r.Prev = hollow
	s.hollowUntil = max(s.hollowUntil, r.Rev)
}

// TrimTo is the revision at which compaction would leave nothing hollow, or zero if nothing is.
func (d *Shedder) TrimTo() int64 {
	if !d.from.LacksHistory() {
		return 0
	}
	return d.from.hollowUntil + 1
}

// Misread reports whether an entry may have had another result than it should. The state is then of no use.
func (d *Shedder) Misread() bool { return d.misread }

func (d *Shedder) noteRead(rev int64) {
	if rev <= 0 {
		return
	}
	whole := rev >= d.from.hollowUntil || rev >= d.cameHollow && d.spares(rev, rev+1)
	d.misread = d.misread || !whole
	if i, noted := slices.BinarySearch(d.read, rev); !noted && len(d.read) < maxNotedReads {
		d.read = slices.Insert(d.read, i, rev)
	}
}

// Read returns the past revisions that entries have read, as far as they are remembered.
func (d *Shedder) Read() []int64 { return d.read }

// Spare keeps the values of such revisions, for a second replay of those entries. It must come before the first Shed.
func (d *Shedder) Spare(revisions []int64) { d.spared = revisions }

func (d *Shedder) spares(from, until int64) bool {
	i, _ := slices.BinarySearch(d.spared, from)
	return i < len(d.spared) && d.spared[i] < until
}
