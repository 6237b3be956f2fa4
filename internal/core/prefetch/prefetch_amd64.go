package prefetch

import "unsafe"

// prefetchBytes asks for n bytes to be brought into the cache, and does not wait for them.
//
//go:noescape
func prefetchBytes(p unsafe.Pointer, n uintptr)
