package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A tick counts 9 s, a second after the grant. Each lease has a second of slack.
func TestAStallGivesBackOnlyWhatItTookAndOnlyForAsLongAgain(t *testing.T) {
	for name, each := range map[string]struct {
		cluster    uint32
		ttl        int64
		renewed    bool // as the stall ends
		lastsAfter int64
	}{
		"it ran out in the stall":      {cluster: version.Third, ttl: 2, lastsAfter: 1500},
		"it runs out soon after":       {cluster: version.Third, ttl: 12, lastsAfter: 9500},
		"it runs out long after":       {cluster: version.Third, ttl: 60, lastsAfter: 51_000},
		"it was renewed meanwhile":     {cluster: version.Third, ttl: 2, renewed: true, lastsAfter: 2500},
		"the cluster is not finalized": {cluster: version.Third - 1, ttl: 12, lastsAfter: 3000},
	} {
		t.Run(name, func(t *testing.T) {
			s, copied := newStore(t), newStore(t)
			s.riseTo(each.cluster)
			apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: 1, TTL: each.ttl})))
			elapse(s, 1000)
			if each.renewed {
				apply(s, entryOf(command(&pb.LeaseKeepAliveRequest{ID: 1})))
			}
			apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: 9000}})
			transfer(t, s, copied, nil, 0)
			ended := s.Clock()
			for s.Leases() > 0 {
				elapse(s, 100)
				elapse(copied, 100)
				if s.Hash() != copied.Hash() {
					t.Fatalf("a copy differs after %d ms", s.Clock()-ended)
				}
			}
			if lasted := s.Clock() - ended; lasted != each.lastsAfter {
				t.Errorf("it lasted %d ms more, want %d", lasted, each.lastsAfter)
			}
		})
	}
}
