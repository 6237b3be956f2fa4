// Package damage lists the ways in which tests spoil bytes on a link.
package damage

import (
	"bytes"
	"fmt"
	"iter"
)

// All yields a description and a spoilt copy of data, for each flipped bit, and for each exchange of two 16-bit words
// that differ. TCP's checksum misses every such exchange within a packet.
func All(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for bit := range 8 * len(data) {
			spoilt := bytes.Clone(data)
			spoilt[bit/8] ^= 1 << (bit % 8)
			if !yield(fmt.Sprintf("bit %d of byte %d", bit%8, bit/8), spoilt) {
				return
			}
		}
		for i := range len(data) {
			for j := i + 2; j+2 <= len(data); j += 2 {
				spoilt := bytes.Clone(data)
				copy(spoilt[i:], data[j:j+2])
				copy(spoilt[j:], data[i:i+2])
				if !bytes.Equal(spoilt, data) && !yield(fmt.Sprintf("the words at %d and %d", i, j), spoilt) {
					return
				}
			}
		}
	}
}
