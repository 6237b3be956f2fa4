package store

// A Progress says how far an export is from the present. A checkpoint's pace, and the writers', follow from it.
type Progress struct {
	// Reached and Head are the history's running cost at the cursor, and at the newest record. The records that are
	// left take no more than the difference, and take less once compaction has passed the cursor.
	Reached, Head int64
	// Outdated is the bytes of records behind the cursor that have been freed since the last call. Their successors have to be written too.
	Outdated int64
}

// An outdating counts the records that are freed behind one export's cursor.
type outdating struct {
	before uint64
	bytes  int64
}

// ExportProgress is for one export at a time, and must be given each of its cursors in turn.
func (s *Store) ExportProgress(at Cursor) Progress {
	reached, detail, _ := decodeCursor(at)
	p := Progress{Reached: s.spent, Head: s.spent, Outdated: s.exporter.outdating.bytes}
	s.exporter.outdating = outdating{before: reached.Seq}
	if detail.small.Bytes > 0 { // No record is left.
		return p
	}
	s.table.bySeq.Ascend(reached.Seq, func(_ uint64, at ref) bool {
		r := s.table.record(at)
		p.Reached = r.Spent - r.Size()
		return false
	})
	return p
}

func (o *outdating) willFree(t *table, r *record) {
	if r.Seq < o.before {
		o.bytes += usualRecordPrefix + t.entry(r.Entry).Size() + r.Size()
	}
}
