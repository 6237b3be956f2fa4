package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var (
	crowdLeases = flag.Int("crowd-leases", 1_000_000, "the leases of BenchmarkMassExpiry")
	crowdTime   = flag.Duration("crowd-time", time.Minute, "how long it has to grant them")
)

// BenchmarkMassExpiry lets one user's leases, with a key each, run out within a second on three replicas.
// It reports how long after that second's middle a lock among them was freed, how long after its end the last
// of them ended, and a bystander's slowest write.
func BenchmarkMassExpiry(b *testing.B) {
	for b.Loop() {
		ctx, cli := b.Context(), rootOfNewCluster(b)
		end := time.Now().Add(*crowdTime)
		grantCrowd(b, cli, end)
		b.ReportMetric(time.Until(end).Seconds(), "s-to-spare")

		const lockTTL = 2 * time.Second
		abandonedAt := end.Add(-time.Second / 2)
		time.Sleep(time.Until(abandonedAt) - lockTTL)
		if err := putLeased(ctx, cli, "lock", lockTTL); err != nil {
			b.Fatal(err)
		}
		var waiter sync.WaitGroup
		waiter.Go(func() {
			<-cli.Watch(ctx, "lock", clientv3.WithFilterPut())
			b.ReportMetric(time.Since(abandonedAt).Seconds(), "s-lock")
		})
		slowest := writeUntilCrowdEnds(b, cli)
		last := time.Since(end)
		waiter.Wait()
		b.ReportMetric(last.Seconds(), "s-last")
		b.ReportMetric(slowest.Seconds()*1000, "ms-put")
	}
	b.ReportMetric(0, "ns/op")
}

func rootOfNewCluster(b *testing.B) *clientv3.Client {
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	config := clientv3.Config{Endpoints: localtest.Start(b, 3).Endpoints(), Logger: zap.NewNop()}
	connect := func() *clientv3.Client {
		cli, err := client.New(config)
		check(cli, err)
		b.Cleanup(func() { cli.Close() })
		return cli
	}
	first := connect()
	check(first.UserAdd(b.Context(), "root", "root"))
	check(first.UserGrantRole(b.Context(), "root", "root"))
	check(first.AuthEnable(b.Context()))
	config.Username, config.Password = "root", "root"
	return connect()
}

func putLeased(ctx context.Context, cli *clientv3.Client, key string, ttl time.Duration) error {
	lease, err := cli.Grant(ctx, int64(ttl.Seconds()))
	if err == nil {
		_, err = cli.Put(ctx, key, "", clientv3.WithLease(lease.ID))
	}
	return err
}

func grantCrowd(b *testing.B, cli *clientv3.Client, end time.Time) {
	const atOnce = 1000
	group, ctx := errgroup.WithContext(b.Context())
	for range atOnce {
		group.Go(func() (err error) {
			for i := 0; i < *crowdLeases/atOnce && err == nil; i++ {
				err = putLeased(ctx, cli, fmt.Sprintf("/crowd/%016x", rand.Uint64()), time.Until(end))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || time.Until(end) < 3*time.Second {
		b.Fatalf("granting ended with %v, and left %v of -crowd-time", err, time.Until(end))
	}
}

func writeUntilCrowdEnds(b *testing.B, cli *clientv3.Client) (slowest time.Duration) {
	for ; ; time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		if _, err := cli.Put(b.Context(), "bystander", ""); err != nil {
			b.Fatal(err)
		}
		slowest = max(slowest, time.Since(began))
		left, err := cli.Get(b.Context(), "/crowd/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil {
			b.Fatal(err)
		}
		if left.Count == 0 {
			return slowest
		}
	}
}
