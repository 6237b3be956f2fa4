package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/quarrystone/steadyhand/internal/version"
)

// Export writes the next chunk after a cursor into buf[:0]: about cap(buf) bytes (1 MiB if
// that is 0), or more if one record or result needs it.
//
// It takes no snapshot of the records. They go in the order written, while entries may be applied
// between calls; one that compaction takes first is skipped, since its successor is still to come.
// The call that reaches the newest record begins the rest of the state, and the importer ends with
// exactly this store's state at that moment. Any other store, given a cursor from within that rest,
// goes on with its own newer records instead.
func (s *Store) Export(from Cursor, buf []byte) (Chunk, error) {
	at, held := cursor{Seq: 1, Horizon: s.compacted}, progress{}
	if len(from) != 0 {
		var ok bool
		if at, held, ok = decodeCursor(from); !ok {
			return Chunk{}, fmt.Errorf("%w: malformed cursor", ErrCorrupt)
		}
	}
	room := cmp.Or(cap(buf), defaultChunkBytes) - crc32.Size
	b := append(buf[:0], make([]byte, chunkHeaderBytes)...)
	if small := s.takeSmallExport(at, held); small != nil {
		h := small.header
		h.From, h.RecordBytes = at.Seq, 0
		return s.endChunk(b, h, small, room), nil
	}
	switch {
	case s.partial || at.Index > s.index || at.Seq > s.nextSeq:
		return Chunk{}, ErrCursorAhead
	case at.needs(s.forgotten):
		return Chunk{}, ErrCursorTooOld
	}
	b, next := s.exportRecords(b, at.Seq, room-chunkHeaderBytes)
	h := chunkHeader{
		Format: version.State, From: at.Seq,
		Next:      cursor{Seq: next, Horizon: at.Horizon, Index: s.index},
		Compacted: s.compacted, ForgottenRev: s.forgotten.rev, ForgottenSeq: s.forgotten.seq,
		HistoryLimit: s.historyLimit, RecordBytes: uint64(len(b) - chunkHeaderBytes),
	}
	if next < s.nextSeq {
		return s.endChunk(b, h, nil, room), nil
	}
	return s.endChunk(b, h, s.beginSmallExport(h), room), nil
}

// endChunk adds the next part of small, unless that is nil, and fills in the header and checksum.
func (s *Store) endChunk(b []byte, h chunkHeader, small *smallExport, room int) (c Chunk) {
	var sent progress
	if small != nil {
		c.Current = small.sent.Bytes == 0
		b, _ = binary.Append(b, binary.LittleEndian, small.sent) // cannot fail: the sizes are fixed
		// The last item goes past the limit, and should still fit the buffer.
		if b, h.Final = small.appendPart(b, room-room/16); !h.Final {
			s.keepSmallExport(small)
			sent = small.sent
		}
	}
	_, _ = binary.Encode(b, binary.LittleEndian, h)
	c.Data = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	c.Next, c.Final = h.Next.encode(sent), h.Final
	return c
}

func (s *Store) exportRecords(b []byte, from uint64, room int) (_ []byte, next uint64) {
	next = s.nextSeq
	used, unfetched := 0, from
	s.bySeq.ascend(from, func(seq uint64, at ref) bool {
		if seq >= unfetched {
			unfetched = s.prefetchFrom(seq)
		}
		r := s.record(at)
		skip := r.until != 0 && obsolete(r.rev, r.until, s.compacted)
		size := maxRecordPrefix // even if skipped, so that the work of one call is bounded
		if !skip {
			size += len(s.keyOf(r)) + int(r.size())
		}
		if used > 0 && used+size > room {
			next = seq
			return false
		}
		if !skip {
			before := len(b)
			b = appendNumbers(b, int64(seq), r.rev, r.create, r.version, r.lease, r.spent, r.prevRev)
			b = appendBlob(appendBlob(b, s.keyOf(r)), r.value())
			size = len(b) - before
		}
		used += size
		return true
	})
	return b, next
}
