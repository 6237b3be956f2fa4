package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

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
