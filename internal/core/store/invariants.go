package store

import "github.com/quarrystone/steadyhand/internal/base/invariant"

// assertApplied checks a whole store after an entry, against its counters before it. It takes constant
// time. Every replica would fail the same check at the same entry, so none of them stops a server.
func (s *Store) assertApplied(before counters) {
	invariant.ExpectOrdered("the revision never falls", before.rev, s.rev)
	invariant.ExpectOrdered("the clock moves forward, by a tick at most", before.clock, s.clock, before.clock+longestTick(s.rules))
	invariant.ExpectOrdered("compaction is never undone", before.compacted, s.compacted)
	invariant.ExpectOrdered("clients' compaction <= compacted <= revision", s.explicit, s.compacted, s.rev)
	invariant.ExpectOrdered("each new revision has a record", s.rev-before.rev, int64(s.nextSeq-before.nextSeq))
	invariant.Expect("records are written only at new revisions", s.rev > before.rev || s.nextSeq == before.nextSeq)
	invariant.ExpectOrdered("the history starts among the records", 1, s.historySeq, s.nextSeq)
	invariant.ExpectOrdered("0 <= cost of compacted records <= cost of all", 0, s.compactedSpent, s.spent)
	invariant.ExpectOrdered("0 <= bytes of live keys", 0, s.table.liveBytes)
	invariant.ExpectOrdered("0 <= bytes of deletion markers", 0, s.gc.markerBytes)
	if s.nextSeq > before.nextSeq {
		invariant.Expect("the newest record is at the revision", s.table.revisionOf(s.nextSeq-1) == s.rev)
	}
}
