package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// This file checks and decodes a chunk, which needs no store.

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
	if h.endsWithSecret() {
		end -= len(auth.Secret{})
	}
	if end < chunkHeaderBytes || h.RecordBytes > uint64(end-chunkHeaderBytes) {
		return h, nil, fmt.Errorf("%w: short chunk", ErrCorrupt)
	}
	return h, data[chunkHeaderBytes:end], nil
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
	secret     auth.Secret
}

// Parse replaces p's contents, which then refer to data. Any goroutine may call it.
func (p *Parsed) Parse(data []byte) error {
	p.forget()
	h, body, err := openChunk(data)
	if err != nil {
		return err
	}
	p.header, p.smallState, p.secret = h, body[h.RecordBytes:], secretOf(&h, data)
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
