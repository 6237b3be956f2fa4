package store

// A Progress says how far an export is from the present. A checkpoint's pace, and the writers', follow from it.
type Progress struct {
	// Head is the history's running cost.
	Head int64
	// Distance is that cost between the cursor and the export's end. The records that are left take no more, and
	// take less once compaction has passed the cursor.
	Distance int64
	// Settled says that the end is not the present, so that later writes add nothing.
	Settled bool
	// Outdated is what has become of the records behind the cursor since the last call. Their successors have to be written too.
	Outdated
}

// Outdated counts the bytes of records. One is of no more use to a lean export once it is replaced, and to any other once it is freed.
type Outdated struct{ Replaced, Freed int64 }

// An outdating follows the records behind one export's cursor.
type outdating struct {
	Outdated
	before uint64
}

// ExportProgress is for one export at a time, and must be given each of its cursors in turn.
func (s *Store) ExportProgress(at Cursor) Progress {
	reached, _, _ := decodeCursor(at)
	p := Progress{Head: s.spent, Outdated: s.exporter.outdating.Outdated}
	s.exporter.outdating = outdating{before: reached.Seq}
	end := s.spent
	for _, e := range s.exporter.unfinished {
		if e.reached() == reached {
			p.Settled, end = true, e.spent
			if _, r, held := e.aside.records.Min(); held {
				p.Distance = end - r.header.Spent + int64(len(r.value))
			}
		}
	}
	s.table.bySeq.Ascend(reached.Seq, func(_ uint64, at ref) bool {
		r := s.table.record(at)
		p.Distance = max(end-r.Spent+r.Size(), p.Distance)
		return false
	})
	if p.Settled && Tied(at) {
		p.Distance = 0
	}
	return p
}

// bytesBehind is what a record took in the export, or zero if that has yet to reach it.
func (o *outdating) bytesBehind(t *table, r *record) int64 {
	if r.Seq >= o.before {
		return 0
	}
	return usualRecordPrefix + t.entry(r.Entry).Size() + r.Size()
}

func (o *outdating) willReplace(t *table, r *record) { o.Replaced += o.bytesBehind(t, r) }
func (o *outdating) willFree(t *table, r *record)    { o.Freed += o.bytesBehind(t, r) }
