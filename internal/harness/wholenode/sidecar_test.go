package wholenode

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/wholenode/memnet"
)

// These scenes hold a sidecar to what Steadyhand's client does, by playing each for both.
var clientAndSidecar = []clientKind{waysIn[0], waysIn[2]}

// hostOf returns the host from which the latest client's calls reach the replicas.
func (s *scene) hostOf(kind clientKind) string {
	if kind.native {
		return clientHost(len(s.clients) - 1)
	}
	return s.sidecars[0].host
}

func (s *scene) narrowTo(host string, bytesASecond int) (mend func()) {
	return s.network.Spoil(func(from, to string) bool { return to == host && strings.HasPrefix(from, "10.0.0.") },
		memnet.Trouble{BytesASecond: bytesASecond})
}

// B2305. The result is too large for the cluster to keep, and the connection that brings it loses every race meanwhile.
func TestAConnectionThatHasAWritesOnlyResultIsKept(t *testing.T) {
	t.Parallel()
	for _, kind := range clientAndSidecar {
		playScene(t, func(*cluster) {}, func(s *scene) {
			producer, worker := s.client(waysIn[0]), s.client(kind)
			s.narrowTo(s.hostOf(kind), 1e6)
			ctx, stop := context.WithCancel(context.Background())
			defer stop()
			go func() {
				for sleep(ctx, 10*ms) {
					_, _ = worker.Get(ctx, "config")
				}
			}()
			for range 3 {
				for i := range 5 {
					must(producer.Put(s.within(callTimeout), fmt.Sprint("jobs/", i), strings.Repeat("x", 1e6)))
				}
				taken, err := worker.Delete(s.within(time.Minute), "jobs/", clientv3.WithPrefix(), clientv3.WithPrevKV())
				if err != nil || len(taken.PrevKvs) != 5 {
					s.t.Errorf("%s: the delete ended with %v", kind.name, err)
				}
			}
		})
	}
}

// B2361. The reads need several times the lease's TTL on each connection.
func TestAWorkersOwnReadsDoNotCostItItsLease(t *testing.T) {
	t.Parallel()
	for _, kind := range clientAndSidecar {
		playScene(t, func(*cluster) {}, func(s *scene) {
			operator, worker := s.client(waysIn[0]), s.client(kind)
			must(operator.Put(s.within(callTimeout), "input", strings.Repeat("x", 50_000)))
			lease := must(worker.Grant(s.within(callTimeout), 5)).ID
			must(worker.Put(s.within(callTimeout), "lock", "", clientv3.WithLease(lease)))
			must(worker.KeepAlive(s.within(time.Hour), lease))
			s.narrowTo(s.hostOf(kind), 100_000)
			var reads sync.WaitGroup
			for range 150 {
				reads.Go(func() {
					if _, err := worker.Get(s.within(5*time.Minute), "input"); err != nil {
						s.t.Errorf("%s: a read ended with %v", kind.name, err)
					}
				})
			}
			if reads.Wait(); must(operator.Get(s.within(callTimeout), "lock")).Count == 0 {
				s.t.Errorf("%s: the lease has expired", kind.name)
			}
		})
	}
}

// B2366. The stream is a bare one, since etcd's Go client would open another.
func TestASidecarHoldsANewWatchThroughAnOutage(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		producer, worker := s.client(waysIn[0]), s.client(waysIn[2])
		time.AfterFunc(15*time.Second, s.network.Spoil(toReplicas(s.cluster, s.sidecars[0], nil), cut(nil)))
		time.Sleep(4 * time.Second)
		written := must(producer.Put(s.within(callTimeout), "k", "v")).Header.Revision
		stream := must(pb.NewWatchClient(worker.ActiveConnection()).Watch(s.within(time.Minute)))
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: written}}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: create})
		for events := 0; events == 0; {
			resp, err := stream.Recv()
			if err != nil {
				s.t.Fatalf("the stream ended with %v", err)
			}
			events = len(resp.Events)
		}
	})
}

// B2366
func TestAClientThatFollowsTheMembersStaysWithItsSidecar(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		for _, kind := range waysIn[2:] {
			worker := s.client(kind)
			if err := worker.Sync(s.within(callTimeout)); err != nil || !slices.Equal(slices.Compact(worker.Endpoints()), clientURLs(s.sidecars)) {
				s.t.Errorf("%s: its endpoints are now %v (%v)", kind.name, worker.Endpoints(), err)
			}
			must(worker.Put(s.within(callTimeout), "k", "v"))
		}
	})
}

// B2367. Nobody gives a verdict on a relay, and no other call shows the sidecar that one has stopped.
func TestAListLeavesAFrozenRelay(t *testing.T) {
	t.Parallel()
	playScene(t, func(c *cluster) { c.sidecars[0].upstream = c.relays }, func(s *scene) {
		worker := s.client(waysIn[2])
		for _, m := range s.relays {
			mend := s.network.Spoil(between(m, s.sidecars...), cut(nil))
			if _, err := worker.Get(s.within(time.Second), "jobs/", clientv3.WithPrefix()); err != nil {
				s.t.Errorf("with %s frozen, the list ended with %v", m.name, err)
			}
			mend()
			time.Sleep(30 * time.Second)
		}
	})
}

// B2461. The relays that are cut off still answer pings. A third of the clients have both of them.
func TestShortLeasesOutliveRelaysThatAreCutOffFromTheReplicas(t *testing.T) {
	t.Parallel()
	addRelay := func(c *cluster) {
		c.relays = append(c.relays, &machine{name: "relay3", host: "10.0.1.3", scheme: "http://"})
	}
	playScene(t, addRelay, func(s *scene) {
		const workers = 30
		operator := s.client(waysIn[0])
		for i := range workers {
			worker := s.newClient(clientKind{"native-relays", true, allRelays})
			lease := must(worker.Grant(s.within(callTimeout), 3)).ID
			must(worker.Put(s.within(callTimeout), fmt.Sprint("worker/", i), "", clientv3.WithLease(lease)))
			must(worker.KeepAlive(s.within(time.Hour), lease))
			time.Sleep(37 * ms)
		}
		time.Sleep(10 * time.Second)
		for _, m := range s.relays[:2] {
			defer s.network.Spoil(toReplicas(s.cluster, m, nil), cut(nil))()
		}
		time.Sleep(10 * time.Second)
		if left := must(operator.Get(s.within(callTimeout), "worker/", clientv3.WithPrefix())).Count; left < workers {
			s.t.Errorf("%d leases of %d were lost", workers-left, workers)
		}
	})
}
