package session

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestSessionTableKnowsItsOldest(t *testing.T) {
	table, random := newSessionTable(), rand.New(rand.NewPCG(4, 4))
	var order []uint64 // every use so far; those before first are out of date
	first, last := 0, map[uint64]int{}
	for use := range 200_000 {
		id := 1 + random.Uint64N(8*staleBatch)
		s := table.find(id)
		if _, known := last[id]; known != (s != nil) {
			t.Fatalf("session %d: found %v, want %v", id, s != nil, known)
		} else if !known {
			s = table.add(Session{id: id})
		}
		s.use, last[id], order = uint64(use), use, append(order, id)
		for table.len > []int{5 * staleBatch, 100}[use/50_000%2] {
			for last[order[first]] != first {
				first++
			}
			oldest := table.oldest()
			if oldest.id != order[first] {
				t.Fatalf("use %d: the oldest is %d, want %d", use, oldest.id, order[first])
			}
			delete(last, oldest.id)
			table.remove(oldest)
			first++
		}
	}
}

// BenchmarkSessionSweep times the search for the oldest sessions in a full table.
func BenchmarkSessionSweep(b *testing.B) {
	table := newSessionTable()
	for i, use := range rand.Perm(MaxSessions) {
		table.add(Session{id: uint64(i + 1), use: uint64(use)})
	}
	other := make([]byte, 128<<20)
	var times []time.Duration
	for b.Loop() {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		table.stale = table.stale[:0]
		start := time.Now()
		table.oldest()
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2]), "ns/op")
}
