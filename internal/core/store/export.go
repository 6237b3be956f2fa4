package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// Export writes the next chunk after a cursor into buf[:0]: about cap(buf) bytes (1 MiB if
// that is 0), or more if one record or result needs it.
//
// It takes no snapshot of the records. They go in the order written, while entries may be applied
// between calls; one that compaction takes first is skipped, since its successor is still to come.
// The call that reaches the newest record begins the rest of the state, and the importer ends with
// exactly this store's state at that moment. Any other store, given a cursor from within that rest,
// goes on with its own newer records instead. No cursor is too old: see sweep.go.
func (s *Store) Export(from Cursor, buf []byte) (Chunk, error) {
	at, detail := cursor{Seq: 1, Horizon: s.compacted}, cursorDetail{}
	if len(from) != 0 {
		var ok bool
		if at, detail, ok = decodeCursor(from); !ok {
			return Chunk{}, fmt.Errorf("%w: malformed cursor", ErrCorrupt)
		}
	}
	room := cmp.Or(cap(buf), defaultChunkBytes) - crc32.Size
	b := append(buf[:0], make([]byte, chunkHeaderBytes)...)
	if small := s.takeSmallExport(at, detail.small); small != nil {
		h := small.header
		h.From, h.RecordBytes = at.Seq, 0
		return s.endWithSmallState(b, h, small, room), nil
	}
	if s.partial || at.Index > s.index || at.Seq > s.nextSeq {
		return Chunk{}, ErrCursorAhead
	}
	if s.Deleting() {
		at.Horizon = min(at.Horizon, s.writing[0].rev) // its keys may yet be sent, whichever store began the export
	}
	s.writeMarkers(1 + room/maxRecordPrefix)
	listRoom := 0
	if at.needs(s.forgotten) {
		at.Horizon, listRoom = overtaken, room/16
	}
	b, next, count := s.exportRecords(b, at.Seq, room-chunkHeaderBytes-listRoom)
	h := chunkHeader{
		Format: version.State, From: at.Seq,
		Next:      cursor{Seq: next, Horizon: at.Horizon, Index: s.index},
		Compacted: s.compacted, ForgottenRev: s.forgotten.rev, ForgottenSeq: s.forgotten.seq,
		HistoryLimit: s.historyLimit, RecordBytes: uint64(len(b) - chunkHeaderBytes),
	}
	if next == s.nextSeq && !s.Deleting() {
		return s.endWithSmallState(b, h, s.beginSmallExport(h), room), nil
	}
	if at.Horizon != overtaken {
		return sealChunk(b, h, cursorDetail{}), nil
	}
	// The lists go round several times as fast as records are sent, by count and by size, so that
	// the dead keys that the importer holds stay a fraction of its state.
	list, listed := s.shortList(detail.listed, at.Seq, listRoom-listRoom/8, 4*count+len(b)/256)
	b = codec.AppendBlob(codec.AppendNumbers(b, int64(listed)), list)
	return sealChunk(b, h, cursorDetail{listed: listed}), nil
}

// endWithSmallState adds the next part of small to a chunk.
func (s *Store) endWithSmallState(b []byte, h chunkHeader, small *smallExport, room int) Chunk {
	if h.Next.Horizon == overtaken {
		b = codec.AppendBlob(codec.AppendNumbers(b, 0), nil)
	}
	current := small.sent.Bytes == 0
	b, _ = binary.Append(b, binary.LittleEndian, small.sent) // cannot fail: the sizes are fixed
	// The last item goes past the limit, and should still fit the buffer.
	b, h.Final = small.appendPart(b, room-room/16)
	var detail cursorDetail
	if h.Final {
		s.sessions.EndExport(small.sessions)
	} else {
		s.keepSmallExport(small)
		detail.small = small.sent
	}
	c := sealChunk(b, h, detail)
	c.Current = current
	return c
}

// sealChunk fills in the header and the checksum.
func sealChunk(b []byte, h chunkHeader, detail cursorDetail) Chunk {
	_, _ = binary.Encode(b, binary.LittleEndian, h)
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	return Chunk{Data: b, Next: h.cursorAfter(detail), Final: h.Final}
}

func (s *Store) exportRecords(b []byte, from uint64, room int) (_ []byte, next uint64, count int) {
	next = s.nextSeq
	if s.Deleting() {
		next = max(from, s.writing[0].next) // a cursor must never pass a missing marker
	}
	used := 0
	var ahead readAhead
	s.bySeq.Ascend(from, func(seq uint64, at ref) bool {
		if seq >= next {
			return false
		}
		ahead.reach(&s.table, seq)
		r := s.record(at)
		skip := r.Until != 0 && obsolete(r.Rev, r.Until, s.compacted)
		size := maxRecordPrefix // even if skipped, so that the work of one call is bounded
		if !skip {
			size += len(s.keyOf(r)) + int(r.Size())
		}
		if used > 0 && used+size > room {
			next = seq
			return false
		}
		if !skip {
			before := len(b)
			b = codec.AppendNumbers(b, int64(seq), r.Rev, r.Create, r.Version, r.Lease, r.Spent, r.PrevRev)
			b = codec.AppendBlob(codec.AppendBlob(b, s.keyOf(r)), r.Value())
			size = len(b) - before
			count++
		}
		used += size
		return true
	})
	return b, next, count
}
