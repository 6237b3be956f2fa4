package watch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Every range of a few keys is watched, by a stream that holds each response for a while. All events are of one size, and
// keys are written in any order, so different responses often have the same size, and the same first and last events.
func TestRangesShareOnlyTheSameEvents(t *testing.T) {
	const keys = 6
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, 1<<30)
		size := []int{3000, 300_000}[seed%2]
		clients := map[[2]byte]*client{}
		for from := byte('a'); from < 'a'+keys; from++ {
			for to := from + 1; to <= 'a'+keys; to++ {
				c := r.client()
				c.watch(&pb.WatchCreateRequest{Key: []byte{from}, RangeEnd: []byte{to}, PrevKv: seed%4 < 2, Fragment: to%2 == 0})
				c.room = 1
				clients[[2]byte{from, to}] = c
			}
		}
		var written []byte
		for range 6 {
			var puts []*pb.PutRequest
			for _, i := range random.Perm(keys)[:4] {
				written = append(written, byte('a'+i))
				puts = append(puts, &pb.PutRequest{Key: []byte{byte('a' + i)}, Value: make([]byte, size)})
			}
			r.putAll(puts)
			r.settle()
			if random.IntN(2) == 0 {
				for _, c := range clients {
					c.resume(1)
				}
			}
		}
		for bounds, c := range clients {
			c.resume(1 << 30)
			r.settle()
			if got, want := keysOf(c.take()), between(written, bounds); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: the range %s got %s, want %s", seed, bounds, got, want)
			}
		}
	}
}

func keysOf(responses []*pb.WatchResponse) (keys []byte) {
	for _, response := range responses {
		for _, e := range response.Events {
			keys = append(keys, e.Kv.Key...)
		}
	}
	return keys
}

func between(keys []byte, bounds [2]byte) (within []byte) {
	for _, key := range keys {
		if bounds[0] <= key && key < bounds[1] {
			within = append(within, key)
		}
	}
	return within
}
