package store

import (
	"encoding/binary"
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// An export sends a deletion as a marker, but markers are forgotten in time. If one is forgotten
// before a cursor has passed it, the cursor is overtaken: its importer may hold keys that no
// longer exist. The exporter then lists the records that it still needs, by their numbers, and
// the importer sweeps away the keys whose newest record is not listed. So no cursor is ever too old.
//
// A record that was once not needed is never needed again, so any list is safe to act on at any
// later time, whichever replica made it. An overtaken export has lists of two kinds:
//   - The small state begins with a complete one, as of the same moment as the rest of it. That
//     makes the importer's state exact.
//   - Each chunk of records has a short one, which goes round the records that were sent before.
//     That only keeps dead keys from filling the importer's memory during a long transfer.
//
// A list is a series of varints. The first is the number after which it starts. Each of the rest is
// twice the distance to a further record, plus 1 if that one is needed; none in between is. A 0 ends it.

// maxListedAtOnce keeps a part of a list to about the work of a chunk of records. The chunk's size
// would not, since a record takes only a byte or so of a list.
const maxListedAtOnce = 8 << 10

// A listWriter makes a list, a part at a time.
type listWriter struct {
	last, end uint64 // it has reached last, and stops before end
	compacted int64  // decides which records are needed
	// freed has the needed records that were freed before their turn came, so at most one
	// number for each record that there was at the start.
	freed btree.Set[uint64]
}

func (w *listWriter) needs(r *record) bool {
	return r.Until == 0 || !obsolete(r.Rev, r.Until, w.compacted)
}

// willFree must be called before a record is freed, if the list is made over several calls.
func (w *listWriter) willFree(r *record) {
	if w.last < r.Seq && r.Seq < w.end && w.needs(r) {
		w.freed.Insert(r.Seq)
	}
}

func (w *listWriter) appendItem(b []byte, seq uint64, needed bool) []byte {
	distance := seq - w.last
	w.last = seq
	return binary.AppendUvarint(b, 2*distance+uint64(boolInt(needed)))
}

type numberedRecord struct {
	seq uint64
	at  ref
}

// appendItems lists up to most records, and stops sooner if b reaches limit bytes or the list is done.
func (w *listWriter) appendItems(t *table, b []byte, limit, most int) (_ []byte, done bool) {
	var window [prefetch.Window]numberedRecord
	for most > 0 && len(b) < limit {
		held := window[:0]
		t.bySeq.Ascend(w.last+1, func(seq uint64, at ref) bool {
			if seq < w.end {
				index.PrefetchRecord(&t.arena, at)
				held = append(held, numberedRecord{seq, at})
			}
			return seq < w.end && len(held) < len(window)
		})
		if len(held) == 0 && w.freed.Len() == 0 {
			if w.last+1 < w.end {
				b = w.appendItem(b, w.end-1, false)
			}
			return b, true
		}
		// Once the window is used up, a freed record may have held ones before it.
		noneHeld := len(held) == 0
		for ; (len(held) > 0 || noneHeld && w.freed.Len() > 0) && most > 0 && len(b) < limit; most-- {
			freed, anyFreed := w.freed.Min()
			if anyFreed && (noneHeld || freed < held[0].seq) {
				w.freed.Delete(freed)
				b = w.appendItem(b, freed, true)
			} else {
				b = w.appendItem(b, held[0].seq, w.needs(t.record(held[0].at)))
				held = held[1:]
			}
		}
	}
	return b, false
}

// stage makes the complete list, as a section of the small state.
func (w *listWriter) stage(t *table) func([]byte, int) ([]byte, bool) {
	begun := false
	return func(b []byte, limit int) ([]byte, bool) {
		if !begun {
			b, begun = binary.AppendUvarint(b, w.last), true
		}
		b, done := w.appendItems(t, b, limit, maxListedAtOnce)
		if done {
			b = append(b, 0)
		}
		return b, done
	}
}

// shortList lists some of the records between two numbers, and returns where the next list starts.
func (x *exporter) shortList(after, end uint64, limit, most int) (list []byte, next uint64) {
	if x.from.Deleting() {
		end = min(end, x.from.table.writing[0].next) // Another store may have sent the markers that this one lacks.
	}
	if after+1 >= end {
		after = 0
	}
	w := listWriter{last: after, end: end, compacted: x.from.compacted}
	list, done := w.appendItems(&x.from.table, binary.AppendUvarint(nil, after), limit, min(most, maxListedAtOnce))
	if done {
		return append(list, 0), 0
	}
	return append(list, 0), w.last
}

// freeRecord removes a record, having told the exports that have yet to list it.
func (s *Store) freeRecord(at ref) {
	s.exporter.willFree(at)
	s.table.removeRecord(at)
}

// A sweep acts on a list, a slice at a time.
type sweep struct {
	list   *codec.Decoder
	next   uint64 // the first record that has not been looked at
	item   uint64 // the latest that has been read from the list
	needed bool
	done   bool
}

// newSweep reads the list that comes next in a decoder, and has that until it is done.
func newSweep(list *codec.Decoder) *sweep {
	w := &sweep{list: list}
	w.item = w.list.Uint()
	w.next = w.item + 1
	return w
}

func (w *sweep) readItem() {
	n := w.list.Uint()
	w.done = n/2 == 0 || n/2 > math.MaxUint64-1-w.item
	w.item, w.needed = w.item+n/2, n%2 == 1
}

// step looks at about budget records and items, and reports whether the list is done. It
// leaves alone a key that Tidy has not finished with.
func (w *sweep) step(s *Store, budget int) (done bool) {
	if w.done {
		return true
	}
	s.batch = s.batch[:0] // the records to be removed
	var recreated []ref
	exhausted := true
	s.table.bySeq.Ascend(w.next, func(seq uint64, at ref) bool {
		for ; w.item < seq && !w.done && budget > 0; budget-- {
			w.readItem()
		}
		if w.done || w.item < seq || budget < 0 {
			exhausted = false
			return false
		}
		switch {
		case seq >= s.gc.tidiedSeq:
			if missedDeletionBefore(s, s.table.record(at)) {
				recreated = append(recreated, at)
			}
		case (seq < w.item || !w.needed) && s.table.record(at).Until == 0:
			s.batch = append(s.batch, at)
		}
		w.next, budget = seq+1, budget-1
		return true
	})
	for ; exhausted && !w.done && budget > 0; budget-- {
		w.readItem() // to find where the list ends
	}
	for _, at := range s.batch {
		s.importer.removeKey(at)
	}
	for _, at := range recreated {
		s.table.removeRecord(s.table.record(at).Prev)
		s.table.record(at).Prev = 0
	}
	return w.done
}

// missedDeletionBefore reports whether r creates a key that seemed to exist still. The earlier
// value must then go, or a read of the past would show it after its deletion.
func missedDeletionBefore(s *Store, r *record) bool {
	if r.Version != 1 || r.Prev == 0 {
		return false
	}
	old := s.table.record(r.Prev)
	return !old.Deleted() && old.Seq < s.gc.tidiedSeq
}

// removeKey removes a key's only record, and so the key, without leaving a marker.
func (m *Importer) removeKey(at ref) {
	s := m.into
	r := s.table.record(at)
	if r.Deleted() {
		s.gc.unlistMarker(r)
	} else {
		m.swept++
		s.table.liveKeys--
		s.table.liveBytes -= s.table.entry(r.Entry).Size() + r.Size()
		s.table.liveHash -= r.Hash
		s.table.detach(r.Entry, r.Lease)
	}
	s.table.removeEntry(r.Entry)
	s.table.removeRecord(at)
}
