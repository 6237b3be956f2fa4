package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// replayRandomLog applies commands that come late, twice, from the wrong user and after their
// sessions have expired, with up to a thousand outstanding. Now and then the store is replaced by its
// own export. It returns a digest of every result, and one of the state's hash after every entry.
func replayRandomLog(t *testing.T, seed uint64, rules uint32) (results, hashes uint64) {
	const door = 1
	s, spare := newStore(t), newStore(t)
	random := rand.New(rand.NewPCG(seed, 0))
	k := []byte("k")
	requests := []*api.Command{
		command(putOf(k, 1)), command(putOf(k, 4)), command(putOf(k, 9)), command(putOf(k, 30)), command(txnOf(putOf(k, 1))),
		command(&pb.PutRequest{Key: k, PrevKv: true}), command(&pb.PutRequest{Key: k, Lease: 5}),
	}
	windows := []uint64{door: 1500, 1, 3, 6, 40, 200}
	lowest := make([]uint64, len(windows))
	users := []string{"root", "other", "stranger"}
	digest := xxhash.New()
	for step := range 3000 {
		id := uint64(max(door, random.IntN(len(windows))))
		batch := &wire.Batch{Incarnation: door}
		for range random.IntN(16) {
			if random.Uint64N(2*windows[id]) == 0 {
				lowest[id] += random.Uint64N(windows[id] + 2)
			}
			request := requests[random.IntN(len(requests))]
			c := &api.Command{Op: request.Op, Body: request.Body, Session: id, LowestUnanswered: lowest[id]}
			c.Sequence = max(lowest[id], 1) - 1 + random.Uint64N(windows[id]+1)
			c.Born = s.index - min(s.index, random.Uint64N(20))
			c.Credential = api.Vouch(users[id%2])
			switch random.IntN(300) {
			case 0:
				c.Sequence = math.MaxUint64 - random.Uint64N(2)
			case 1, 2:
				c.Credential = api.Vouch(users[random.IntN(len(users))])
			}
			batch.Commands = append(batch.Commands, c)
		}
		e := &wire.Entry{Rules: rules, DivideSessions: rules > 0, Batches: []*wire.Batch{batch}}
		s.Apply(s.index+1, 1, e, func(_ *wire.Batch, _ int, r Result) { fmt.Fprintln(digest, string(r.Body), r.Err) })
		hashes = mix(hashes, s.Hash())
		switch {
		case step == 1200:
			elapse(s, 6*60*1000)
		case step == 2000:
			s.SetAuth(twoRoots())
		case step%101 == 0:
			spare.Reset()
			transfer(t, s, spare, nil, 0)
			s, spare = spare, s
		}
	}
	return digest.Sum64(), hashes
}

// The digests are those that e153f93, whose sessions had no rings, gives for the same logs.
func TestRandomLogsReplayAsTheyRan(t *testing.T) {
	then := []struct{ results, hashes uint64 }{
		{0xccf2e536d3086e1b, 0xc897a5aa8f86d953},
		{0xccf2e536d3086e1b, 0x27befa8e14233bd2},
		{0xccf2e536d3086e1b, 0x27befa8e14233bd2},
	}
	for rules := range uint32(len(then) + 1) {
		var results, hashes uint64
		for seed := range uint64(5) {
			r, h := replayRandomLog(t, seed, rules)
			results = mix(results, r)
			hashes = mix(hashes, h)
		}
		want := then[min(int(rules), len(then)-1)]
		if results != want.results {
			t.Errorf("in edition %d the results come to %#x, and came to %#x", rules, results, want.results)
		}
		if int(rules) < len(then) && hashes != want.hashes {
			t.Errorf("in edition %d the hashes come to %#x, and came to %#x", rules, hashes, want.hashes)
		}
	}
}
