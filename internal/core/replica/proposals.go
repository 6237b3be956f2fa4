package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// proposals holds the batches that a leader has taken, until it packs them into entries.
//
//   - Batches are logged in the order that they were taken.
//   - A batch is measured once. One that came encoded, and has not been altered, is not encoded again.
type proposals struct {
	batches []wire.SizedBatch
	bytes   int // taken since it was last empty
	buffer  []byte
}

func (p *proposals) waiting() bool { return len(p.batches) > 0 }

func (p *proposals) takenBytes() int { return p.bytes }

func (p *proposals) push(b wire.SizedBatch) {
	p.batches = append(p.batches, b)
	p.bytes += b.Size() + entryOverhead
}

// peek returns the oldest batches, up to the one that reaches so many bytes.
func (p *proposals) peek(bytes int) []wire.SizedBatch {
	n := 0
	for size := 0; n < len(p.batches) && size < bytes; n++ {
		size += p.batches[n].Size()
	}
	return p.batches[:n]
}

func (p *proposals) drop(n int) {
	p.batches = slices.Delete(p.batches, 0, n)
	if len(p.batches) == 0 {
		p.bytes = 0
	}
}

// encode returns e with the given batches, in bytes that last until the next call.
func (p *proposals) encode(e *wire.Entry, batches []wire.SizedBatch) []byte {
	p.buffer = wire.AppendEntry(p.buffer[:0], batches, e)
	return p.buffer
}

func hasLongWrite(b wire.SizedBatch) bool {
	long := func(c *api.Command) bool { return len(c.Body) >= longWriteBytes }
	return b.Size() >= longWriteBytes && slices.ContainsFunc(b.Batch().Commands, long)
}
