package store

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

const (
	// settledAtOnce is few enough that what is prefetched for them stays in the cache.
	settledAtOnce = 2 * prefetch.Window
	// leastTidyBytes is what TidyAfter may free when nothing has been written.
	leastTidyBytes = 128 << 10
	// markerOverhead is the memory of a deleted key, beside the key itself.
	markerOverhead = index.RecordBytes + index.EntryBytes + 80
	// maxMarkerBytes is the most that markers may take after their history has gone.
	maxMarkerBytes = 64 << 20
	// minHeldBytes is the least that unfinished readings may hold back from Tidy.
	minHeldBytes = 64 << 20
)

// A collector frees the records that compaction has made obsolete, in the order in which they were written.
// How far it has got differs between replicas, and changes no command's result.
type collector struct {
	of *Store

	tidiedSeq   uint64                 // records before this one have lost their predecessors
	markers     btree.Map[uint64, ref] // the deletion markers among those, by seq
	markerBytes int64
	forgotten   position         // the newest marker that has been dropped
	heldSeq     uint64           // it stops here, for watchers; 0 if nowhere
	replaced    []replacedValues // in order, from about tidiedSeq
	trimmed     trimmedRevision
	defrag      defragmenter
}

func newCollector(s *Store) collector {
	return collector{of: s, tidiedSeq: 1, defrag: defragmenter{of: s, table: &s.table}}
}

// obsolete reports whether compaction at a revision leaves no use for a record that was
// written at rev and replaced at until. A record written at the compacted revision itself
// always stays, because a watch may start there.
func obsolete(rev, until, compacted int64) bool { return until <= compacted && rev < compacted }

// CollectGarbage frees the memory of about budget records that compaction has made obsolete, and
// reports whether there is more to do. Nothing else frees records, so whoever reads Changes
// before calling Tidy misses none. Before all that, it writes the changes that are Unwritten.
//
// It spares what unfinished readings need, up to MemoryLimits.HeldBytes; past that, they
// fail or begin again. Deletion markers outlive the history, within a quarter of its limit and maxMarkerBytes. It may also move
// records, to return memory to the system: see defragment.go.
func (s *Store) CollectGarbage(budget int) (more bool) {
	budget = max(budget, 1)
	if s.Deleting() {
		// Nothing is freed in this call, so that whoever waits for the markers can read them first.
		s.table.writeMarkers(budget)
		return true
	}
	return s.gc.tidy(budget, math.MaxInt64)
}

// TidyAfter is Tidy, with enough more budget to free as much memory as some entries have just taken,
// even from the smallest records. The bytes are the growth of Added. It frees little more than that,
// since one tick trims as much as hundreds of entries wrote, and the next entry is waiting.
func (s *Store) TidyAfter(bytes int64, budget int) (more bool) {
	owed := bytes / index.RecordBytes
	if !s.Deleting() {
		return s.gc.tidy(max(budget+int(owed), 1), bytes+bytes/4+leastTidyBytes)
	}
	for left := int64(budget) + owed; s.Deleting() && left > 0; {
		slice := min(left, s.table.writing[0].slice)
		s.table.writeMarkers(int(slice))
		left = min(left, owed) - slice
	}
	return true
}

// Added grows with each write by about the memory that its records take.
func (s *Store) Added() int64 { return s.added }

// tidy leaves the rest of the history for later, once it has freed enough bytes of it.
func (c *collector) tidy(budget int, enough int64) (more bool) {
	s := c.of
	limit, freedBefore := c.tidyLimit(), s.table.arena.Freed()
	more = true
	for left := budget; more && left > 0 && s.table.arena.Freed()-freedBefore < enough; left -= settledAtOnce {
		more = c.settleUpTo(limit, min(left, settledAtOnce))
	}
	s.table.turnover.Forget(c.tidiedSeq)
	more = c.forgetMarkers(budget) || more
	return c.defrag.step(budget) || s.table.arena.Recall() || more
}

// settleUpTo settles at most so many records, as far as a revision, and reports whether there are more.
func (c *collector) settleUpTo(limit int64, most int) (more bool) {
	s := c.of
	s.batch = s.batch[:0]
	if c.tidiedSeq < s.historySeq || !s.Whole() {
		s.table.bySeq.Ascend(c.tidiedSeq, func(_ uint64, at ref) bool {
			r := s.table.record(at)
			if r.Rev > limit || r.Rev == limit && r.PrevRev == limit || r.Seq == c.heldSeq {
				return false
			}
			if more = len(s.batch) == most; !more {
				s.batch = append(s.batch, at)
			}
			return !more
		})
	}
	s.table.prefetchReplaced(s.batch)
	for _, at := range s.batch {
		c.settle(at)
	}
	return more
}

// heldLimit is how much compacted history may be kept for readings and watchers.
func (c *collector) heldLimit() int64 {
	s := c.of
	if s.limits.HeldBytes > 0 {
		return s.limits.HeldBytes
	}
	return max(minHeldBytes, 2*min(s.historyLimit, math.MaxInt64/2))
}

func (c *collector) tidyLimit() int64 {
	s := c.of
	for len(s.readings) > 0 {
		oldest := s.readings[0]
		for _, r := range s.readings {
			if r.long.oldest < oldest.long.oldest {
				oldest = r
			}
		}
		if oldest.long.oldest >= s.compacted {
			break
		}
		var held int64
		s.table.bySeq.Ascend(c.tidiedSeq, func(_ uint64, at ref) bool {
			if r := s.table.record(at); r.Rev >= oldest.long.oldest { // else Tidy is merely behind
				held = c.compactedAfter(r.Seq, r.Spent)
			}
			return false
		})
		// Deleted values count as history, but take no more memory while they are held than they did before.
		if min(held, s.added-oldest.long.added) <= c.heldLimit() {
			return oldest.long.oldest
		}
		oldest.overtake()
	}
	if c.sparesTrimmed() {
		return s.compacted - 1
	}
	return s.compacted
}

// settle frees the record that a compacted one replaced.
func (c *collector) settle(at ref) {
	s := c.of
	r := s.table.record(at)
	if r.Prev != 0 {
		if old := s.table.record(r.Prev); old.Deleted() {
			c.unlistMarker(old)
		}
		s.freeRecord(r.Prev)
		r.Prev = 0
	}
	if r.Deleted() && r.Until == 0 {
		c.markers.Load(r.Seq, at)
		c.markerBytes += markerOverhead + s.table.entry(r.Entry).Size()
	}
	c.tidiedSeq = r.Seq + 1
}

func (c *collector) unlistMarker(r *record) {
	s := c.of
	if _, listed := c.markers.Delete(r.Seq); listed {
		c.markerBytes -= markerOverhead + s.table.entry(r.Entry).Size()
	}
}

func (c *collector) forgetMarkers(budget int) (more bool) {
	s := c.of
	limit := min(s.historyLimit/4, maxMarkerBytes)
	for ; c.markerBytes > limit; budget-- {
		_, at, _ := c.markers.Min()
		r := s.table.record(at)
		if r.Rev >= s.compacted {
			return false
		}
		if budget == 0 {
			return true
		}
		c.unlistMarker(r)
		if r.Until == 0 { // else the key was created again, and settle will free the marker
			c.raiseForgotten(position{rev: r.Rev, seq: r.Seq})
			entry := r.Entry
			s.freeRecord(at)
			s.table.removeEntry(entry)
		}
	}
	return false
}

func (c *collector) raiseForgotten(p position) {
	if p.seq > c.forgotten.seq {
		c.forgotten = p
	}
}
