package store

import "github.com/quarrystone/steadyhand/internal/base/invariant"

// assertApplied checks a whole store after an entry, against its counters before it. It takes constant
// time, and runs only if invariant.Enabled.
func (s *Store) assertApplied(before counters) {
	invariant.Ordered("the revision never falls", before.rev, s.rev)
	invariant.Ordered("the clock moves forward, by a tick at most", before.clock, s.clock, before.clock+longestTick(s.rules))
	invariant.Ordered("compaction is never undone", before.compacted, s.compacted)
	invariant.Ordered("clients' compaction <= compacted <= revision", s.explicit, s.compacted, s.rev)
	invariant.Ordered("each new revision has a record", s.rev-before.rev, int64(s.nextSeq-before.nextSeq))
	invariant.Holds("records are written only at new revisions", s.rev > before.rev || s.nextSeq == before.nextSeq)
	invariant.Ordered("the history starts among the records", 1, s.historySeq, s.nextSeq)
	invariant.Ordered("0 <= cost of compacted records <= cost of all", 0, s.compactedSpent, s.spent)
	invariant.Ordered("0 <= bytes of live keys", 0, s.table.liveBytes)
	invariant.Ordered("0 <= bytes of deletion markers", 0, s.gc.markerBytes)
	if s.nextSeq > before.nextSeq {
		invariant.Holds("the newest record is at the revision", s.table.revisionOf(s.nextSeq-1) == s.rev)
	}
}
