package store

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The hashes are from the program that kept every lease in trees. They cover the order in which crowds expire.
func TestLeasesOfOlderEditionsReplayAsTheyRan(t *testing.T) {
	for rules, hashThen := range []uint64{0x2cae23be90559cfe, 0xd970c689c4295af6, 0x8cc00a9d692d4f01} {
		s, rng := newStore(t), rand.New(rand.NewPCG(1, 2))
		s.SetAuth(twoRoots())
		var hash uint64
		replay := func(e *wire.Entry) {
			e.Rules = uint32(rules)
			s.Apply(s.index+1, 1, e, nil)
			hash = mix(hash, s.Hash())
		}
		for step := range 60_000 {
			id := 1 + rng.Int64N(6000)
			c := command([]proto.Message{
				&pb.LeaseGrantRequest{ID: id, TTL: 2 + id%2}, &pb.LeaseGrantRequest{TTL: 2}, &pb.LeaseKeepAliveRequest{ID: id},
				&pb.PutRequest{Key: keyName(rng.IntN(3000)), Lease: id}, &pb.LeaseRevokeRequest{ID: id * 3},
			}[rng.IntN(5)])
			c.Credential = api.Vouch([]string{"root", "other"}[rng.IntN(2)])
			replay(entryOf(c))
			if step%1000 == 0 || step%10_000 < 20 {
				replay(&wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: rng.Int64N(900), RenewalWaitMs: rng.Int64N(2000)}})
			}
		}
		if hash != hashThen {
			t.Errorf("in edition %d the hashes come to %#x, and came to %#x", rules, hash, hashThen)
		}
	}
}
