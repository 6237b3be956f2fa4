// Package prefetch asks for memory to be brought into the cache, and does not wait for it.
package prefetch

import "unsafe"

// Window is for how many commands or records the same load is asked at a time.
const Window = 32

// Value asks for a value.
func Value[T any](p *T) { prefetchBytes(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for up to limit bytes of b.
func Slice(b []byte, limit int) {
	if len(b) > 0 {
		prefetchBytes(unsafe.Pointer(&b[0]), uintptr(min(len(b), limit)))
	}
}
