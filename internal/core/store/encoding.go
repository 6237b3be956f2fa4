package store

import (
	"bytes"
	"encoding/binary"
)

// Exported records and the small state are made of varints, and of blobs that begin with their length.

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
