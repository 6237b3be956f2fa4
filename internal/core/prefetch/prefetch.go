// Package prefetch asks for memory to be brought into the cache, and does not wait for it.
package prefetch

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Window is for how many commands or records the same load is asked at a time.
	Window = 32
	// BodyBytes is as much of a request or a value as is asked for. The processor notices a longer copy by itself.
	BodyBytes = 1280
	// BodiesAhead is how early one is asked for. A whole window's are more than the processor can wait for at once.
	BodiesAhead = 2
)

// Value asks for a value.
func Value[T any](p *T) { prefetchBytes(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Each asks for several values.
func Each[T any](values []*T) {
	for _, p := range values {
		Value(p)
	}
}

// Slice asks for up to limit bytes of b.
func Slice(b []byte, limit int) {
	if len(b) > 0 {
		prefetchBytes(unsafe.Pointer(&b[0]), uintptr(min(len(b), limit)))
	}
}

// Bodies must be called for each item in turn. It asks for the body of one that comes soon after the ith, and at the start for those before that.
func Bodies[T any](items []T, i int, body func(*T) []byte) {
	from := i + BodiesAhead
	if i == 0 {
		from = 0
	}
	for j := from; j <= i+BodiesAhead && j < len(items); j++ {
		Slice(body(&items[j]), BodyBytes)
	}
}

// LaterField is given one of a repeated field's encoded messages, which lies within the whole. It asks for the place where a later one will
// end and the next begin, if they are as long. Each one's length lies beyond the last one's body, so a decoder would wait for each in turn.
func LaterField(field []byte) {
	const fieldsAhead, cacheLine = 8, 64
	framed := 1 + protowire.SizeBytes(len(field))
	if at := fieldsAhead*framed - cacheLine; framed > cacheLine && at < cap(field) {
		Slice(field[at:cap(field)], 2*cacheLine)
	}
}
