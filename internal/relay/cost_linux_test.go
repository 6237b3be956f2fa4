package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/relay"
)

// These measure what docs/sidecars.md reports. A worker at rest has one watch, and renews a lease of restingTTL seconds at each third of that.
const restingTTL = 10

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// sumOf adds up the number that follows a prefix in each file that matches a pattern.
func sumOf(b *testing.B, pattern, prefix string, pids ...int) (sum float64) {
	for _, pid := range pids {
		files, _ := filepath.Glob(fmt.Sprintf(pattern, pid))
		for _, file := range files {
			text, err := os.ReadFile(file)
			check(b, err)
			var n float64
			_, rest, _ := strings.Cut(string(text), prefix)
			_, err = fmt.Sscan(rest, &n)
			check(b, err)
			sum += n
		}
	}
	return sum
}

// coresOf measures processes for some seconds.
func coresOf(b *testing.B, pids ...int) float64 {
	const over = restingTTL * time.Second
	before := sumOf(b, "/proc/%d/task/*/schedstat", "", pids...)
	time.Sleep(over)
	return (sumOf(b, "/proc/%d/task/*/schedstat", "", pids...) - before) / float64(over)
}

func startProcess(b *testing.B, c *local.Cluster, name string, flags ...string) *local.Relay {
	r, err := c.StartRelay(name, flags...)
	check(b, err)
	b.Cleanup(r.Close)
	check(b, r.WaitServing(b.Context()))
	return r
}

func stockClient(b *testing.B, endpoint string) *clientv3.Client {
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	check(b, err)
	b.Cleanup(func() { cli.Close() })
	return cli
}

// BenchmarkBesideAWorker times a read that needs no quorum, a millisecond after the last, in turn through the relay and directly.
func BenchmarkBesideAWorker(b *testing.B) {
	for _, flag := range []string{"--sidecar=true", "--sidecar=false"} {
		b.Run(flag, func(b *testing.B) {
			c, ctx := localtest.Start(b, 5), b.Context()
			socket := "unix://" + filepath.Join(b.TempDir(), "s")
			r := startProcess(b, c, "beside", flag, "--listen-client-urls", socket)
			relayed, direct := stockClient(b, socket), stockClient(b, c.Endpoints()[0])
			lease, err := relayed.Grant(ctx, restingTTL)
			check(b, err)
			_, err = relayed.KeepAlive(ctx, lease.ID)
			check(b, err)
			relayed.Watch(ctx, "k")
			cores := coresOf(b, r.PID())

			var took [2][]time.Duration
			for b.Loop() {
				for i, cli := range []*clientv3.Client{relayed, direct} {
					time.Sleep(time.Millisecond)
					began := time.Now()
					_, err := cli.Get(ctx, "k", clientv3.WithSerializable())
					took[i] = append(took[i], time.Since(began))
					check(b, err)
				}
			}
			slices.Sort(took[0])
			slices.Sort(took[1])
			for _, percent := range []int{50, 99} {
				at := b.N * percent / 100
				b.ReportMetric(float64(took[1][at].Microseconds()), fmt.Sprint("direct-us-p", percent))
				b.ReportMetric(float64((took[0][at] - took[1][at]).Microseconds()), fmt.Sprint("added-us-p", percent))
			}
			b.ReportMetric(100*cores, "%core-at-rest")
			b.ReportMetric(sumOf(b, "/proc/%d/status", "RssAnon:", r.PID())/1024, "own-MiB")
			b.ReportMetric(sumOf(b, "/proc/%d/status", "RssFile:", r.PID())/1024, "program-MiB")
		})
	}
}

type noEvents struct{}

func (noEvents) Send(_, _ []byte) bool { return true }
func (noEvents) End(error)             {}

// restBehindRelay runs a relay without servers in this process, and stands in for its worker.
func restBehindRelay(ctx context.Context, b *testing.B, running *sync.WaitGroup, cfg relay.Config, lease int64) {
	r, err := relay.New(cfg)
	check(b, err)
	r.SetCondition(relay.Condition{Name: fmt.Sprint(lease)})
	running.Go(func() { r.Run(ctx) })
	running.Go(func() {
		const every = restingTTL * time.Second / 3
		time.Sleep(time.Second + rand.N(every))
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: fmt.Append(nil, lease)}}
		r.OpenWatch(noEvents{}, nil, share.Holder{}).Request(&pb.WatchRequest{RequestUnion: create})
		for ; ctx.Err() == nil; time.Sleep(every) {
			r.Submit(&service.Call{Command: service.RenewalOf(lease), Done: func(a service.Answer) {
				if a.Err != nil && ctx.Err() == nil {
					b.Error(a.Err)
				}
			}})
		}
	})
}

// BenchmarkUpstreamOfWorkers reports what each resting worker's relay costs all five replicas, or all four relays of a tier.
func BenchmarkUpstreamOfWorkers(b *testing.B) {
	for _, shape := range []struct{ sidecar, tier bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			workers := 5000
			if !shape.sidecar { // This process may have only 20,000 descriptors.
				workers = 2000
			}
			c := localtest.Start(b, 5)
			var endpoints []string
			var pids []int
			for i, endpoint := range c.Endpoints() {
				if !shape.tier {
					endpoints, pids = append(endpoints, endpoint), append(pids, c.PID(i))
				} else if i > 0 {
					r := startProcess(b, c, fmt.Sprint("middle", i))
					endpoints, pids = append(endpoints, r.Endpoint()), append(pids, r.PID())
				}
			}
			ctx, cancel := context.WithCancel(b.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			leases := pb.NewLeaseClient(stockClient(b, c.Endpoints()[0]).ActiveConnection())
			cfg := relay.Config{Endpoints: endpoints, Sidecar: shape.sidecar, Log: slog.New(slog.DiscardHandler)}
			// The first half takes the servers out of their idle state, so the second shows what a further worker costs.
			var cores, bytes, sockets [2]float64
			for half := range 2 {
				for i := range workers / 2 {
					lease := int64(1 + 2*i + half)
					running.Go(func() { _, _ = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: lease, TTL: 1000}) }) // Renewals report a failure.
					restBehindRelay(ctx, b, &running, cfg, lease)
					time.Sleep(time.Millisecond)
				}
				time.Sleep(restingTTL * time.Second)
				cores[half], bytes[half] = coresOf(b, pids...), sumOf(b, "/proc/%d/status", "RssAnon:", pids...)
				for _, pid := range pids {
					open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
					check(b, err)
					sockets[half] += float64(len(open))
				}
			}
			further := float64(workers / 2)
			b.ReportMetric(cores[1], "cores-in-all")
			b.ReportMetric((cores[1]-cores[0])/further*1e6, "cpu-us/s")
			b.ReportMetric((bytes[1]-bytes[0])/further, "KiB")
			b.ReportMetric((sockets[1]-sockets[0])/further, "connections")
		})
	}
}
