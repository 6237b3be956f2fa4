// Package codec writes and reads what exported records and the small state are made of: varints,
// and blobs that begin with their length.
package codec

import (
	"bytes"
	"encoding/binary"
)

// AppendNumbers appends each number as a varint.
func AppendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// AppendBlob appends a blob after its length.
func AppendBlob(b, blob []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(blob))), blob...)
}

// A Decoder reads what AppendNumbers and AppendBlob wrote. Past the end it gives zeros.
type Decoder struct {
	rest  []byte
	short bool
}

// NewDecoder reads data, and does not copy it.
func NewDecoder(data []byte) Decoder { return Decoder{rest: data} }

// Rest is what has not been read.
func (d *Decoder) Rest() []byte { return d.rest }

// Short reports whether a read has gone past the end.
func (d *Decoder) Short() bool { return d.short }

// Uint reads a number.
func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.short = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// Int reads a signed number.
func (d *Decoder) Int() int64 { return int64(d.Uint()) }

// Count reads the length of something whose items take at least a byte each.
func (d *Decoder) Count() int {
	n := d.Uint()
	if n > uint64(len(d.rest)) {
		d.rest, d.short = nil, true
		return 0
	}
	return int(n)
}

// Blob reads a blob, which shares the data's bytes.
func (d *Decoder) Blob() []byte {
	n := d.Count()
	blob := d.rest[:n]
	d.rest = d.rest[n:]
	return blob
}

// OwnBlob reads a copy of a blob.
func (d *Decoder) OwnBlob() []byte { return bytes.Clone(d.Blob()) }
