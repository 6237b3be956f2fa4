//go:build !amd64

package prefetch

import (
	"runtime"
	"unsafe"
)

// prefetchBytes loads the ends of n bytes. Loads overlap less than a prefetch instruction does.
func prefetchBytes(p unsafe.Pointer, n uintptr) {
	runtime.KeepAlive(*(*byte)(p) + *(*byte)(unsafe.Add(p, n-1)))
}
