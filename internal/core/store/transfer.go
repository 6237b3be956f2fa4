package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
)

// This file has what the two ends of a transfer of state share: cursors, and the form of a chunk.

// Errors from Export and Import. Test for them with errors.Is.
var (
	// ErrNotEmpty means that an export from the empty cursor went to a store that held keys, and
	// does not say which of those have been deleted. It should have started from Rewind.
	ErrNotEmpty = errors.New("store: the export was meant for an empty store")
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
	_, detail, _ := decodeCursor(c)
	return detail.small.Bytes > 0
}

// WithLists returns a cursor for the same place, from which an export lists the records that are still needed: see sweep.go.
// Without that, an importer keeps an old value until its key's newest arrives, though a version between them freed it long before.
// It reports whether that is another cursor. Within the small state it is too late.
func WithLists(c Cursor) (_ Cursor, changed bool) {
	at, _, ok := decodeCursor(c)
	if !ok || at.Horizon == overtaken || Tied(c) {
		return c, false
	}
	at.Horizon = overtaken
	return at.encode(cursorDetail{}), true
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
	// OmittedUntil is the last revision that replaced a version which ExportLean has omitted from this chunk, or zero.
	OmittedUntil int64
	// Progress is for the caller to fill in, from ExportProgress.
	Progress Progress
}

type cursor struct {
	Seq uint64 // the first record not yet sent
	// The importer holds no key that was deleted before this revision, so it can do without
	// older markers. It is overtaken if the importer may hold any deleted key.
	Horizon int64
	Index   uint64 // applied by the exporter
}

// overtaken is the Horizon of a cursor that may have missed a deletion, as sweep.go explains.
// It is below every revision, and stays until the transfer ends.
const overtaken = math.MinInt64

// needs reports whether the importer may lack a deletion at or before a position.
func (c cursor) needs(p position) bool {
	return c.Horizon == overtaken || p.seq >= c.Seq && p.rev >= c.Horizon
}

// A cursorDetail is the rest of a Cursor. At most one of its fields is set.
type cursorDetail struct {
	small  progress // how much of the small state the importer holds
	listed uint64   // the record after which the next short list starts
}

func (c cursor) encode(detail cursorDetail) Cursor {
	b, _ := binary.Append(nil, binary.LittleEndian, c) // cannot fail: the sizes are fixed
	switch {
	case detail.small.Bytes > 0:
		b, _ = binary.Append(b, binary.LittleEndian, detail.small)
	case detail.listed > 0:
		b = binary.LittleEndian.AppendUint64(b, detail.listed)
	}
	return b
}

func decodeCursor(b Cursor) (c cursor, detail cursorDetail, ok bool) {
	n, err := binary.Decode(b, binary.LittleEndian, &c)
	switch {
	case err != nil || len(b) == n:
	case len(b) == n+progressBytes:
		_, err = binary.Decode(b[n:], binary.LittleEndian, &detail.small)
	case len(b) == n+binary.Size(detail.listed):
		detail.listed = binary.LittleEndian.Uint64(b[n:])
	default:
		return c, detail, false
	}
	return c, detail, err == nil
}

// A chunk is a chunkHeader, records, perhaps a part of the small state, and a CRC-32C. A part
// begins with the progress before it. In version.OldestState there is none, and only one part.
// If Next is overtaken, the records are followed by where the next short list starts, and by this
// chunk's own as a blob, which may be empty. For what a final chunk has before its checksum, see endsWithSecret.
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

// cursorAfter is where to go on from once the chunk has been imported.
func (h *chunkHeader) cursorAfter(detail cursorDetail) Cursor {
	next := h.Next
	if h.Final && next.Horizon == overtaken {
		next.Horizon = 0 // the importer has swept
	}
	return next.encode(detail)
}

const (
	// DefaultChunkBytes is the size of an exported chunk, unless the caller brings a buffer.
	DefaultChunkBytes = 1 << 20
	usualRecordPrefix = 24
	maxRecordPrefix   = 9 * binary.MaxVarintLen64
)

var (
	chunkHeaderBytes = binary.Size(chunkHeader{})
	progressBytes    = binary.Size(progress{})
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
)

// Written grows with each write by about what it adds to an export. That can be far more than the
// command's own size, as for a put that keeps its value or the deletion of a range.
func (s *Store) Written() int64 { return s.written }

// Whole is false from an Import that is not final until one that is. Meanwhile the store can
// only be imported into, tidied or reset.
func (s *Store) Whole() bool { return !s.importer.partial && s.Outdated() == nil }

// Cursor returns the cursor from which another store's export brings this one up to date.
// It is empty if the store is not Whole.
func (s *Store) Cursor() Cursor {
	if !s.Whole() {
		return nil
	}
	return cursor{Seq: s.nextSeq, Index: s.index}.encode(cursorDetail{})
}

// Rewind returns the cursor from which another store's export holds the whole state, as a base
// checkpoint must, and also brings this store up to date in place, whether it is Whole or not.
func (s *Store) Rewind() Cursor {
	if s.nextSeq == 1 && s.Whole() {
		return nil
	}
	return cursor{Seq: 1, Horizon: overtaken, Index: max(s.index, s.importer.held.Index)}.encode(cursorDetail{})
}
