// Package codec writes and reads what exported records and the small state are made of: varints,
// and blobs that begin with their length.
package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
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

	later      [][]byte // the pieces after rest
	laterBytes int
}

// NewDecoder reads data, and does not copy it.
func NewDecoder(data []byte) Decoder { return Decoder{rest: data} }

// Add lengthens the data by a copy of piece. Each piece is let go once it has been read, so
// that long data and all that is built from it are never in memory together.
func (d *Decoder) Add(piece []byte) {
	d.later = append(d.later, bytes.Clone(piece))
	d.laterBytes += len(piece)
}

// Len is how much has not been read.
func (d *Decoder) Len() int { return len(d.rest) + d.laterBytes }

// takePiece is for an item that does not end within rest.
func (d *Decoder) takePiece() {
	piece := d.later[0]
	d.later[0], d.later = nil, d.later[1:]
	d.laterBytes -= len(piece)
	if len(d.rest) > 0 {
		piece = slices.Concat(d.rest, piece)
	}
	d.rest = piece
}

// Rest is what has not been read, of the data that NewDecoder was given.
func (d *Decoder) Rest() []byte { return d.rest }

// Short reports whether a read has gone past the end.
func (d *Decoder) Short() bool { return d.short }

// Uint reads a number.
func (d *Decoder) Uint() uint64 {
	v, n := binary.Uvarint(d.rest)
	for n == 0 && len(d.later) > 0 {
		d.takePiece()
		v, n = binary.Uvarint(d.rest)
	}
	if n <= 0 {
		*d = Decoder{short: true}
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
	if n > uint64(d.Len()) {
		*d = Decoder{short: true}
		return 0
	}
	return int(n)
}

// Blob reads a blob, which shares the data's bytes.
func (d *Decoder) Blob() []byte {
	n := d.Count()
	for len(d.rest) < n {
		d.takePiece()
	}
	blob := d.rest[:n]
	d.rest = d.rest[n:]
	return blob
}

// OwnBlob reads a copy of a blob.
func (d *Decoder) OwnBlob() []byte { return bytes.Clone(d.Blob()) }
