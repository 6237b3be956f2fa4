package steadyhandtest_test

import (
	"context"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/steadyhandtest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patient only turns a hang into a failure.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func connect(t *testing.T, c *steadyhandtest.Cluster) *clientv3.Client {
	etcd, err := client.New(clientv3.Config{Endpoints: c.Endpoints()})
	must(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

// With a fault on every replica there is no way round it, so each shows as a least delay, which a busy machine only adds to.
func TestEachFaultDelaysWritesUntilItIsLifted(t *testing.T) {
	const writes = 5
	for fault, least := range map[steadyhandtest.Fault]time.Duration{
		steadyhandtest.SlowDisk:    writes * 300 * time.Millisecond,
		steadyhandtest.SlowNetwork: writes * 50 * time.Millisecond,
	} {
		t.Run(string(fault), func(t *testing.T) {
			c := steadyhandtest.Start(t, 2)
			etcd := connect(t, c)
			for _, f := range []steadyhandtest.Fault{fault, steadyhandtest.Healthy} {
				must(t, c.Inflict(0, f))
				must(t, c.Inflict(1, f))
				began := time.Now()
				for range writes {
					_, err := etcd.Put(patient(t), "k", "v")
					must(t, err)
				}
				if took := time.Since(began); f == fault && took < least {
					t.Errorf("%d writes took only %v", writes, took)
				}
			}
		})
	}
}

func TestAStarvedLeaderIsReplaced(t *testing.T) {
	c, ctx := steadyhandtest.Start(t, 3), patient(t)
	first, err := c.Leader(ctx)
	must(t, err)
	must(t, c.Inflict(first, steadyhandtest.SlowCPU))
	for leader := first; leader == first; {
		leader, err = c.Leader(ctx)
		must(t, err)
	}
}

func TestAStoppedReplicaAnswersNothingUntilItIsHealedAndKeepsItsData(t *testing.T) {
	c := steadyhandtest.Start(t, 1)
	etcd := connect(t, c)
	for _, fault := range []steadyhandtest.Fault{steadyhandtest.Frozen, steadyhandtest.Killed} {
		_, err := etcd.Put(patient(t), "k", string(fault))
		must(t, err)
		must(t, c.Inflict(0, fault))
		brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		if _, err := etcd.Get(brief, "k"); err == nil {
			t.Errorf("it answered despite %q", fault)
		}
		cancel()
		must(t, c.Inflict(0, steadyhandtest.Healthy))
		if got, err := etcd.Get(patient(t), "k"); err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != string(fault) {
			t.Errorf("after %q it has %v, %v", fault, got, err)
		}
	}
}

func TestUsersCanLogIn(t *testing.T) {
	c, ctx := steadyhandtest.Start(t, 1), patient(t)
	etcd := connect(t, c)
	_, err := etcd.UserAdd(ctx, "root", "secret")
	must(t, err)
	_, err = etcd.UserGrantRole(ctx, "root", "root")
	must(t, err)
	_, err = etcd.AuthEnable(ctx)
	must(t, err)
	root, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret"})
	must(t, err)
	defer root.Close()
	_, err = root.Put(ctx, "k", "v")
	must(t, err)
}

func TestBadInputIsRefused(t *testing.T) {
	for replicas, want := range map[int]string{0: "at least one", 8: "at most 7"} {
		if _, err := steadyhandtest.New(t.Context(), replicas); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a cluster of %d gave %v", replicas, err)
		}
	}
	c := steadyhandtest.Start(t, 1)
	if c.Inflict(1, steadyhandtest.Frozen) == nil || c.Inflict(0, "gremlins") == nil {
		t.Error("a replica or a fault that does not exist was accepted")
	}
}

func BenchmarkStart(b *testing.B) {
	for b.Loop() {
		c, err := steadyhandtest.New(b.Context(), 3)
		must(b, err)
		must(b, c.Close())
	}
}
