package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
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
			s = table.add(session{id: id})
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

// Results are small, large and errors, and arrive out of order, so they go both inline and
// into the tree. The store is replaced by its own export now and then.
func TestCopiesGetTheFirstResult(t *testing.T) {
	s, twin, random := newStore(t), newStore(t), rand.New(rand.NewPCG(5, 5))
	k := []byte("k")
	commands := []*api.Command{
		command(putOf(k, 30)), command(putOf(k, 30)), command(putOf(k, 30)),
		command(&pb.PutRequest{Key: k, PrevKv: true}), command(&pb.PutRequest{Key: k, Lease: 5}),
	}
	var lowest [4]uint64
	first := map[[2]uint64]Result{}
	for step := range 20_000 {
		id, c := 1+random.Uint64N(3), commands[random.IntN(len(commands))]
		if random.IntN(4) == 0 {
			lowest[id] += random.Uint64N(5)
		}
		sequence := max(lowest[id], 2) - 2 + random.Uint64N(4*id)
		got, ran := send(s, c, id, sequence, lowest[id], 0)
		apply(twin, entryOf(c))
		want, known := first[[2]uint64{id, sequence}]
		if sequence < lowest[id] {
			want, known = Result{Err: api.ErrForgotten}, true
		}
		switch {
		case s.Hash() != twin.Hash():
			t.Fatalf("step %d: an importer diverged", step)
		case known && (ran || got.Err != want.Err || !bytes.Equal(got.Body, want.Body)):
			t.Fatalf("step %d: a copy gave %v, ran %v; want %v", step, got, ran, want)
		case !known && ran != (c != commands[4]):
			t.Fatalf("step %d: a new command gave %v, ran %v", step, got, ran)
		case !known:
			first[[2]uint64{id, sequence}] = got
		}
		if step%100 == 0 {
			transfer(t, twin, s, s.Cursor(), 0)
		}
	}
}

// BenchmarkSessionSweep times the search for the oldest sessions in a full table.
func BenchmarkSessionSweep(b *testing.B) {
	table := newSessionTable()
	for i, use := range rand.Perm(maxSessions) {
		table.add(session{id: uint64(i + 1), use: uint64(use)})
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
