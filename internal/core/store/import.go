package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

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
	next, final, err = s.receive(chunk)
	for done := !final; !done && err == nil; {
		done, err = s.FinishImport(maxListedAtOnce)
	}
	if err != nil {
		return nil, false, err
	}
	return next, final, nil
}

// Receive is Import for a caller that must not be kept long. The final chunk can leave millions of
// deleted keys to be removed, so after it the store is not Whole until FinishImport is done.
func (s *Store) Receive(data []byte) (next Cursor, final bool, err error) {
	defer s.parsed.forget()
	if err := s.parsed.Parse(data); err != nil {
		return nil, false, err
	}
	return s.receive(&s.parsed)
}

func (s *Store) receive(chunk *Parsed) (next Cursor, final bool, err error) {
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
	case chunk.before.Bytes > 0 && (chunk.before != s.arrived || h.Next.Index != s.imported.Index):
		return nil, false, fmt.Errorf("%w: a part of the small state is out of order", ErrCorrupt)
	case len(chunk.smallState) > 0 && (h.Next.Index < held.Index || h.Next.Seq < s.nextSeq):
		return nil, false, ErrCursorAhead
	case h.Next.Horizon != overtaken && held.needs(position{rev: h.ForgottenRev, seq: h.ForgottenSeq}):
		// The exporter checked only its own cursor, but this store may hold older keys.
		return nil, false, ErrNotEmpty
	}
	s.dropDeletions()
	s.endSmallExports(func(*smallExport) bool { return true })
	s.partial, s.readings, s.ending = true, nil, nil
	s.Release() // A sweep passes over what Tidy has not reached, so nothing may hold Tidy back.
	s.epoch++
	s.retention.Forget()
	s.turnover = mvcc.NewTurnover(&s.arena, &s.bySeq)
	s.compacted, s.historyLimit = max(s.compacted, h.Compacted), max(h.HistoryLimit, 1)
	s.raiseForgotten(position{rev: h.ForgottenRev, seq: h.ForgottenSeq})

	added, err := s.importRecords(chunk.records)
	if err != nil {
		return nil, false, err
	}
	s.nextSeq = max(s.nextSeq, h.Next.Seq)
	s.imported = cursor{Seq: s.nextSeq, Horizon: min(held.Horizon, h.Next.Horizon), Index: max(held.Index, h.Next.Index)}
	// A chunk of large values must free as much as it brought, though small records be first in line.
	s.Tidy(2*added + int(int64(h.RecordBytes)/index.RecordBytes) + extraTrimPerApply)
	// A list that comes while another is being worked on can be dropped, since the lists go round.
	if s.sweeping == nil && len(chunk.list) > 0 {
		s.sweeping = newSweep(slices.Clone(chunk.list))
	}
	if s.sweeping != nil && s.sweepSome(s.sweeping, 4*len(chunk.list)+extraTrimPerApply) {
		s.sweeping = nil
	}
	s.arriving, s.arrived = append(s.arriving[:chunk.before.Bytes], chunk.smallState...), chunk.before.after(chunk.smallState)
	if h.Final {
		s.ending = &ending{smallState: s.arriving, format: h.Format}
		if h.Next.Horizon == overtaken {
			s.ending.sweep = newSweep(s.arriving)
		}
		s.arriving, s.arrived, s.sweeping = nil, progress{}, nil
	}
	return h.cursorAfter(cursorDetail{small: s.arrived, listed: chunk.listed}), h.Final, nil
}

// Imported is the entry that the chunks so far are as of. The whole state will be as of no earlier one.
func (s *Store) Imported() uint64 {
	if s.partial {
		return s.imported.Index
	}
	return s.index
}

// An ending is what remains of an import once every chunk has come.
type ending struct {
	smallState []byte
	format     uint8
	sweep      *sweep // of the list that it begins with, if any
}

// FinishImport does about budget records' worth of the work that Receive left after a final
// chunk. It reports whether that is done, and the store Whole.
func (s *Store) FinishImport(budget int) (done bool, err error) {
	e := s.ending
	if e == nil {
		return false, fmt.Errorf("%w: the final chunk has not come", ErrCorrupt)
	}
	if e.sweep != nil {
		// Tidy goes first, so that every dead key is down to one record.
		if s.Tidy(budget) {
			return false, nil
		}
		if !s.sweepSome(e.sweep, max(budget, 1)) {
			return false, nil
		}
		e.smallState = e.sweep.list.Rest()
	}
	s.ending = nil
	if err := s.importSmallState(e.smallState, e.format); err != nil {
		return false, err
	}
	s.partial = false
	return true, nil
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
	key, value  []byte
	hollowUntil int64 // the revision that replaced it, if it is hollow
}

// Parsed is the part of an import that needs no store: a chunk, checked, decoded and hashed.
type Parsed struct {
	header     chunkHeader
	records    []importedRecord
	list       []byte   // a short one, which may be empty
	listed     uint64   // where the next starts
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
	if h.Next.Horizon == overtaken {
		d := codec.NewDecoder(p.smallState)
		p.listed, p.list = d.Uint(), d.Blob()
		if d.Short() {
			return fmt.Errorf("%w: short chunk", ErrCorrupt)
		}
		p.smallState = d.Rest()
	}
	if h.Format > version.OldestState && len(p.smallState) > 0 {
		n, err := binary.Decode(p.smallState, binary.LittleEndian, &p.before)
		if err != nil {
			return fmt.Errorf("%w: short chunk", ErrCorrupt)
		}
		p.smallState = p.smallState[n:]
	}
	for d := codec.NewDecoder(body[:h.RecordBytes]); len(d.Rest()) > 0; {
		var r importedRecord
		if !r.decode(&d) || r.Seq >= h.Next.Seq {
			return fmt.Errorf("%w: malformed record", ErrCorrupt)
		}
		if !r.Deleted() {
			r.Hash = r.HashWith(r.key, r.value)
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
	var hashes [prefetch.Window]uint32
	s.batch = s.batch[:0] // the new keys
	defer func() { s.byKey.AddAll(s.batch) }()
	for window := range slices.Chunk(records, prefetch.Window) {
		for i := range window {
			hashes[i] = s.byHash.PrefetchBucket(window[i].key)
		}
		s.byHash.PrefetchKeys(hashes[:len(window)])
		for i := range window {
			r := &window[i]
			if i+1 < len(window) {
				prefetch.Slice(window[i+1].value, prefetchBodyBytes)
			}
			if r.Seq < s.nextSeq {
				continue
			}
			if r.Rev < s.rev {
				return added, fmt.Errorf("%w: revision %d after %d", ErrCorrupt, r.Rev, s.rev)
			}
			if r.Entry = s.find(r.key); r.Entry == 0 {
				r.Entry = s.addUnorderedEntry(r.key)
				s.batch = append(s.batch, r.Entry)
			}
			s.addRecord(&r.record, r.value)
			s.rev, s.nextSeq = r.Rev, r.Seq+1
			s.hollowUntil = max(s.hollowUntil, r.hollowUntil)
			added++
		}
	}
	return added, nil
}

func (r *importedRecord) decode(d *codec.Decoder) (ok bool) {
	seq := d.Uint()
	if seq == hollowMark {
		r.hollowUntil = d.Int()
		seq = d.Uint()
	}
	r.record = record{
		Seq: seq, Rev: d.Int(), Create: d.Int(), Version: d.Int(),
		Lease: d.Int(), Spent: d.Int(), PrevRev: d.Int(),
	}
	r.key, r.value = d.Blob(), d.Blob()
	return !d.Short() && len(r.key) != 0 && max(len(r.key), len(r.value)) <= service.MaxRequestBytes &&
		(!r.Deleted() || r.Lease == 0)
}
