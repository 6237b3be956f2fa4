package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// agreedHeader returns the header of a write. Every answer and event must have its cluster ID: at each of
// the replicas and at a new relay, and for etcd's client and Steadyhand's.
func agreedHeader(t *testing.T, c *local.Cluster, replicas ...int) (header *pb.ResponseHeader) {
	t.Helper()
	must(t, c.WaitServing(patient(t), replicas...))
	relay, err := c.StartRelayTo(c.Endpoints()[:len(replicas)], "relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(patient(t)))
	for _, endpoint := range append(c.Endpoints()[:len(replicas)], relay.Endpoint()) {
		for _, dial := range []func(clientv3.Config) (*clientv3.Client, error){clientv3.New, client.New} {
			cli, err := dial(clientv3.Config{Endpoints: []string{endpoint}})
			must(t, err)
			put, err := cli.Put(patient(t), "key", "")
			must(t, err)
			watched := <-cli.Watch(patient(t), "key", clientv3.WithRev(put.Header.Revision))
			must(t, errors.Join(watched.Err(), cli.Close()))
			if header == nil {
				header = put.Header
			}
			if header.ClusterId == 0 || put.Header.ClusterId != header.ClusterId || watched.Header.ClusterId != header.ClusterId {
				t.Fatalf("%s gave a write the cluster ID %x and its event %x, after %x", endpoint, put.Header.ClusterId, watched.Header.ClusterId, header.ClusterId)
			}
		}
	}
	return header
}

func TestASecondFoundingHasAnotherClusterID(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	first := agreedHeader(t, c, 0, 1, 2).ClusterId
	for i := range 3 {
		c.PowerOff(i)
	}
	must(t, errors.Join(c.Wipe(0), c.Restart(0), c.Restart(1), c.Restart(2)))
	if id := agreedHeader(t, c, 0, 1, 2).ClusterId; id != first {
		t.Errorf("a power cut and a lost disk changed the cluster ID from %x to %x", first, id)
	}
	for i := range 3 {
		c.PowerOff(i)
		must(t, c.Wipe(i))
	}
	must(t, errors.Join(c.Restart(0), c.Restart(1), c.Restart(2)))
	if id := agreedHeader(t, c, 0, 1, 2).ClusterId; id == first {
		t.Errorf("both foundings have the cluster ID %x", id)
	}
}

// Neither recovery can know the other's term, so only a new ID keeps the term from falling under one.
func requireNewIDAtEachRecovery(t *testing.T, c *local.Cluster) {
	seen := map[uint64]bool{agreedHeader(t, c, 0, 1, 2).ClusterId: true}
	images := t.TempDir()
	for i := range 3 {
		c.PowerOff(i)
		must(t, os.CopyFS(filepath.Join(images, c.Name(i)), os.DirFS(c.DataDir(i))))
	}
	for range 2 {
		for i := range 2 {
			c.PowerOff(i)
			must(t, errors.Join(c.Wipe(i), os.CopyFS(c.DataDir(i), os.DirFS(filepath.Join(images, c.Name(i))))))
		}
		must(t, errors.Join(c.Restart(0), c.Restart(1)))
		awaitStatus(t, c, 1, "r1, r2 say: waiting for r3")
		if _, stderr, code := steadyhand(t, "accept-risk", "--yes", endpointsFlag(c)); code != 0 {
			t.Fatal(stderr)
		}
		header := agreedHeader(t, c, 0, 1)
		if seen[header.ClusterId] {
			t.Fatalf("the recovery drew the term %d, and kept the cluster ID %x", header.RaftTerm, header.ClusterId)
		}
		seen[header.ClusterId] = true
	}
}

func TestEachAcceptedRiskHasAnotherClusterID(t *testing.T) {
	t.Parallel()
	requireNewIDAtEachRecovery(t, localtest.Start(t, 3))
}

func TestAnUpgradedClusterKeepsItsIDUntilARiskIsAccepted(t *testing.T) {
	t.Parallel()
	older, newer := localtest.ReleasedBinary(t), localtest.Binary(t)
	c := localtest.StartWith(t, local.Config{Binary: older, Replicas: 3})
	want := agreedHeader(t, c, 0, 1, 2).ClusterId
	requireKept := func(after string) {
		if id := agreedHeader(t, c, 0, 1, 2).ClusterId; id != want {
			t.Fatalf("%s changed the cluster ID from %x to %x", after, want, id)
		}
	}
	for _, binary := range []string{newer, older, newer} {
		for i := range 3 {
			c.Install(i, binary)
			must(t, c.Roll(patient(t), i))
		}
		requireKept("a roll")
	}
	if _, stderr, code := steadyhand(t, "upgrade", "finalize", endpointsFlag(c)); code != 0 {
		t.Fatal(stderr)
	}
	requireKept("finalizing")
	requireNewIDAtEachRecovery(t, c)
}
