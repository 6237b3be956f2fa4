package idmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestItAgreesWithGosMapAsItGrowsAndShrinks(t *testing.T) {
	rng, m, model := rand.New(rand.NewPCG(1, 2)), New[int](), map[int64]int{}
	for _, setsInTen := range []int{9, 5, 1, 8, 0} {
		for step := range 300_000 {
			id := rng.Int64N(30_000) - 100
			m.Prefetch(id)
			if got, found := m.Lookup(id); got != model[id] || found != (got != 0) {
				t.Fatalf("ID %d has %d, %v; want %d", id, got, found, model[id])
			}
			if id != 0 && rng.IntN(10) < setsInTen {
				m.Set(id, step+1)
				model[id] = step + 1
			} else {
				m.Delete(id)
				delete(model, id)
			}
		}
		if !maps.Equal(maps.Collect(m.All()), model) {
			t.Fatal("the contents differ")
		}
	}
	for _, s := range m.shards {
		if len(s.cells) > 3*cellsFor(s.used) {
			t.Fatalf("a shard keeps %d cells for %d IDs", len(s.cells), s.used)
		}
	}
}
