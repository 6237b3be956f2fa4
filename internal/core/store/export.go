package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// An exporter turns a store into chunks, for any number of readers at once.
//
// Invariants:
//   - It keeps nothing for a reader that is amid the records: the cursor says it all.
//   - For one that has reached the small state it keeps a snapshot, which it may drop at any time.
//   - It changes nothing that is replicated.
type exporter struct {
	from       *Store
	unfinished []*smallExport // the least recently used first
	asideLimit int64          // see ExportFixed
	outdating  outdating
}

// An exportKind says where an export ends, and what it omits.
type exportKind uint8

const (
	plainExport exportKind = iota
	leanExport
	fixedExport
	fixedLeanExport
)

func (k exportKind) omits() bool     { return k == leanExport || k == fixedLeanExport }
func (k exportKind) setsAside() bool { return k == fixedExport || k == fixedLeanExport }

// Export writes the next chunk after a cursor into buf[:0]: about cap(buf) bytes (1 MiB if
// that is 0), or more if one record or result needs it.
//
// It takes no snapshot of the records. They go in the order written, while entries may be applied
// between calls; one that compaction takes first is skipped, since its successor is still to come.
// The call that reaches the newest record begins the rest of the state, and the importer ends with
// exactly this store's state at that moment. Any other store, given a cursor from within that rest,
// goes on with its own newer records instead. No cursor is too old: see sweep.go.
func (s *Store) Export(from Cursor, buf []byte) (Chunk, error) {
	return s.exporter.next(from, buf, plainExport)
}

func (x *exporter) next(from Cursor, buf []byte, kind exportKind) (Chunk, error) {
	s := x.from
	at, detail := cursor{Seq: 1, Horizon: s.compacted}, cursorDetail{}
	if len(from) != 0 {
		var ok bool
		if at, detail, ok = decodeCursor(from); !ok {
			return Chunk{}, fmt.Errorf("%w: malformed cursor", ErrCorrupt)
		}
	}
	room := cmp.Or(cap(buf), DefaultChunkBytes) - crc32.Size
	b := append(buf[:0], make([]byte, chunkHeaderBytes)...)
	if small := x.takeSmall(at, detail.small, kind); small != nil {
		return x.towards(small, b, room), nil
	}
	if !s.Whole() || at.Index > s.index || at.Seq > s.nextSeq {
		return Chunk{}, ErrCursorAhead
	}
	if s.Deleting() {
		at.Horizon = min(at.Horizon, s.table.writing[0].rev) // its keys may yet be sent, whichever store began the export
	}
	s.table.writeMarkers(1 + room/maxRecordPrefix)
	listRoom := 0
	if at.needs(s.gc.forgotten) {
		at.Horizon, listRoom = overtaken, room/16
	}
	h := chunkHeader{
		Format: version.StateOf(s.clusterVersion), From: at.Seq,
		Next:      cursor{Seq: s.nextSeq, Horizon: at.Horizon, Index: s.index},
		Compacted: s.compacted, ForgottenRev: s.gc.forgotten.rev, ForgottenSeq: s.gc.forgotten.seq,
		HistoryLimit: s.historyLimit,
	}
	if kind == leanExport && x.mayEndEarly(at) || kind.setsAside() && x.mayFixEnd(at) {
		small := x.beginSmall(h)
		small.next, small.kind = at.Seq, kind
		c := x.towards(small, b, room)
		c.Current = true
		return c, nil
	}
	w := recordWriter{next: at.Seq, end: s.nextSeq, compacted: s.compacted}
	if kind.omits() {
		w.omitUntil = s.rev
	}
	if s.Deleting() {
		w.end = max(at.Seq, s.table.writing[0].next) // a cursor must never pass a missing marker
	}
	b = w.appendRecords(s, b, room-chunkHeaderBytes-listRoom)
	h.Next.Seq = w.next
	h.RecordBytes = uint64(len(b) - chunkHeaderBytes)
	var c Chunk
	switch {
	case w.next == s.nextSeq && !s.Deleting():
		c = x.endWithSmallState(b, h, x.beginSmall(h), room)
		c.Current = true
	case at.Horizon == overtaken:
		// The lists go round several times as fast as records are sent, by count and by size, so that
		// the dead keys that the importer holds stay a fraction of its state.
		list, listed := x.shortList(detail.listed, at.Seq, listRoom-listRoom/8, 4*w.count+len(b)/64)
		b = codec.AppendBlob(codec.AppendNumbers(b, int64(listed)), list)
		c = sealChunk(b, h, cursorDetail{listed: listed})
	default:
		c = sealChunk(b, h, cursorDetail{})
	}
	c.OmittedUntil = w.omittedUntil
	return c, nil
}

// towards goes on with an export whose end is settled: any records that remain, and then the small state.
func (x *exporter) towards(small *smallExport, b []byte, room int) (c Chunk) {
	h := small.header
	h.From = small.next
	w := recordWriter{next: small.next, end: h.Next.Seq, compacted: h.Compacted}
	if small.kind.omits() {
		w.omitUntil = small.revision
	}
	b = small.aside.appendRecords(&w, x.from, b, room-chunkHeaderBytes)
	h.RecordBytes = uint64(len(b) - chunkHeaderBytes)
	h.Next.Seq = w.next
	small.next = w.next
	if small.hasRecordsLeft() {
		x.keepSmall(small)
		c = sealChunk(appendNoShortList(b, h), h, cursorDetail{})
	} else {
		small.aside = setAside{}
		c = x.endWithSmallState(b, h, small, room)
	}
	c.OmittedUntil = w.omittedUntil
	return c
}

// endWithSmallState adds the next part of small to a chunk.
func (x *exporter) endWithSmallState(b []byte, h chunkHeader, small *smallExport, room int) Chunk {
	b, _ = binary.Append(appendNoShortList(b, h), binary.LittleEndian, small.sent) // cannot fail: the sizes are fixed
	// The last item goes past the limit, and should still fit the buffer.
	b, h.Final = small.appendPart(b, room-room/16)
	var detail cursorDetail
	if h.Final {
		x.from.sessions.EndExport(small.sessions)
	} else {
		x.keepSmall(small)
		detail.small = small.sent
	}
	if h.endsWithSecret() {
		b = append(b, small.secret[:]...)
	}
	return sealChunk(b, h, detail)
}

// appendNoShortList appends an empty one, if the chunk has a place for it.
func appendNoShortList(b []byte, h chunkHeader) []byte {
	if h.Next.Horizon != overtaken {
		return b
	}
	return codec.AppendBlob(codec.AppendNumbers(b, 0), nil)
}

// sealChunk fills in the header and the checksum.
func sealChunk(b []byte, h chunkHeader, detail cursorDetail) Chunk {
	_, _ = binary.Encode(b, binary.LittleEndian, h)
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	return Chunk{Data: b, Next: h.cursorAfter(detail), Final: h.Final}
}

// A recordWriter encodes the records of one chunk.
type recordWriter struct {
	next, end uint64 // the records still to be exported
	omitUntil int64  // the versions replaced up to this revision are made hollow
	compacted int64  // decides which records are needed

	count, used  int
	omittedUntil int64 // the last revision that replaced one of those
}

// fits is true of a chunk's first record, whatever its size.
func (w *recordWriter) fits(size, room int) bool { return w.used == 0 || w.used+size <= room }

func (w *recordWriter) appendRecords(s *Store, b []byte, room int) []byte {
	from := w.next
	w.next = w.end
	var ahead readAhead
	s.table.bySeq.Ascend(from, func(seq uint64, at ref) bool {
		if seq >= w.end {
			return false
		}
		ahead.reach(&s.table, seq)
		s.checkPlace(seq, at)
		r := s.table.record(at)
		skip := r.Until != 0 && obsolete(r.Rev, r.Until, w.compacted)
		omit := replacedBy(r, max(w.omitUntil, s.hollowUntil))
		size := maxRecordPrefix // even if skipped, so that the work of one call is bounded
		if !skip {
			size += len(s.table.keyOf(r))
		}
		if !skip && !omit {
			size += int(r.Size())
		}
		if !w.fits(size, room) {
			w.next = seq
			return false
		}
		switch before := len(b); {
		case skip:
		case omit:
			s.table.checkHeader(r)
			b = appendHollow(b, r, s.table.keyOf(r))
			w.count++
			if r.Until > s.hollowUntil {
				w.omittedUntil = max(w.omittedUntil, r.Until)
			}
		default:
			b = appendRecord(b, r, s.table.keyOf(r), s.table.checkedValue(r))
			w.count++
			size = len(b) - before
		}
		w.used += size
		return true
	})
	return b
}

func appendRecord(b []byte, r *record, key, value []byte) []byte {
	b = codec.AppendNumbers(b, int64(r.Seq), r.Rev, r.Create, r.Version, r.Lease, r.Spent, r.PrevRev)
	return codec.AppendBlob(codec.AppendBlob(b, key), value)
}

// WholeExportBytes estimates an export from the empty cursor, history included, and errs on the large side.
// HistoryBytes counts the values of new keys a second time, so after a bulk load the memory in use tells more.
func (s *Store) WholeExportBytes() int64 {
	repeatedKeys := int64(s.nextSeq-s.historySeq) * (s.table.longestKey + usualRecordPrefix)
	return min(s.ExportBytes()+s.HistoryBytes(), int64(s.table.arena.Used())+repeatedKeys+s.SmallStateBytes())
}
