package store

import "github.com/quarrystone/steadyhand/internal/core/store/codec"

// A lean export is for a checkpoint whose log is kept for as long as the history lasts. Replaying that log
// compacts away all that the export omits. See journal/lean-checkpoints.md.
//
//   - A version that was replaced before the export's end goes as a hollow record, which has no value.
//     Neither the trimming of the history nor the state's hash depends on that.
//   - A store with a hollow record in its history applies every entry as any other does, but for those that
//     PastReads counts. It must answer no client until LacksHistory is false.
//   - Every export of such a store keeps those records hollow.

// ExportLean is Export with hollow records. It also need not outrun the writes: once its cursor is well
// within the history, it settles on the present state as its end.
func (s *Store) ExportLean(from Cursor, buf []byte) (Chunk, error) {
	return s.exporter.next(from, buf, leanExport)
}

// ExportFixedLean is ExportLean with its end fixed at once, as by ExportFixed. It sets aside only the values that it does not omit.
func (s *Store) ExportFixedLean(from Cursor, buf []byte, asideBytes int64) (Chunk, error) {
	s.exporter.asideLimit = asideBytes
	return s.exporter.next(from, buf, fixedLeanExport)
}

// LacksHistory reports whether a read or a watch could meet a hollow record.
func (s *Store) LacksHistory() bool { return s.hollowUntil != 0 && s.hollowUntil >= s.compacted }

// DropHollowHistory trims the history past its hollow records, which may use up a revision.
// Like Omit, it is only for a salvage, whose replay may lack the entries that would have done so.
func (s *Store) DropHollowHistory() {
	if s.LacksHistory() {
		s.UseUpRevisions(s.hollowUntil + 1)
		s.raiseCompacted(s.hollowUntil + 1)
	}
}

// PastReads counts the reads at a named revision in the entries that this store has applied.
// Nothing else in the log looks at a replaced version.
func (s *Store) PastReads() uint64 { return s.pastReads }

// mayEndEarly reports whether an export is likely to get from a cursor to the present before compaction does.
func (x *exporter) mayEndEarly(at cursor) bool {
	s := x.from
	inNewerHalf := at.Seq >= s.historySeq+(s.nextSeq-s.historySeq)/2
	return inNewerHalf && at.Horizon != overtaken && !s.Deleting()
}

// hollowMark, which is no record's number, begins a hollow record in a chunk. The revision that replaced it comes next.
const hollowMark = 0

func appendHollow(b []byte, r *record, key []byte) []byte {
	return appendRecord(codec.AppendNumbers(b, hollowMark, r.Until), r, key, nil)
}

// replacedBy reports whether a record is a value that had been replaced at a revision, and so may be hollow.
func replacedBy(r *record, rev int64) bool { return r.Until != 0 && r.Until <= rev && !r.Deleted() }
