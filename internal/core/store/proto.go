package store

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Responses are encoded by hand, with the field numbers of etcd's rpc.proto:
// its generated types would copy every value and allocate a dozen times for a transaction.

// The functions below handle field numbers under 16, whose tags take one byte.

func intSize(v int64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(v))
}

func appendInt(b []byte, field byte, v int64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, field<<3), uint64(v))
}

func boolInt(v bool) int64 {
	if v {
		return 1
	}
	return 0
}

func nestedSize(n int) int { return 1 + protowire.SizeBytes(n) }

// appendNested starts a field whose n bytes of content the caller appends.
func appendNested(b []byte, field byte, n int) []byte {
	return binary.AppendUvarint(append(b, field<<3|byte(protowire.BytesType)), uint64(n))
}

func appendBytes(b []byte, field byte, v []byte) []byte {
	return append(appendNested(b, field, len(v)), v...)
}

// A nesting collects the tags and lengths of nested fields, which are known only once their content
// has been appended. Inserting each as it becomes known would move the content once for every level.
type nesting struct {
	fields []nestedField // in the order in which they begin
	bytes  int           // of the prefixes of those that have ended
}

type nestedField struct {
	at     int // in the content
	length int // until it ends, nesting.bytes when it began
	number byte
}

// begin starts a field at the end of the content so far, and returns what end needs.
func (n *nesting) begin(content []byte, number byte) int {
	n.fields = append(n.fields, nestedField{at: len(content), length: n.bytes, number: number})
	return len(n.fields) - 1
}

func (n *nesting) end(content []byte, field int) {
	f := &n.fields[field]
	f.length = len(content) - f.at + n.bytes - f.length
	n.bytes += nestedSize(f.length) - f.length
}

// insert returns the content with a head before it and all the prefixes in place. It moves each byte once.
func (n *nesting) insert(content, head []byte) []byte {
	end, shift := len(content), len(head)+n.bytes
	b := slices.Grow(content, shift)[:end+shift]
	for _, f := range slices.Backward(n.fields) {
		copy(b[f.at+shift:], b[f.at:end])
		end = f.at
		shift -= nestedSize(f.length) - f.length
		appendNested(b[:f.at+shift], f.number, f.length)
	}
	copy(b[shift:], b[:end])
	copy(b, head)
	return b
}

func headerSize(rev int64) int { return nestedSize(intSize(rev)) }

func appendHeader(b []byte, rev int64) []byte {
	return appendInt(appendNested(b, 1, intSize(rev)), 3, rev)
}

// A detail says how much of a record goes into an mvccpb.KeyValue.
type detail uint8

const (
	whole detail = iota
	withoutValue
	withoutValueOrLease
)

func (t *table) kvSize(r *record, d detail) int {
	n := nestedSize(int(t.entry(r.Entry).Size())) + intSize(r.Create) + intSize(r.Rev) + intSize(r.Version)
	if d == whole && r.Size() > 0 {
		n += nestedSize(int(r.Size()))
	}
	if d != withoutValueOrLease {
		n += intSize(r.Lease)
	}
	return n
}

func (t *table) appendKV(b []byte, field byte, r *record, d detail) []byte {
	if d == whole {
		t.checkRecord(r)
	} else {
		t.checkWithoutValue(r)
	}
	b = appendNested(b, field, t.kvSize(r, d))
	b = appendBytes(b, 1, t.keyOf(r))
	b = appendInt(b, 2, r.Create)
	b = appendInt(b, 3, r.Rev)
	b = appendInt(b, 4, r.Version)
	if d == whole && r.Size() > 0 {
		b = appendBytes(b, 5, r.Value())
	}
	if d != withoutValueOrLease {
		b = appendInt(b, 6, r.Lease)
	}
	return b
}
