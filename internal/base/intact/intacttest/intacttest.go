// Package intacttest damages memory, for the tests of code that uses package intact.
package intacttest

import (
	"unsafe"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

// Notices reports whether use stops for damage.
func Notices(use func()) (noticed bool) {
	defer func() {
		cause := recover()
		if _, noticed = cause.(intact.Damage); cause != nil && !noticed {
			panic(cause)
		}
	}()
	use()
	return false
}

// BytesOf returns the memory of a value.
func BytesOf[T any](field *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(field)), unsafe.Sizeof(*field))
}

// EachFlip calls check while each bit of some memory in turn is flipped.
func EachFlip(memory []byte, check func(bit int)) {
	for bit := range 8 * len(memory) {
		memory[bit/8] ^= 1 << (bit % 8)
		check(bit)
		memory[bit/8] ^= 1 << (bit % 8)
	}
}
