package store

import (
	"math"
	"sort"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

const (
	// extraTrimPerApply lets trimming catch up gradually after the history limit is lowered.
	extraTrimPerApply = 256
	// wideRevision is how many records of one revision trim visits before it searches for the last.
	wideRevision = 256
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

// Compacted is the oldest revision that can be read, or -1 if none has been compacted.
func (s *Store) Compacted() int64 { return s.compacted }

// compact runs a client's request. It succeeds even if trimming got there first, so that a
// client which compacts on a schedule sees what it would from etcd.
func (s *Store) compact(rev int64) error {
	switch {
	case rev <= s.explicit:
		return rpctypes.ErrGRPCCompacted
	case rev > s.rev:
		return rpctypes.ErrGRPCFutureRev
	}
	s.explicit = rev
	s.raiseCompacted(rev)
	s.retention.NoteCompaction(s.loggedTime())
	return nil
}

func (s *Store) raiseCompacted(rev int64) {
	if rev <= s.compacted {
		return
	}
	s.compacted = rev
	s.historySeq = s.seqAfter(rev)
	if spent, ok := s.spentThrough(s.historySeq - 1); ok {
		s.compactedSpent = spent
	}
}

// seqAfter returns the position of the first record after a revision. The history must have
// no holes from there on, which is so for revisions from compacted-1.
func (s *Store) seqAfter(rev int64) uint64 {
	// Searching backwards keeps the cost down for the recent revisions that are usual.
	span := uint64(1)
	after := func(back uint64) bool { return s.revisionOf(s.nextSeq-back) > max(rev, 0) }
	for span < s.nextSeq && after(span) {
		span *= 2
	}
	span = min(span, s.nextSeq-1)
	return s.nextSeq - uint64(sort.Search(int(span), func(i int) bool { return !after(uint64(i) + 1) }))
}

// trim advances the compacted revision until the history after it fits its limit.
func (s *Store) trim(written int) {
	if s.spent-s.compactedSpent <= s.historyLimit {
		return
	}
	ahead := min(written, prefetch.Window)
	s.bySeq.Ascend(s.historySeq, func(_ uint64, at ref) bool {
		index.PrefetchRecord(&s.arena, at)
		ahead--
		return ahead >= 0
	})
	end := s.trimLimit()
	steps := 2*written + extraTrimPerApply
	for wide := true; wide; {
		wide = false
		run := 0 // of records at one revision
		s.bySeq.Ascend(s.historySeq, func(seq uint64, at ref) bool {
			r := s.record(at)
			if seq >= end || r.Rev != s.compacted && (steps <= 0 || s.spent-s.compactedSpent <= s.historyLimit) {
				return false
			}
			if r.Rev != s.compacted {
				run = 0
			}
			s.compacted, s.historySeq, s.compactedSpent = r.Rev, seq+1, r.Spent
			steps--
			run++
			wide = run == wideRevision
			return !wide
		})
		if wide {
			next := s.seqAfter(s.compacted)
			steps -= int(next - s.historySeq)
			s.historySeq = next
			s.compactedSpent, _ = s.spentThrough(next - 1)
		}
	}
}

// trimBytes takes up to so much more off a history that is still over its limit. Trim counts records,
// and by itself would fall behind when large values follow small ones. This searches, and visits few.
func (s *Store) trimBytes(bytes int64) (trimmed bool) {
	excess := s.spent - s.historyLimit // the running cost up to which there is too much
	goal := min(s.compactedSpent+bytes, excess)
	end := s.nextSeq
	for _, d := range s.deletions {
		// A deletion stays for its watchers until it is settled, or a whole history has been written since.
		if d.first >= s.historySeq && s.spentBy(d.first+uint64(d.keys)-1) >= excess {
			end = d.first
			break
		}
	}
	if goal <= s.compactedSpent || end == s.historySeq {
		return false
	}
	last := s.historySeq + uint64(sort.Search(int(end-1-s.historySeq), func(i int) bool { return s.spentBy(s.historySeq+uint64(i)) >= goal }))
	s.compacted = s.revisionOf(last)
	s.historySeq = s.seqAfter(s.compacted)
	s.compactedSpent = s.spentBy(s.historySeq - 1)
	return true
}

// spentBy is spentThrough, for a record that is in the history.
func (s *Store) spentBy(seq uint64) int64 {
	spent, _ := s.spentThrough(seq)
	return spent
}

// trimLimit is where trim must stop: at the next unsettled deletion, since replicas differ in
// which of its markers they have.
func (s *Store) trimLimit() uint64 {
	for _, d := range s.deletions {
		if d.first >= s.historySeq {
			return d.first
		}
	}
	return s.nextSeq
}

// obsolete reports whether compaction at a revision leaves no use for a record that was
// written at rev and replaced at until. A record written at the compacted revision itself
// always stays, because a watch may start there.
func obsolete(rev, until, compacted int64) bool { return until <= compacted && rev < compacted }

// Tidy frees the memory of about budget records that compaction has made obsolete, and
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
		s.writeMarkers(budget)
		return true
	}
	return s.tidy(budget, math.MaxInt64)
}

// tidy leaves the rest of the history for later, once it has freed enough bytes of it.
func (s *Store) tidy(budget int, enough int64) (more bool) {
	limit, freedBefore := s.tidyLimit(), s.arena.Freed()
	more = true
	for left := budget; more && left > 0 && s.arena.Freed()-freedBefore < enough; left -= settledAtOnce {
		more = s.settleUpTo(limit, min(left, settledAtOnce))
	}
	s.turnover.Forget(s.tidiedSeq)
	more = s.forgetMarkers(budget) || more
	return s.defragment(budget) || s.arena.Recall() || more
}

// settleUpTo settles at most so many records, as far as a revision, and reports whether there are more.
func (s *Store) settleUpTo(limit int64, most int) (more bool) {
	s.batch = s.batch[:0]
	if s.tidiedSeq < s.historySeq || !s.Whole() {
		s.bySeq.Ascend(s.tidiedSeq, func(_ uint64, at ref) bool {
			r := s.record(at)
			if r.Rev > limit || r.Rev == limit && r.PrevRev == limit || r.Seq == s.heldSeq {
				return false
			}
			if more = len(s.batch) == most; !more {
				s.batch = append(s.batch, at)
			}
			return !more
		})
	}
	s.prefetchReplaced(s.batch)
	for _, at := range s.batch {
		s.settle(at)
	}
	return more
}

// TidyAfter is Tidy, with enough more budget to free as much memory as some entries have just taken,
// even from the smallest records. The bytes are the growth of Added. It frees little more than that,
// since one tick trims as much as hundreds of entries wrote, and the next entry is waiting.
func (s *Store) TidyAfter(bytes int64, budget int) (more bool) {
	owed := bytes / index.RecordBytes
	if !s.Deleting() {
		return s.tidy(max(budget+int(owed), 1), bytes+bytes/4+leastTidyBytes)
	}
	for left := int64(budget) + owed; s.Deleting() && left > 0; {
		slice := min(left, s.writing[0].slice)
		s.writeMarkers(int(slice))
		left = min(left, owed) - slice
	}
	return true
}

// Added grows with each write by about the memory that its records take.
func (s *Store) Added() int64 { return s.added }

// heldLimit is how much compacted history may be kept for readings and watchers.
func (s *Store) heldLimit() int64 {
	if s.limits.HeldBytes > 0 {
		return s.limits.HeldBytes
	}
	return max(minHeldBytes, 2*min(s.historyLimit, math.MaxInt64/2))
}

func (s *Store) tidyLimit() int64 {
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
		s.bySeq.Ascend(s.tidiedSeq, func(_ uint64, at ref) bool {
			if r := s.record(at); r.Rev >= oldest.long.oldest { // else Tidy is merely behind
				held = s.compactedAfter(r.Seq, r.Spent)
			}
			return false
		})
		// Deleted values count as history, but take no more memory while they are held than they did before.
		if min(held, s.added-oldest.long.added) <= s.heldLimit() {
			return oldest.long.oldest
		}
		oldest.overtake()
	}
	return s.compacted
}

// settle frees the record that a compacted one replaced.
func (s *Store) settle(at ref) {
	r := s.record(at)
	if r.Prev != 0 {
		if old := s.record(r.Prev); old.Deleted() {
			s.unlistMarker(old)
		}
		s.freeRecord(r.Prev)
		r.Prev = 0
	}
	if r.Deleted() && r.Until == 0 {
		s.markers.Load(r.Seq, at)
		s.markerBytes += markerOverhead + s.entry(r.Entry).Size()
	}
	s.tidiedSeq = r.Seq + 1
}

func (s *Store) unlistMarker(r *record) {
	if _, listed := s.markers.Delete(r.Seq); listed {
		s.markerBytes -= markerOverhead + s.entry(r.Entry).Size()
	}
}

func (s *Store) forgetMarkers(budget int) (more bool) {
	limit := min(s.historyLimit/4, maxMarkerBytes)
	for ; s.markerBytes > limit; budget-- {
		_, at, _ := s.markers.Min()
		r := s.record(at)
		if r.Rev >= s.compacted {
			return false
		}
		if budget == 0 {
			return true
		}
		s.unlistMarker(r)
		if r.Until == 0 { // else the key was created again, and settle will free the marker
			s.raiseForgotten(position{rev: r.Rev, seq: r.Seq})
			s.removeEntry(r.Entry)
			s.freeRecord(at)
		}
	}
	return false
}

func (s *Store) raiseForgotten(p position) {
	if p.seq > s.forgotten.seq {
		s.forgotten = p
	}
}
