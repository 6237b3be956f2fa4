package wire

import (
	"strings"
	"unsafe"
)

// Uncleared returns a buffer that may hold anything, for a caller that fills it before any use. Clearing would be one more
// pass over every replicated byte, and would occupy a processor for tens of milliseconds for a large response.
// It uses a Builder, since nothing else allocates without clearing.
func Uncleared(bytes int) []byte {
	var b strings.Builder
	b.Grow(bytes)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), bytes)
}
