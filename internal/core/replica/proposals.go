package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// proposals holds the batches that a leader has taken, until it packs them into entries.
//
//   - Batches are logged in the order that they were taken.
//   - A batch is logged in the bytes that its frontend made, less any commands that were left out.
type proposals struct {
	batches   []wire.EncodedBatch
	bytes     int  // taken since it was last empty
	longWrite bool // is among those
	buffer    []byte
}

func (p *proposals) waiting() bool { return len(p.batches) > 0 }

func (p *proposals) hasLongWrite() bool { return p.longWrite }

func (p *proposals) takenBytes() int { return p.bytes }

func (p *proposals) push(b wire.EncodedBatch, hasLongWrite bool) {
	p.longWrite = p.longWrite || hasLongWrite
	p.batches = append(p.batches, b)
	p.bytes += len(b) + entryOverhead
}

// peek returns the oldest batches, up to the one that reaches so many bytes.
func (p *proposals) peek(bytes int) []wire.EncodedBatch {
	n := 0
	for size := 0; n < len(p.batches) && size < bytes; n++ {
		size += len(p.batches[n])
	}
	return p.batches[:n]
}

func (p *proposals) drop(n int) {
	p.batches = slices.Delete(p.batches, 0, n)
	if len(p.batches) == 0 {
		p.bytes = 0
		p.longWrite = false
	}
}

// encode returns e with the given batches, in bytes that last until the next call.
func (p *proposals) encode(e *wire.Entry, batches []wire.EncodedBatch) []byte {
	p.buffer = wire.AppendEntry(p.buffer[:0], batches, e)
	return p.buffer
}
