package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/version"
)

// Errors from Export and Import. Test for them with errors.Is.
var (
	// ErrCursorTooOld means that deletions the importer needs have been forgotten. It must
	// Reset, and start from an empty cursor.
	ErrCursorTooOld = errors.New("store: the cursor is older than the deletions remembered")
	// ErrCursorAhead means that the exporter has applied less than the importer holds.
	ErrCursorAhead = errors.New("store: the cursor is ahead of the exporting store")
	// ErrCorrupt means that a chunk or cursor is damaged or out of order. After it, Reset a
	// store that is not Whole.
	ErrCorrupt = errors.New("store: corrupt transfer")
)

// A Cursor says how much of the state an importer holds. It is opaque, and means the same to
// every replica. The empty cursor stands for nothing.
type Cursor = []byte

// Tied reports whether a cursor lies within the small state, which any exporter but the one that
// gave it would begin again.
func Tied(c Cursor) bool {
	_, small, _ := decodeCursor(c)
	return small.Bytes > 0
}

// A Chunk is one piece of an export.
type Chunk struct {
	Data []byte
	// Next is where to go on from; after a final chunk, where a later export of only the
	// changes can start.
	Next Cursor
	// Current says that the export will end with the state that the store has now, unless a
	// later chunk says so again. It comes with the final chunk or before it.
	Current bool
	Final   bool
}

type cursor struct {
	Seq uint64 // the first record not yet sent
	// The importer holds no key that was deleted before this revision, so it can do without
	// older markers.
	Horizon int64
	Index   uint64 // applied by the exporter
}

// needs reports whether the importer may lack a deletion at or before a position.
func (c cursor) needs(p position) bool { return p.seq >= c.Seq && p.rev >= c.Horizon }

// encode adds how much of the small state the importer holds, if any.
func (c cursor) encode(small progress) Cursor {
	b, _ := binary.Append(nil, binary.LittleEndian, c) // cannot fail: the sizes are fixed
	if small.Bytes > 0 {
		b, _ = binary.Append(b, binary.LittleEndian, small)
	}
	return b
}

func decodeCursor(b Cursor) (c cursor, small progress, ok bool) {
	n, err := binary.Decode(b, binary.LittleEndian, &c)
	if err == nil && len(b) == n+progressBytes {
		_, err = binary.Decode(b[n:], binary.LittleEndian, &small)
		n += progressBytes
	}
	return c, small, err == nil && n == len(b)
}

// A chunk is a chunkHeader, records, perhaps a part of the small state, and a CRC-32C. A part
// begins with the progress before it. In version.OldestState there is none, and only one part.
type chunkHeader struct {
	Format       uint8
	Final        bool
	From         uint64
	Next         cursor
	Compacted    int64
	ForgottenRev int64
	ForgottenSeq uint64
	HistoryLimit int64
	RecordBytes  uint64
}

const (
	defaultChunkBytes  = 1 << 20
	maxSmallStateBytes = 1 << 30 // far more than its limits allow, unless there are tens of millions of leases
	maxRecordPrefix    = 9 * binary.MaxVarintLen64
)

var (
	chunkHeaderBytes = binary.Size(chunkHeader{})
	progressBytes    = binary.Size(progress{})
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
)

// Whole is false from an Import that is not final until one that is. Meanwhile the store can
// only be imported into, tidied or reset.
func (s *Store) Whole() bool { return !s.partial }

// Cursor returns the cursor from which another store's export brings this one up to date.
// It is empty if the store is not Whole.
func (s *Store) Cursor() Cursor {
	if s.partial {
		return nil
	}
	return cursor{Seq: s.nextSeq, Index: s.index}.encode(progress{})
}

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

// Import takes the next chunk of an export, and keeps none of its bytes. The store must hold
// at least what the chunk's cursor says; it may hold more, but not more than the exporter
// of the final chunk. A chunk with a bad checksum, or out of order, changes nothing.
func (s *Store) Import(data []byte) (next Cursor, final bool, err error) {
	defer s.parsed.forget()
	if err := s.parsed.Parse(data); err != nil {
		return nil, false, err
	}
	return s.ImportParsed(&s.parsed)
}

// ImportParsed is Import, for a chunk that another goroutine has made ready.
func (s *Store) ImportParsed(chunk *Parsed) (next Cursor, final bool, err error) {
	h := chunk.header
	held := s.imported
	if !s.partial {
		held = cursor{Seq: s.nextSeq, Index: s.index}
		if s.nextSeq == 1 {
			held.Horizon = h.Next.Horizon
		}
	}
	switch {
	case h.From > s.nextSeq:
		return nil, false, fmt.Errorf("%w: the chunk starts at record %d, but this store ends before %d", ErrCorrupt, h.From, s.nextSeq)
	case chunk.before.Bytes > 0 && (chunk.before != s.arrived || h.Next.Index != s.imported.Index),
		chunk.before.Bytes > maxSmallStateBytes:
		return nil, false, fmt.Errorf("%w: a part of the small state is out of order", ErrCorrupt)
	case len(chunk.smallState) > 0 && (h.Next.Index < held.Index || h.Next.Seq < s.nextSeq):
		return nil, false, ErrCursorAhead
	case held.needs(position{rev: h.ForgottenRev, seq: h.ForgottenSeq}):
		// The exporter checked only its own cursor, but this store may hold older keys.
		return nil, false, ErrCursorTooOld
	}
	s.partial, s.readings, s.sessions.exports = true, nil, nil
	s.epoch++
	s.compacted, s.historyLimit = max(s.compacted, h.Compacted), max(h.HistoryLimit, 1)
	s.raiseForgotten(position{rev: h.ForgottenRev, seq: h.ForgottenSeq})

	added, err := s.importRecords(chunk.records)
	if err != nil {
		return nil, false, err
	}
	s.nextSeq = max(s.nextSeq, h.Next.Seq)
	s.imported = cursor{Seq: s.nextSeq, Horizon: min(held.Horizon, h.Next.Horizon), Index: max(held.Index, h.Next.Index)}
	s.Tidy(2*added + extraTrimPerApply)
	s.arriving, s.arrived = append(s.arriving[:chunk.before.Bytes], chunk.smallState...), chunk.before.after(chunk.smallState)
	if h.Final {
		small := s.arriving
		s.arriving, s.arrived = nil, progress{}
		if err := s.importSmallState(small); err != nil {
			return nil, false, err
		}
		s.partial = false
	}
	return h.Next.encode(s.arrived), h.Final, nil
}

func openChunk(data []byte) (h chunkHeader, body []byte, err error) {
	end := len(data) - crc32.Size
	if end < 1 || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return h, nil, fmt.Errorf("%w: bad checksum", ErrCorrupt)
	}
	if data[0] < version.OldestState || data[0] > version.State {
		return h, nil, &version.FormatError{What: "the state", Found: int(data[0]), Readable: version.State}
	}
	if end < chunkHeaderBytes {
		return h, nil, fmt.Errorf("%w: short chunk", ErrCorrupt)
	}
	_, _ = binary.Decode(data, binary.LittleEndian, &h) // cannot fail: the length is checked
	body = data[chunkHeaderBytes:end]
	if h.RecordBytes > uint64(len(body)) {
		return h, nil, fmt.Errorf("%w: short chunk", ErrCorrupt)
	}
	return h, body, nil
}

type importedRecord struct {
	record
	key, value []byte
}

// Parsed is the part of an import that needs no store: a chunk, checked, decoded and hashed.
type Parsed struct {
	header     chunkHeader
	records    []importedRecord
	before     progress // of the small state
	smallState []byte   // a part of it
}

// Parse replaces p's contents, which then refer to data. Any goroutine may call it.
func (p *Parsed) Parse(data []byte) error {
	p.forget()
	h, body, err := openChunk(data)
	if err != nil {
		return err
	}
	p.header, p.smallState = h, body[h.RecordBytes:]
	if h.Format > version.OldestState && len(p.smallState) > 0 {
		n, err := binary.Decode(p.smallState, binary.LittleEndian, &p.before)
		if err != nil {
			return fmt.Errorf("%w: short chunk", ErrCorrupt)
		}
		p.smallState = p.smallState[n:]
	}
	for d := (decoder{rest: body[:h.RecordBytes]}); len(d.rest) > 0; {
		var r importedRecord
		if !r.decode(&d) || r.seq >= h.Next.Seq {
			return fmt.Errorf("%w: malformed record", ErrCorrupt)
		}
		if !r.deleted() {
			r.hash = r.hashWith(r.key, r.value)
		}
		p.records = append(p.records, r)
	}
	return nil
}

func (p *Parsed) forget() {
	clear(p.records)
	*p = Parsed{records: p.records[:0]}
}

func (s *Store) importRecords(records []importedRecord) (added int, err error) {
	var hashes [prefetchWindow]uint32
	s.batch = s.batch[:0] // the new keys
	defer func() { s.byKey.addAll(s.batch) }()
	for window := range slices.Chunk(records, prefetchWindow) {
		for i := range window {
			hashes[i] = s.prefetchBucket(window[i].key)
		}
		s.prefetchKeys(hashes[:len(window)])
		for i := range window {
			r := &window[i]
			if i+1 < len(window) {
				prefetchSlice(window[i+1].value, prefetchBodyBytes)
			}
			if r.seq < s.nextSeq {
				continue
			}
			if r.rev < s.rev {
				return added, fmt.Errorf("%w: revision %d after %d", ErrCorrupt, r.rev, s.rev)
			}
			if r.entry = s.find(r.key); r.entry == 0 {
				r.entry = s.addUnorderedEntry(r.key)
				s.batch = append(s.batch, r.entry)
			}
			s.addRecord(&r.record, r.value)
			s.rev, s.nextSeq = r.rev, r.seq+1
			added++
		}
	}
	return added, nil
}

func (r *importedRecord) decode(d *decoder) (ok bool) {
	r.record = record{
		seq: d.uint(), rev: d.int(), create: d.int(), version: d.int(),
		lease: d.int(), spent: d.int(), prevRev: d.int(),
	}
	r.key, r.value = d.blob(), d.blob()
	return !d.short && len(r.key) != 0 && max(len(r.key), len(r.value)) <= service.MaxRequestBytes &&
		(!r.deleted() || r.lease == 0)
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func appendBlob(b, blob []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(blob))), blob...)
}

// A decoder reads what appendNumbers and appendBlob wrote. Past the end it gives zeros.
type decoder struct {
	rest  []byte
	short bool
}

func (d *decoder) uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.short = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) int() int64 { return int64(d.uint()) }

// count reads the length of something whose items take at least a byte each.
func (d *decoder) count() int {
	n := d.uint()
	if n > uint64(len(d.rest)) {
		d.rest, d.short = nil, true
		return 0
	}
	return int(n)
}

func (d *decoder) blob() []byte {
	n := d.count()
	blob := d.rest[:n]
	d.rest = d.rest[n:]
	return blob
}

func (d *decoder) ownBlob() []byte { return bytes.Clone(d.blob()) }
