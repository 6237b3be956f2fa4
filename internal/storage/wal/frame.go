package wal

import (
	"io"
	"math/bits"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A frame is a header and a body. Numbers are little-endian, and sums CRC-32C.
//
//	header  salt:8 synced:8 payloadLength:8 bodySum:4 sum:4
//	body    the payload, with a stamp (the salt, inverted) at the start of each
//	        sector; then zeros if the next header would straddle two sectors
//
// The salt is new each time a file is used, so what a recycled file held before
// is not a frame, and a client cannot hide one in a value.
//
// Two things tell a corrupt frame from a torn one. Synced is how much of the
// segment was durable when a frame was written, so later frames vouch for earlier
// ones; a frame with no payload, a mark, does only that, and the next frame
// overwrites it. And a crash loses whole sectors, so a bad frame that has its
// salt or stamp in every sector was not torn.
const (
	frameHeaderBytes = 32
	stampBytes       = 8
	// stampSlackBits may differ in a stamp that still counts as present. Stale
	// bytes come that close about once in 10^13 sectors.
	stampSlackBits = 4
)

type frameHeader struct {
	salt           uint64
	synced, length int64
	bodySum        uint32
}

// A layout says how a payload is spread over a frame's body.
type layout struct {
	first  int64 // payload bytes before the first stamp
	stamps int64
	bytes  int64 // in the body
}

// layoutOf returns the layout of a frame that starts at offset at.
func layoutOf(at, payloadBytes int64) layout {
	const perSector = vfs.SectorBytes - stampBytes
	at += frameHeaderBytes
	toBoundary := func(offset int64) int64 { return -offset & (vfs.SectorBytes - 1) }
	l := layout{first: min(toBoundary(at), payloadBytes)}
	l.stamps = (payloadBytes - l.first + perSector - 1) / perSector
	l.bytes = payloadBytes + l.stamps*stampBytes
	if gap := toBoundary(at + l.bytes); gap < frameHeaderBytes && payloadBytes > 0 {
		l.bytes += gap
	}
	return l
}

// stamp returns the offset in the body of the ith stamp.
func (l layout) stamp(i int64) int64 { return l.first + i*vfs.SectorBytes }

// maxFrameBytes returns the most space that a payload can take, wherever it lies.
func maxFrameBytes(payloadBytes int64) int64 {
	return 2*frameHeaderBytes + payloadBytes + (payloadBytes/(vfs.SectorBytes-stampBytes)+1)*stampBytes
}

// appendFrame appends to b the frame for offset at, whose payload is the parts one after another.
func appendFrame(b []byte, salt uint64, synced, at int64, parts ...[]byte) []byte {
	var payloadBytes int64
	for _, part := range parts {
		payloadBytes += int64(len(part))
	}
	start, l := len(b), layoutOf(at, payloadBytes)
	b = appendNumbers(b, salt, uint64(synced), uint64(payloadBytes), 0)
	body := len(b)
	room := int(l.first) // before the next stamp
	for _, rest := range parts {
		for len(rest) > room {
			b = le.AppendUint64(append(b, rest[:room]...), ^salt)
			rest, room = rest[room:], vfs.SectorBytes-stampBytes
		}
		b = append(b, rest...)
		room -= len(rest)
	}
	for int64(len(b)-body) < l.bytes {
		b = append(b, 0)
	}
	le.PutUint32(b[body-8:], checksum(b[body:]))
	le.PutUint32(b[body-4:], checksum(b[start:body-4]))
	return b
}

func decodeFrameHeader(b []byte) (frameHeader, bool) {
	if len(b) < frameHeaderBytes || !sealed(b[:frameHeaderBytes]) {
		return frameHeader{}, false
	}
	h := frameHeader{le.Uint64(b), int64(le.Uint64(b[8:])), int64(le.Uint64(b[16:])), le.Uint32(b[24:])}
	return h, h.length >= 0
}

// A frame is what readFrame found at an offset.
type frame struct {
	synced  int64  // 0 unless the header is intact
	payload []byte // nil unless all is intact, and for a mark
	bytes   int64
	corrupt bool // it is bad, and lost sectors cannot be the reason
}

// readFrame reads from in, which is at offset at, a frame that ends by offset
// limit. The payload is newly allocated.
func readFrame(in io.Reader, salt uint64, at, limit int64) (frame, error) {
	room := limit - at - frameHeaderBytes
	if room < 0 {
		return frame{}, nil
	}
	var b [frameHeaderBytes]byte
	if _, err := io.ReadFull(in, b[:]); err != nil {
		return frame{}, err
	}
	h, ok := decodeFrameHeader(b[:])
	if !ok || h.salt != salt {
		return frame{corrupt: resembles(b[:], salt)}, nil
	}
	f, l := frame{synced: h.synced}, layoutOf(at, h.length)
	if h.length == 0 || h.length > room || l.bytes > room {
		return f, nil
	}
	body := make([]byte, l.bytes)
	if _, err := io.ReadFull(in, body); err != nil {
		return frame{}, err
	}
	if checksum(body) != h.bodySum {
		f.corrupt = true
		for i := range l.stamps {
			f.corrupt = f.corrupt && resembles(body[l.stamp(i):], ^salt)
		}
		return f, nil
	}
	f.payload, f.bytes = body[:l.first], frameHeaderBytes+l.bytes
	for i := range l.stamps {
		f.payload = append(f.payload, body[l.stamp(i)+stampBytes:min(l.stamp(i+1), l.bytes)]...)
	}
	f.payload = f.payload[:h.length]
	return f, nil
}

func resembles(b []byte, stamp uint64) bool {
	return bits.OnesCount64(le.Uint64(b)^stamp) <= stampSlackBits
}
