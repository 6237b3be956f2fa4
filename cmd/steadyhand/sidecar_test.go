package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func relayTo(t *testing.T, c *local.Cluster, endpoints []string, name string, flags ...string) *local.Relay {
	r, err := c.StartRelayTo(endpoints, name, flags...)
	must(t, err)
	t.Cleanup(func() {
		if r.Close(); t.Failed() {
			t.Logf("log of %s:\n%s", name, r.Log())
		}
	})
	must(t, r.WaitServing(patient(t)))
	return r
}

// A cable is a TCP proxy that counts its connections. While its valve is locked it passes nothing, either way.
type cable struct {
	valve
	address string
	open    atomic.Int64
}

func cablesTo(t *testing.T, endpoints ...string) (cables []*cable, addresses []string) {
	for _, endpoint := range endpoints {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { l.Close() })
		c := &cable{address: strings.TrimPrefix(endpoint, "http://")}
		cables, addresses = append(cables, c), append(addresses, l.Addr().String())
		go func() {
			for from, err := l.Accept(); err == nil; from, err = l.Accept() {
				go c.carry(from)
			}
		}()
	}
	return cables, addresses
}

func (c *cable) carry(from net.Conn) {
	defer from.Close()
	to, err := net.Dial("tcp", c.address)
	if err != nil {
		return
	}
	c.open.Add(1)
	defer c.open.Add(-1)
	go func() { _, _ = io.Copy(valveWriter{&c.valve, to}, from); to.Close() }()
	_, _ = io.Copy(valveWriter{&c.valve, from}, to)
}

func cut(cables ...*cable) (heal func()) {
	for _, c := range cables {
		c.Lock()
	}
	return func() {
		for _, c := range cables {
			c.Unlock()
		}
	}
}

// The middle tier has three relays. Each fault strikes two, so that some sidecars lose both of their connections.
func TestWorkersNoticeNoFaultOfAMiddleRelay(t *testing.T) {
	type middle struct {
		*local.Relay
		toReplicas []*cable
		toWorkers  *cable
	}
	faults := map[string]struct {
		lasts  time.Duration
		strike func(*testing.T, middle) (heal func())
	}{
		"frozen": {30 * time.Second, func(t *testing.T, m middle) func() {
			must(t, m.Pause())
			return func() { must(t, m.Resume()) }
		}},
		"killed":                    {workerTTL + time.Second, func(_ *testing.T, m middle) func() { m.Close(); return func() {} }},
		"restarted":                 {0, func(t *testing.T, m middle) func() { must(t, m.Restart(patient(t))); return func() {} }},
		"cut off from the replicas": {workerTTL + time.Second, func(_ *testing.T, m middle) func() { return cut(m.toReplicas...) }},
		"cut off from the workers":  {workerTTL + time.Second, func(_ *testing.T, m middle) func() { return cut(m.toWorkers) }},
	}
	t.Parallel()
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx := localtest.Start(t, 3), t.Context()
			var middles []middle
			var tier []string
			for i := range 3 {
				toReplicas, replicas := cablesTo(t, c.Endpoints()...)
				r := relayTo(t, c, replicas, fmt.Sprint("middle", i))
				toWorkers, address := cablesTo(t, r.Endpoint())
				middles, tier = append(middles, middle{r, toReplicas, toWorkers[0]}), append(tier, address...)
			}
			var workers []*plainWorker
			for i := range 5 {
				name, socket := fmt.Sprint("worker", i), "unix://"+socketPath(t)
				relayTo(t, c, tier, name, "--listen-client-urls", socket, fmt.Sprint("--sidecar=", i > 0))
				workers = append(workers, startPlainWorker(ctx, t, socket, name))
			}
			func() {
				defer fault.strike(t, middles[0])()
				defer fault.strike(t, middles[1])()
				over := time.After(fault.lasts)
				for _, w := range workers {
					w.progresses(t)
				}
				<-over
			}()
			time.Sleep(2 * time.Second) // What had waited in the middle relays arrives now.
			for _, w := range workers {
				w.finish(patient(t), t)
			}
		})
	}
}

func TestASidecarCostsTheReplicasWhatAClientDoes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 5)
	cables, endpoints := cablesTo(t, c.Endpoints()...)
	sidecar := relayTo(t, c, endpoints, "sidecar", "--sidecar")
	startPlainWorker(t.Context(), t, sidecar.Endpoint(), "k").finish(patient(t), t)
	eventually(t, func() error {
		var open int64
		for _, cable := range cables {
			open += cable.open.Load()
		}
		if open != 2 {
			return fmt.Errorf("it holds %d connections", open)
		}
		return nil
	})
	time.Sleep(time.Second) // Another relay would have reported twice.
	for i := range c.Endpoints() {
		if listed := inspect(t, c, i).Relays; len(listed) > 0 {
			t.Errorf("a replica lists %v", listed)
		}
	}
}

func TestASidecarHoldsCallsWhileItReachesNobody(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	kv := pb.NewKVClient(connectGRPC(t, relayTo(t, c, c.Endpoints(), "sidecar", "--sidecar").Endpoint()))
	put := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		return failure(kv.Put(ctx, &pb.PutRequest{Key: []byte("k")}))
	}
	c.Kill(0)
	time.Sleep(time.Second) // It has seen the connection end, so the write cannot have been sent.
	if err := put(); status.Code(err) != codes.Unavailable {
		t.Errorf("with no replica, a write ended with %v", err)
	}

	ended := make(chan error, 1)
	go func() { ended <- put() }()
	time.Sleep(time.Second)
	must(t, c.Restart(0))
	must(t, <-ended)
	got, err := kv.Range(patient(t), &pb.RangeRequest{Key: []byte("k")})
	if must(t, err); got.Kvs[0].Version != 1 {
		t.Errorf("after one write that was refused and one that was not, it read %v", got.Kvs)
	}
}

func TestASidecarTakesOverTheSocketOfOneThatWasKilled(t *testing.T) {
	t.Parallel()
	c, socket := localtest.Start(t, 1), "unix://"+socketPath(t)
	relayTo(t, c, c.Endpoints(), "first", "--sidecar", "--listen-client-urls", socket).Close()
	relayTo(t, c, c.Endpoints(), "second", "--sidecar", "--listen-client-urls", socket)
	mustRefuse(t, "address already in use", "relay", "--sidecar", "--endpoints", c.Endpoints()[0], "--listen-client-urls", socket)
	startPlainWorker(t.Context(), t, socket, "k").finish(patient(t), t)
}

func TestARelayLendsItsCertificateOnlyIfToldToAndOnlyLocally(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1)
	s.addUser("worker")
	own := issue(t, s.ca, "worker")
	flags := []string{"--sidecar", "--cacert", s.ca.File, "--cert", own.CertFile, "--key", own.KeyFile}
	mustRefuse(t, "only on loopback or a Unix socket", append([]string{
		"relay", "--endpoints", s.Endpoints()[0], "--lend-cert", "--listen-client-urls", "http://0.0.0.0:0"}, flags...)...)
	mustRefuse(t, "--lend-cert needs --cert", "relay", "--endpoints", s.Endpoints()[0], "--lend-cert")

	for lends, want := range map[bool][2]error{true: {nil, rpctypes.ErrPermissionDenied}, false: {rpctypes.ErrUserEmpty, rpctypes.ErrUserEmpty}} {
		socket := "unix://" + socketPath(t)
		r, err := s.StartRelay(fmt.Sprint("lends-", lends), append(flags, "--cert-file", s.replica.CertFile, "--key-file", s.replica.KeyFile,
			"--listen-client-urls", socket, fmt.Sprint("--lend-cert=", lends))...)
		must(t, err)
		t.Cleanup(r.Close)
		must(t, r.WaitServing(patient(t)))
		cli := connectStock(t, []string{socket})
		for i, key := range []string{"worker/k", "other/k"} {
			if _, err := cli.Put(patient(t), key, "v"); !errors.Is(err, want[i]) {
				t.Errorf("with --lend-cert=%v, a write of %s got %v", lends, key, err)
			}
		}
		if lends {
			startPlainWorker(t.Context(), t, socket, "worker/plain").finish(patient(t), t)
		}
	}
}
