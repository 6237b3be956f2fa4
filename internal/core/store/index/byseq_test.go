package index

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// BenchmarkReplaceOldest writes keys again in the order in which they were written, so that blocks empty at the front.
func BenchmarkReplaceOldest(b *testing.B) {
	for _, records := range []uint64{1_200_000, 12_000_000} {
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			var a arena.Arena
			defer a.Close()
			x, refs := NewBySeq(&a), make([]arena.Ref, records)
			for seq := range records {
				refs[seq] = NewRecord(&a, &Record{Seq: seq}, nil)
				x.Add(refs[seq])
			}
			for seq := records; b.Loop(); seq++ {
				r := arena.View[Record](&a, refs[seq%records])
				x.Remove(r)
				r.Seq = seq
				x.Add(refs[seq%records])
			}
		})
	}
}
