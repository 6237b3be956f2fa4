package store

import (
	"sort"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

const (
	// extraTrimPerApply lets trimming catch up gradually after the history limit is lowered.
	extraTrimPerApply = 256
	// wideRevision is how many records of one revision trim visits before it searches for the last.
	wideRevision = 256
)

// Compacted is the oldest revision that can be read, or -1 if none has been compacted.
func (s *Store) Compacted() int64 { return s.compacted }

// CompactedByClient is the highest revision that a client has compacted. Trimming may have gone further.
func (s *Store) CompactedByClient() int64 { return s.explicit }

// compact runs a client's request. It succeeds even if trimming got there first, so that a
// client which compacts on a schedule sees what it would from etcd.
func (s *Store) compact(rev int64) error {
	switch {
	case rev <= s.explicit:
		return rpctypes.ErrGRPCCompacted
	case rev > s.rev:
		return rpctypes.ErrGRPCFutureRev
	}
	s.explicit, s.explicitAt = rev, 0
	if s.runs(version.Fifth) && !s.JumpDue() { // A jump's own compaction is no sign of a client that compacts.
		s.explicitAt = s.clock + 1
	}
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
	if spent, ok := s.table.spentThrough(s.historySeq - 1); ok {
		s.compactedSpent = spent
	}
}

// seqAfter returns the position of the first record after a revision. The history must have
// no holes from there on, which is so for revisions from compacted-1.
func (s *Store) seqAfter(rev int64) uint64 {
	// Searching backwards keeps the cost down for the recent revisions that are usual.
	span := uint64(1)
	after := func(back uint64) bool { return s.table.revisionOf(s.nextSeq-back) > max(rev, 0) }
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
	s.table.bySeq.Ascend(s.historySeq, func(_ uint64, at ref) bool {
		index.PrefetchRecord(&s.table.arena, at)
		ahead--
		return ahead >= 0
	})
	end := s.trimLimit()
	steps := 2*written + extraTrimPerApply
	for wide := true; wide; {
		wide = false
		run := 0 // of records at one revision
		s.table.bySeq.Ascend(s.historySeq, func(seq uint64, at ref) bool {
			r := s.table.record(at)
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
			s.compactedSpent, _ = s.table.spentThrough(next - 1)
		}
	}
}

// trimBytes takes up to so much more off a history that is still over its limit. Trim counts records,
// and by itself would fall behind when large values follow small ones. This searches, and visits few.
func (s *Store) trimBytes(bytes int64) (trimmed bool) {
	excess := s.spent - s.historyLimit // the running cost up to which there is too much
	goal := min(s.compactedSpent+bytes, excess)
	end := s.nextSeq
	for _, d := range s.table.deletions {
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
	s.compacted = s.table.revisionOf(last)
	s.historySeq = s.seqAfter(s.compacted)
	s.compactedSpent = s.spentBy(s.historySeq - 1)
	return true
}

// spentBy is spentThrough, for a record that is in the history.
func (s *Store) spentBy(seq uint64) int64 {
	spent, _ := s.table.spentThrough(seq)
	return spent
}

// trimLimit is where trim must stop: at the next unsettled deletion, since replicas differ in
// which of its markers they have.
func (s *Store) trimLimit() uint64 {
	for _, d := range s.table.deletions {
		if d.first >= s.historySeq {
			return d.first
		}
	}
	return s.nextSeq
}
