package wholenode

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const sharedStoreBytes = 256 << 10

// A sharedScene has authentication on. Its users may use the keys from "k" up to "m".
type sharedScene struct {
	*scene
	root           *clientv3.Client
	users          []string
	limited, other string
}

// lockServers are the kinds of server that run the Lock service. The replicas trust neither the relay nor the sidecar.
var lockServers = []clientKind{
	{"replica", false, func(c *cluster) []*machine { return c.replicas[:1] }},
	{"relay", false, func(c *cluster) []*machine { return c.relays[:1] }},
	{"sidecar", false, theSidecar},
}

func playShared(t *testing.T, story func(sharedScene)) {
	playScene(t, func(c *cluster) { c.storeBytes = sharedStoreBytes }, func(s *scene) {
		shared := sharedScene{scene: s, users: s.addUsers()[1:]}
		shared.root, shared.limited, shared.other = shared.login("root", clientKind{"", true, allReplicas}), shared.users[0], shared.users[1]
		story(shared)
	})
}

func playAtEachLockServer(t *testing.T, story func(sharedScene, clientKind)) {
	for _, server := range lockServers {
		t.Run(server.name, func(t *testing.T) { playShared(t, func(s sharedScene) { story(s, server) }) })
	}
}

func (s sharedScene) login(user string, kind clientKind) *clientv3.Client {
	cli := s.connect(len(s.clients), kind, user)
	s.clients = append(s.clients, cli)
	return cli
}

func (s sharedScene) setQuota(q *api.Quota) {
	if err := client.SetQuota(s.within(callTimeout), s.root, q); err != nil {
		s.t.Error(err)
	}
	time.Sleep(100 * ms)
}

func (s sharedScene) limit(rate int64) { s.setQuota(&api.Quota{User: []byte(s.limited), Rate: rate}) }

func (s sharedScene) lease() int64 { return int64(must(s.root.Grant(s.within(callTimeout), 3600)).ID) }

// pace begins a call at every interval, and returns their errors once all have ended.
func pace(calls int, interval time.Duration, call func(i int) error) []error {
	errs := make([]error, calls)
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() { errs[i] = call(i) })
		time.Sleep(interval)
	}
	all.Wait()
	return errs
}

// runAway has the limited user read at every replica, far beyond any rate here, until stop is called.
func (s sharedScene) runAway() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	cli := s.login(s.limited, clientKind{"", false, allReplicas})
	for range 10 {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(17 * ms) {
				_, _ = cli.Get(ctx, "k")
			}
		})
	}
	time.Sleep(time.Second)
	return func() {
		cancel()
		readers.Wait()
	}
}

// queue has a client wait for the lock "l". Its name goes to turns when its call ends, with the error.
func (s sharedScene) queue(ctx context.Context, cli *clientv3.Client, name string, turns chan<- string) {
	request := &v3lockpb.LockRequest{Name: []byte("l"), Lease: s.lease()}
	go func() {
		_, err := v3lockpb.NewLockClient(cli.ActiveConnection()).Lock(ctx, request)
		turns <- fmt.Sprint(name, " ", err)
	}()
	time.Sleep(200 * ms)
}

// B2364.
func TestALockCountsAsOneCall(t *testing.T) {
	playAtEachLockServer(t, func(s sharedScene, server clientKind) {
		locks := v3lockpb.NewLockClient(s.login(s.limited, server).ActiveConnection())
		ctx, leases := s.within(time.Minute), []int64{s.lease(), s.lease()}
		s.limit(20)
		// Two callers contend for each lock, which makes 16 calls a second.
		errs := pace(40, 250*ms, func(i int) error {
			return errors.Join(pace(2, 0, func(j int) error {
				held, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "l", i), Lease: leases[j]})
				if time.Sleep(20 * ms); err == nil {
					_, err = locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
				}
				return err
			})...)
		})
		if err := errors.Join(errs...); err != nil {
			s.t.Errorf("within the rate, calls got %.200v", err)
		}
		taken := 0
		for _, err := range pace(300, 10*ms, func(i int) error {
			_, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "lock", i), Lease: leases[0]})
			return err
		}) {
			if !service.IsOverRate(err) {
				taken++
			}
		}
		if taken > 20*5 {
			s.t.Errorf("%d locks were taken in 3 s", taken)
		}
	})
}

// B2364.
func TestAWaiterAndAnObserverDoNotFeelTheirUsersRate(t *testing.T) {
	playAtEachLockServer(t, func(s sharedScene, server clientKind) {
		ctx, cli, turns := s.within(time.Minute), s.login(s.limited, server), make(chan string, 2)
		must(s.root.Put(ctx, "l/holder", ""))
		s.queue(ctx, cli, "first", turns)
		s.queue(ctx, s.login(s.other, server), "second", turns)
		leaders := must(v3electionpb.NewElectionClient(cli.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("l")}))
		must(leaders.Recv())
		s.limit(2)
		defer s.runAway()()

		must(s.root.Delete(ctx, "l/holder"))
		released := time.Now()
		turn := <-turns
		if _, err := leaders.Recv(); turn != "first <nil>" || err != nil || time.Since(released) > 50*ms {
			s.t.Errorf("after %v the turn went to %q, and the observer got %v", time.Since(released), turn, err)
		}
	})
}

// B2365.
func TestAWaitForOneUsersRateHoldsUpNoOther(t *testing.T) {
	playAtEachLockServer(t, func(s sharedScene, server clientKind) {
		ctx, batch, other := s.within(time.Minute), s.login(s.limited, server), s.login(s.other, server)
		s.limit(5)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for range 40 {
				if _, err := batch.Put(ctx, "k", ""); err != nil {
					s.t.Errorf("a user who makes one put at a time got %v", err)
					return
				}
			}
		})
		for range 15 {
			time.Sleep(370 * ms)
			began := time.Now()
			if must(other.Put(ctx, "k", "")); time.Since(began) > 8*ms {
				s.t.Errorf("the other user's put took %v", time.Since(began))
			}
		}
	})
}

// B2365.
func TestAStalledReplicaRefusesNobodyWithinTheRate(t *testing.T) {
	for name, where := range map[string]paths{"its peers' reports": toReplicas, "its clients' calls too": touching} {
		t.Run(name, func(t *testing.T) {
			playShared(t, func(s sharedScene) {
				var clients []*clientv3.Client
				for i := range s.replicas {
					clients = append(clients, s.login(s.limited, clientKind{"", false, func(c *cluster) []*machine { return c.replicas[i : i+1] }}))
				}
				s.limit(20)
				time.AfterFunc(time.Second, func() {
					end := s.network.Stall(where(s.cluster, s.replicas[2], nil), 1)
					time.Sleep(2500 * ms)
					end(true)
				})
				ctx := s.within(time.Minute)
				for i, err := range pace(140, time.Second/19, func(i int) error {
					_, err := clients[min(i%4, 2)].Get(ctx, "k")
					return err
				}) {
					if service.IsOverRate(err) {
						s.t.Errorf("call %d got %v", i, err)
						return
					}
				}
			})
		})
	}
}

// B2454, and B2363 with a limit reached.
func TestADeadRelayHoldsUpALineOnlyOnce(t *testing.T) {
	for name, reachLimit := range map[string]func(sharedScene){
		"with no limit":    func(sharedScene) {},
		"at a quota":       func(s sharedScene) { s.setQuota(&api.Quota{Prefix: []byte("l"), Keys: 1}) },
		"in a full store":  fillStore,
		"beyond some rate": func(s sharedScene) { s.limit(1) },
	} {
		t.Run(name, func(t *testing.T) {
			playShared(t, func(s sharedScene) {
				ctx, turns := s.within(time.Minute), make(chan string, 1)
				must(s.root.Put(ctx, "l/holder", ""))
				for _, user := range s.users[:5] {
					s.queue(ctx, s.login(user, lockServers[1]), user, make(chan string, 1))
				}
				s.queue(ctx, s.login(s.limited, lockServers[0]), "live", turns)
				reachLimit(s)
				s.kill(s.relays[0])
				must(s.root.Delete(ctx, "l/holder"))
				released := time.Now()
				if turn := <-turns; turn != "live <nil>" || time.Since(released) > 6*time.Second {
					s.t.Errorf("after %v the turn went to %q", time.Since(released), turn)
				}
			})
		})
	}
}

func fillStore(s sharedScene) {
	_, err := s.root.Put(s.within(callTimeout), "k", strings.Repeat("x", sharedStoreBytes))
	if !strings.Contains(fmt.Sprint(err), "space exceeded") {
		s.t.Errorf("a put as large as the store got %v", err)
	}
}
