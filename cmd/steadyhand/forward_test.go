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
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A strait stands before a replica's peer port. While it is narrow the replica hears its peers, but cannot keep up with large writes.
type strait struct {
	io.Reader
	narrow *atomic.Bool
}

func (s strait) Read(p []byte) (int, error) {
	if s.narrow.Load() {
		time.Sleep(2 * time.Millisecond)
		p = p[:min(len(p), 512)]
	}
	return s.Reader.Read(p)
}

func openStrait(t *testing.T, address string, narrow *atomic.Bool) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(in net.Conn) {
		defer in.Close()
		out, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer out.Close()
			_, _ = io.Copy(out, strait{in, narrow})
		}()
		_, _ = io.Copy(in, out)
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go carry(in)
		}
	}()
	return listener.Addr().String()
}

func behindStraits(t *testing.T, narrow *[3]atomic.Bool) local.Config {
	straits := 0
	return local.Config{Replicas: 3, Flags: []string{"--memory-budget=1GiB", "--keep-stock-clients=false"},
		PeerRelay: func(address string) (string, error) {
			straits++
			return openStrait(t, address, &narrow[straits-1]), nil
		}}
}

func TestAReplicaThatIsBehindForwardsAsItsClients(t *testing.T) {
	var narrow [3]atomic.Bool
	s := startSecuredWith(t, behindStraits(t, &narrow))
	s.addUser("ann")
	leader, err := s.Leader(patient(t))
	must(t, err)
	behind := (leader + 1) % 3
	only := s.Endpoints()[behind : behind+1]
	byCertificate := s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.as("ann")})
	events := byCertificate.Watch(t.Context(), "ann/k", clientv3.WithCreatedNotify())
	<-events
	lease, err := byCertificate.Grant(patient(t), 60)
	must(t, err)
	version := int64(0)
	use := func(cli *clientv3.Client) {
		t.Helper()
		s.do(cli.Put(patient(t), "ann/k", "v"))
		s.do(cli.KeepAliveOnce(patient(t), lease.ID))
		version++
		if got, err := cli.Get(patient(t), "ann/k"); err != nil || got.Kvs[0].Version != version {
			t.Fatalf("after put %d: %v, %v", version, got, err)
		}
		resp := <-events
		for resp.IsProgressNotify() {
			resp = <-events
		}
		if len(resp.Events) != 1 || resp.Events[0].Kv.Version != version {
			t.Fatalf("after put %d the watch got %+v", version, resp)
		}
		if _, err := cli.Put(patient(t), "bob/k", "v"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Fatalf("a put beyond its rights: %v", err)
		}
	}
	use(byCertificate)

	// A pause of the leader may have put that replica in its place meanwhile, and a leader cannot fall behind.
	operator := s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.as("root")})
	eventually(t, func() error {
		status, err := operator.Status(patient(t), s.Endpoints()[leader])
		if now, _ := s.Leader(patient(t)); err == nil && now == behind {
			_, err = operator.MoveLeader(patient(t), status.Header.MemberId)
		}
		return err
	})
	narrow[behind].Store(true)
	outrunTail(t, s.connect(client.New, clientv3.Config{Endpoints: s.Endpoints()[leader : leader+1], TLS: s.as("root")}))
	s.do(byCertificate.Get(patient(t), "ann/k")) // which the replica may take, and could not answer for minutes
	use(byCertificate)
	byPassword := s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.guest, Username: "ann", Password: "ann"})
	use(byPassword)
	guest := s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.guest})
	if _, err := guest.Get(patient(t), "ann/k"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a guest's read: %v", err)
	}
	refused := <-byPassword.Watch(patient(t), "bob/k")
	says(t, "a watch beyond its rights", refused.Err(), "permission denied")
	awaitLogLine(t, s.Cluster, behind, "is forwarding")

	narrow[behind].Store(false)
	for !strings.Contains(s.Log(behind), "no longer forwarding") && version < 10_000 {
		use(byPassword)
	}
	awaitLogLine(t, s.Cluster, behind, "no longer forwarding")
	for range 20 {
		use(byCertificate)
	}
}

// startWithNarrowFollower returns a cluster that has written far more than one follower can take in a test's time.
func startWithNarrowFollower(t *testing.T) (c *local.Cluster, follower int) {
	var narrow [3]atomic.Bool
	c = localtest.StartWith(t, behindStraits(t, &narrow))
	leader, err := c.Leader(patient(t))
	must(t, err)
	follower = (leader + 1) % 3
	narrow[follower].Store(true)
	outrunTail(t, connect(t, c.Endpoints()[leader]))
	return c, follower
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

// `etcdctl endpoint hashkv` compares members, and `endpoint health` lists the alarms.
func TestAReplicaThatForwardsBorrowsNoHashAndNoHealth(t *testing.T) {
	c, follower := startWithNarrowFollower(t)
	awaitLogLine(t, c, follower, "is forwarding")
	conn := connectGRPC(t, c.Endpoints()[follower])
	written, err := pb.NewKVClient(conn).Put(patient(t), &pb.PutRequest{Key: []byte("k")})
	must(t, err)
	maintenance := pb.NewMaintenanceClient(conn)
	if got, err := maintenance.HashKV(briefly(t), &pb.HashKVRequest{Revision: written.Header.Revision}); err == nil {
		t.Errorf("it hashed a revision that it lacks: %v", got)
	}
	if got, err := maintenance.Alarm(briefly(t), &pb.AlarmRequest{}); err == nil {
		t.Errorf("it passes for healthy: %v", got)
	}
}

// Whoever replaces disks in turn takes an answer to mean that the next may go.
func TestAnEmptiedReplicaForwardsNothingWhileItCopies(t *testing.T) {
	c, follower := startWithNarrowFollower(t)
	must(t, errors.Join(c.Wipe(follower), c.Restart(follower)))
	eventually(t, func() error {
		s, err := client.Inspect(patient(t), c.Endpoints()[follower], nil)
		if err == nil && !strings.Contains(s.Waiting, "copying state") {
			return errors.New("the replica says " + s.Waiting)
		}
		return err
	})
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		kv := pb.NewKVClient(connectGRPC(t, c.Endpoints()[follower]))
		if got, err := kv.Range(briefly(t), &pb.RangeRequest{Key: []byte("k")}); err == nil {
			t.Fatalf("it answered %v", got)
		}
	}
}

func awaitLogLine(t *testing.T, c *local.Cluster, i int, line string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(c.Log(i), line) {
			return fmt.Errorf("no %q in the log", line)
		}
		return nil
	})
}

func TestUsersWritesThatAReplicaTookAsItFellBehindAreAnsweredAndRunOnce(t *testing.T) {
	var narrow [3]atomic.Bool
	s := startSecuredWith(t, behindStraits(t, &narrow))
	s.addUser("ann")
	s.addUser("bob")
	leader, err := s.Leader(patient(t))
	must(t, err)
	behind := (leader + 1) % 3
	only := s.Endpoints()[behind : behind+1]
	writers := map[string]*clientv3.Client{
		"ann/k": s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.as("ann")}),
		"bob/k": s.connect(clientv3.New, clientv3.Config{Endpoints: only, TLS: s.guest, Username: "bob", Password: "bob"}),
	}
	putAll := func() {
		var puts errgroup.Group
		for key, writer := range writers {
			puts.Go(func() error {
				_, err := writer.Put(patient(t), key, "v")
				return err
			})
		}
		must(t, puts.Wait())
	}
	putAll()
	root := s.connect(client.New, clientv3.Config{Endpoints: s.Endpoints()[leader : leader+1], TLS: s.as("root")})
	narrow[behind].Store(true)
	defer narrow[behind].Store(false)
	for range 3 {
		s.do(root.Put(patient(t), "large", strings.Repeat("x", 1<<20)))
	}
	putAll()
	narrow[behind].Store(false)
	putAll()
	for key := range writers {
		if got, err := root.Get(patient(t), key); err != nil || got.Kvs[0].Version != 3 {
			t.Errorf("after three puts: %v, %v", got, err)
		}
	}
}
