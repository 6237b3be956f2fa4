package wholenode

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// B2540. The worker's connections bring events but deliver nothing, so its renewal takes the bypass. The first copies
// arrive shortly before the lease is due to end.
func TestARenewalThatTookTheBypassCountsOnce(t *testing.T) {
	t.Parallel()
	oneReplica := func(c *cluster) []*machine { return c.replicas[:1] } // so that no hedge finds a new connection
	for _, kind := range []clientKind{{"native", true, oneReplica}, waysIn[2]} {
		playScene(t, func(c *cluster) { c.sidecars[0].upstream = oneReplica(c) }, func(s *scene) {
			operator, worker := s.client(waysIn[0]), s.client(kind)
			ctx, stop := context.WithCancel(context.Background())
			defer stop()
			worker.Watch(ctx, "news")
			go func() {
				for sleep(ctx, 10*ms) {
					_, _ = operator.Put(ctx, "news", "")
				}
			}()
			lease := must(worker.Grant(s.within(callTimeout), 2)).ID
			must(worker.Put(s.within(callTimeout), "lock", "", clientv3.WithLease(lease)))
			time.Sleep(100 * ms)

			host := s.hostOf(kind)
			endStall := s.network.Stall(func(from, to string) bool { return from == host && to != clientHost(1) }, 1)
			must(worker.KeepAliveOnce(s.within(callTimeout), lease))
			time.Sleep(1500 * ms)
			endStall(true)
			if time.Sleep(400 * ms); must(operator.Get(s.within(callTimeout), "lock")).Count == 0 {
				s.t.Errorf("%s: the lease ended within its TTL of the renewal", kind.name)
			}
			if time.Sleep(1400 * ms); must(operator.Get(s.within(callTimeout), "lock")).Count != 0 {
				s.t.Errorf("%s: a lease of 2 s is still there 3.3 s after its last renewal", kind.name)
			}
		})
	}
}
