// Package checksum has the check that guards frames, on the links of peers, relays and clients.
//
// TCP's own checksum is a sum of 16-bit words, so it misses two that change places, and it ends at each proxy. So may TLS.
// Frames are therefore checked on every link. See journal/bugs/b1502-damaged-frames.md.
package checksum

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync/atomic"
)

// Bytes is the length of an encoded checksum.
const Bytes = 4

// ErrDamaged means that a frame is not what was sent. Nothing of it may be used, and its connection must end.
var ErrDamaged = errors.New("a frame was damaged on the network")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	damaged    atomic.Uint64
)

// Of returns the CRC-32C of the parts, one after another.
func Of(parts ...[]byte) (sum uint32) {
	// The processor's loop cannot be interrupted, so a collection that met a long one would stop the whole process.
	const pieceBytes = 256 << 10
	for _, part := range parts {
		for ; len(part) > pieceBytes; part = part[pieceBytes:] {
			sum = crc32.Update(sum, castagnoli, part[:pieceBytes])
		}
		if len(part) > 0 { // Most frames have empty parts.
			sum = crc32.Update(sum, castagnoli, part)
		}
	}
	return sum
}

// Append appends the checksum of the parts to b. It is little-endian, as protobuf's fixed32 is.
func Append(b []byte, parts ...[]byte) []byte {
	return binary.LittleEndian.AppendUint32(b, Of(parts...))
}

// Matches reports whether encoded begins with the checksum of data.
func Matches(encoded, data []byte) bool { return binary.LittleEndian.Uint32(encoded) == Of(data) }

// NoteDamage counts one damaged frame, and returns ErrDamaged.
func NoteDamage() error {
	damaged.Add(1)
	return ErrDamaged
}

// DamagedFrames is how many this process has received, on links of all kinds.
func DamagedFrames() uint64 { return damaged.Load() }
