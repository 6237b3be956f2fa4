package wholenode

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// B2451. To everyone upstream, a relay that is cut off looks frozen.
func TestAFrozenRelaysLeasesAreSparedWhateverItSendsTo(t *testing.T) {
	for name, upstream := range map[string]func(*scene) []*machine{
		"every replica": func(s *scene) []*machine { return s.replicas },
		"another relay": func(s *scene) []*machine { return s.relays[1:] },
		"one follower": func(s *scene) []*machine {
			leader := s.leader()
			return slices.DeleteFunc(slices.Clone(s.replicas), func(m *machine) bool { return m == leader })[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playScene(t, func(*cluster) {}, func(s *scene) {
				frozen := s.relays[0]
				s.stop(frozen)
				frozen.upstream = upstream(s)
				s.start(frozen)
				s.awaitServing()
				direct, relayed := s.client(waysIn[0]), s.client(waysIn[1])
				lasts := func(id clientv3.LeaseID) bool { return must(direct.TimeToLive(s.within(callTimeout), id)).TTL >= 0 }
				grant := func() clientv3.LeaseID {
					id := must(relayed.Grant(s.within(callTimeout), 3)).ID
					must(relayed.KeepAliveOnce(s.within(callTimeout), id))
					time.Sleep(time.Second) // The next renewal is now due.
					return id
				}

				abandoned := grant()
				if time.Sleep(3300 * ms); lasts(abandoned) {
					s.t.Error("a lease was spared behind a relay that is well")
				}

				held := grant()
				defer s.network.Spoil(between(frozen, frozen.upstream...), cut(nil))()
				if time.Sleep(6 * time.Second); !lasts(held) {
					s.t.Error("the lease did not outlast a freeze of 6 s")
				}
				if time.Sleep(2500 * ms); lasts(held) {
					s.t.Error("the lease was spared for over 5 s")
				}
			})
		})
	}
}
