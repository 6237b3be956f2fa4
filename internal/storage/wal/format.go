package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
)

// A segment is a header followed by frames, each of which carries one payload:
// first an opening, then records. Numbers are little-endian, and sums CRC-32C.
//
//	header   magic:8 version:4 number:4 size:4 salt:8 cluster:8 member:8 sum:4
//	opening  previous:8 previousLength:8 record
//	record   flags:1 [index:8 term:8] [term:8 vote:8 commit:8] [firstIndex:8 entry...]
//	entry    term:8 type:1 length:4 data
//
// Size is what the file is known to have had durably, which no crash takes back. In format 1 it is zero.
const (
	magic = "STDYHLOG"

	headerBytes      = 48
	entryHeaderBytes = 13
	openingBytes     = frameHeaderBytes + 16 + 1 + 16 + 24
)

const (
	hasReset = 1 << iota
	hasState
	hasNoKnownLoss
	hasEntries
	hasOnlyFoundingVote
	unknownFlags = 0xff &^ (hasReset | hasState | hasNoKnownLoss | hasEntries | hasOnlyFoundingVote)
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errMalformed = errors.New("malformed")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// sealed reports whether b ends in the sum of the rest.
func sealed(b []byte) bool { return le.Uint32(b[len(b)-4:]) == checksum(b[:len(b)-4]) }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = le.AppendUint64(b, n)
	}
	return b
}

type header struct {
	number, salt uint64
	owner        Owner
	size         int64
	format       uint32 // as read
}

func (h header) encode() []byte {
	b := le.AppendUint32([]byte(magic), version.Log)
	b = le.AppendUint32(le.AppendUint32(b, uint32(h.number)), uint32(min(h.size, math.MaxUint32)))
	b = appendNumbers(b, h.salt, h.owner.ClusterID, h.owner.MemberID)
	return le.AppendUint32(b, checksum(b))
}

// decodeHeader returns errMalformed for corruption, and another error for an
// intact header of another format.
func decodeHeader(b []byte) (header, error) {
	if len(b) < headerBytes || string(b[:8]) != magic || !sealed(b[:headerBytes]) {
		return header{}, errMalformed
	}
	found := le.Uint32(b[8:])
	if found < version.OldestLog || found > version.Log {
		return header{}, &version.FormatError{What: "it", Found: int(found), Readable: version.Log}
	}
	return header{
		number: uint64(le.Uint32(b[12:])), size: int64(le.Uint32(b[16:])), format: found,
		salt: le.Uint64(b[20:]), owner: Owner{le.Uint64(b[28:]), le.Uint64(b[36:])},
	}, nil
}

// An opening lets a segment be read without those before it, and names the
// exact bytes that it continues. Whatever lies beyond them is dead for good.
type opening struct {
	previous       uint64 // 0 when the log begins here
	previousLength int64
	last           Position
	state          State
}

func appendOpening(b []byte, o opening) []byte {
	b = appendNumbers(b, o.previous, uint64(o.previousLength))
	return appendRecord(b, Record{Reset: &o.last, State: &o.state})
}

func decodeOpening(b []byte) (opening, error) {
	if len(b) != openingBytes-frameHeaderBytes {
		return opening{}, errMalformed
	}
	r, err := decodeRecord(b[16:])
	if err != nil || r.Reset == nil || r.State == nil {
		return opening{}, errMalformed
	}
	return opening{le.Uint64(b), int64(le.Uint64(b[8:])), *r.Reset, *r.State}, nil
}

func recordBytes(r Record) int64 {
	n := int64(1)
	if r.Reset != nil {
		n += 16
	}
	if r.State != nil {
		n += 24
	}
	if len(r.Entries) > 0 {
		n += 8
	}
	for _, e := range r.Entries {
		n += EntryBytes(e)
	}
	return n
}

// EntryBytes returns the space that e takes in a record.
func EntryBytes(e *raftpb.Entry) int64 { return entryHeaderBytes + int64(len(e.GetData())) }

func appendRecord(b []byte, r Record) []byte {
	return append(b, slices.Concat(new(recordEncoder).encode(r)...)...)
}

// A recordEncoder encodes a record in pieces, so that its entries' data is copied only into their frame.
type recordEncoder struct {
	numbers []byte
	parts   [][]byte
}

// encode returns pieces that last until the next call, and that share the entries' data.
func (x *recordEncoder) encode(r Record) [][]byte {
	b := append(x.numbers[:0], 0) // the flags
	if r.Reset != nil {
		b[0] |= hasReset
		b = appendNumbers(b, r.Reset.Index, r.Reset.Term)
	}
	if r.State != nil {
		b[0] |= hasState
		if r.State.NoKnownLoss {
			b[0] |= hasNoKnownLoss
		}
		if r.State.OnlyFoundingVote {
			b[0] |= hasOnlyFoundingVote
		}
		b = appendNumbers(b, r.State.Term, r.State.Vote, r.State.Commit)
	}
	if len(r.Entries) > 0 {
		b[0] |= hasEntries
		b = appendNumbers(b, r.Entries[0].GetIndex())
	}
	x.parts = append(x.parts[:0], b)
	for _, e := range r.Entries {
		start := len(b)
		b = append(le.AppendUint64(b, e.GetTerm()), byte(e.GetType()))
		b = le.AppendUint32(b, uint32(len(e.GetData())))
		x.parts = append(x.parts, b[start:], e.GetData())
	}
	x.numbers = b
	return x.parts
}

// decodeRecord returns a record whose entries point into b.
func decodeRecord(b []byte) (r Record, err error) {
	if len(b) == 0 || b[0]&unknownFlags != 0 || b[0]&hasState == 0 && b[0]&(hasNoKnownLoss|hasOnlyFoundingVote) != 0 {
		return Record{}, errMalformed
	}
	flags, b := b[0], b[1:]
	if flags&hasReset != 0 {
		if len(b) < 16 {
			return Record{}, errMalformed
		}
		r.Reset, b = &Position{le.Uint64(b), le.Uint64(b[8:])}, b[16:]
	}
	if flags&hasState != 0 {
		if len(b) < 24 {
			return Record{}, errMalformed
		}
		r.State, b = &State{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:]), flags&hasNoKnownLoss != 0, flags&hasOnlyFoundingVote != 0}, b[24:]
	}
	if flags&hasEntries != 0 && len(b) > 8 {
		r.Entries, err = decodeEntries(le.Uint64(b), b[8:])
	} else if flags&hasEntries != 0 || len(b) > 0 {
		err = errMalformed
	}
	return r, err
}

func decodeEntries(index uint64, b []byte) (entries []*raftpb.Entry, err error) {
	for ; len(b) > 0; index++ {
		if index == 0 || len(b) < entryHeaderBytes || int64(le.Uint32(b[9:])) > int64(len(b)-entryHeaderBytes) {
			return nil, errMalformed
		}
		// One allocation holds the entry and the fields it points to.
		e := &struct {
			raftpb.Entry
			index, term uint64
			kind        raftpb.EntryType
		}{index: index, term: le.Uint64(b), kind: raftpb.EntryType(b[8])}
		e.Index, e.Term, e.Type = &e.index, &e.term, &e.kind
		end := entryHeaderBytes + int(le.Uint32(b[9:]))
		if end > entryHeaderBytes {
			e.Data = b[entryHeaderBytes:end:end]
		}
		entries, b = append(entries, &e.Entry), b[end:]
	}
	return entries, nil
}
