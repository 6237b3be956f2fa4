package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// startCheckedLoad sends the lab's usual mix until finish. That requires that no command failed,
// and that every answer was right.
func startCheckedLoad(t *testing.T, cfg load.Config) (finish func()) {
	s, err := scenario.Find("healthy")
	must(t, err)
	s.Seconds, s.Rate, s.Keys, s.Clients, s.Watchers, s.Updates = 3, 400, 200, 10, 10, 50
	s.Leases, s.LeaseTTL, s.Retries, s.Timeout = 100, 60, 0, 10_000
	var mu sync.Mutex
	var ops []checker.Op
	cfg.Scenario, cfg.Part, cfg.Parts = s, 1, 1
	cfg.Record = func(o checker.Op) {
		mu.Lock()
		defer mu.Unlock()
		ops = append(ops, o)
	}
	g, err := load.New(cfg)
	must(t, err)
	closeLoad := sync.OnceFunc(g.Close)
	t.Cleanup(closeLoad)
	start, err := g.Prepare(t.Context(), func() {})
	must(t, err)
	sending, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for sending.Err() == nil { // Stopping a run would fail its last commands.
			g.Run(t.Context(), time.Now())
		}
	})
	t.Cleanup(running.Wait)
	return func() {
		t.Helper()
		stop()
		running.Wait()
		must(t, g.Finish(patient(t)))
		closeLoad()
		v, stats := checker.Check(checker.History{Ops: slices.Values(ops)}), g.Stats()
		calls := g.Meter.Between(0, time.Since(start))
		t.Logf("%s: %d commands answered, %d failed; %+v; %+v", cfg.Prefix, calls.Answered, calls.Failed, stats, v)
		if v.Violations > 0 || v.Writes < 200 || v.WatchEvents < 200 || calls.Failed > 0 || len(stats.Failures) > 0 || stats.LeasesLost > 0 {
			t.Fail()
		}
		if !cfg.Stock && stats.Retries == 0 {
			t.Error("no counter hung up and asked again")
		}
	}
}

func mustSay(t *testing.T, want string, args ...string) {
	t.Helper()
	if stdout, stderr, code := steadyhand(t, args...); code != 0 || !strings.Contains(stdout, want) {
		t.Fatalf("steadyhand %q: exit code %d, want %q in:\n%s%s", args, code, want, stdout, stderr)
	}
}

// backedUp saves a backup, and returns its state and its path.
func backedUp(t *testing.T, flags ...string) (*store.Store, string) {
	path := filepath.Join(t.TempDir(), "backup")
	mustSay(t, "", append([]string{"snapshot", "save", path}, flags...)...)
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	reader, err := snapshot.NewReader(file)
	must(t, err)
	st := store.New()
	t.Cleanup(st.Close)
	_, err = reader.Load(st)
	must(t, err)
	return st, path
}

func TestRollingForwardBackAndForwardAndFinalizingFailsNoCommand(t *testing.T) {
	older, newer := localtest.ReleasedBinary(t), localtest.Binary(t)
	c := localtest.StartWith(t, local.Config{Binary: older, Replicas: 3})
	var relays [2]*local.Relay
	for i := range relays {
		relay, err := c.StartRelay(fmt.Sprint("relay", i))
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(patient(t)))
		relays[i] = relay
	}
	relayed := []string{relays[0].Endpoint(), relays[1].Endpoint()}
	loads := []func(){
		startCheckedLoad(t, load.Config{Prefix: "/direct/", Endpoints: c.Endpoints()}),
		startCheckedLoad(t, load.Config{Prefix: "/relayed/", Endpoints: relayed}),
		startCheckedLoad(t, load.Config{Prefix: "/stock/", Endpoints: c.Endpoints(), Stock: true}),
	}
	const dwell = 300 * time.Millisecond // so that each mixture of programs carries load
	roll := func(binary string, replicas ...int) {
		for _, i := range replicas {
			c.Install(i, binary)
			must(t, c.Roll(patient(t), i))
			time.Sleep(dwell)
			if i < len(relays) {
				must(t, relays[i].Install(patient(t), binary))
			}
		}
	}
	// Every replica's own backup shows which format and rules it uses.
	requireFormat := func(finalized bool) {
		t.Helper()
		lease, err := connect(t, c.Endpoints()...).Grant(patient(t), 600)
		must(t, err)
		for _, endpoint := range c.Endpoints() {
			st, path := backedUp(t, "--endpoints", endpoint)
			_, held := st.LeaseView().Holder(int64(lease.ID))
			said, err := exec.CommandContext(patient(t), older, "snapshot", "verify", path).CombinedOutput()
			if !held || (st.ClusterVersion() == version.Newest) != finalized || (err != nil) != finalized || strings.Contains(string(said), "has format 14") != finalized {
				t.Fatalf("finalized: %t, version: %d, holder: %t, and the older program says: %v\n%s", finalized, st.ClusterVersion(), held, err, said)
			}
		}
	}
	finalize := []string{"upgrade", "finalize", endpointsFlag(c)}

	roll(newer, 0)
	mustRefuse(t, "too old on r2, r3", finalize...)
	awaitStatus(t, c, 0, "(cluster versions 3 to 4): r2, r3.", "(cluster versions 4 to 5): r1.", "at version 4.\n")
	roll(newer, 1, 2)
	requireFormat(false)
	(&oldCluster{Cluster: c, t: t, cli: connect(t, c.Endpoints()...)}).fillUntilCheckpoint() // for the older program to start from
	roll(older, 2, 1, 0)
	roll(newer, 0, 1, 2)
	awaitStatus(t, c, 0, "at version 4. Every member can run a newer one")
	mustSay(t, "from version 4 to 5", finalize...)
	mustSay(t, "at version 5 already", finalize...)
	roll(newer, 0)
	requireFormat(true)
	for _, finish := range loads {
		finish()
	}
}

// mustNotStart requires that replica i ends by itself, says want, and leaves its folder as it was.
func mustNotStart(t *testing.T, c *local.Cluster, i int, want string, flags ...string) {
	t.Helper()
	c.Kill(i)
	must(t, os.MkdirAll(c.DataDir(i), 0o700))
	must(t, os.RemoveAll(c.LogPath(i)))
	before := fingerprint(t, c.DataDir(i))
	must(t, c.RestartWith(i, flags...))
	eventually(t, func() error {
		if c.Crashed() == nil {
			return errors.New("it is still running")
		}
		return nil
	})
	if said := c.Crashed().Error(); !strings.Contains(said, "exit status 1") || !strings.Contains(said, want) {
		t.Errorf("want %q in: %s", want, said)
	}
	if after := fingerprint(t, c.DataDir(i)); !slices.Equal(after, before) {
		t.Errorf("the folder had %q, and has %q", before, after)
	}
}

func TestAnOlderProgramStaysOutOfAFinalizedCluster(t *testing.T) {
	const why = "the cluster is at version 5, and this program runs none beyond 4"
	older, newer := localtest.PreviousBinary(t), localtest.Binary(t)
	c := localtest.StartWith(t, local.Config{Binary: older, Replicas: 3})
	check := plant(t, c)
	c.Kill(0)
	unfinalized := t.TempDir()
	must(t, os.CopyFS(unfinalized, os.DirFS(c.DataDir(0))))
	upgrade := func(i int) {
		c.Install(i, newer)
		must(t, c.Restart(i))
		must(t, c.WaitServing(patient(t)))
	}
	for i := range 3 {
		upgrade(i)
	}
	mustSay(t, "to 5", "upgrade", "finalize", endpointsFlag(c))
	check()

	// Its flags name nobody to ask, so only its log can tell it.
	c.Install(1, older)
	must(t, c.Pause(2))
	_, err := connect(t, c.Endpoints()[1]).Put(patient(t), "k", "the commit index is on its disk")
	must(t, errors.Join(err, c.Resume(2)))
	mustNotStart(t, c, 1, "data folder "+c.DataDir(1)+": "+why, "--initial-cluster=")
	upgrade(1)

	// Only its peers can.
	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(unfinalized)))
	c.Install(0, older)
	mustNotStart(t, c, 0, "r2: "+why)
	upgrade(0)

	next := spare(t, c)
	flags := joiningFlags.FindString(member(t, c, 0, "add", c.Name(next), "--peer-urls", c.PeerURL(next)))
	mustNotStart(t, c, next, why, strings.Fields(flags)...)
	upgrade(next)
	check()
}

func TestOnlyRootFinalizesAndEveryWayInNamesTheHolder(t *testing.T) {
	c := localtest.Start(t, 1)
	relay, err := c.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(patient(t)))
	admin, did := connect(t, c.Endpoints()...), func(_ any, err error) { t.Helper(); must(t, err) }
	did(admin.UserAdd(patient(t), "root", "secret"))
	did(admin.UserAdd(patient(t), "worker", "secret"))
	did(admin.UserGrantRole(patient(t), "root", "root"))
	did(admin.AuthEnable(patient(t)))
	mustRefuse(t, "permission denied", "upgrade", "finalize", endpointsFlag(c), "--user=worker:secret")
	mustSay(t, "at version 5 already", "upgrade", "finalize", "--endpoints", relay.Endpoint(), "--user=root:secret")

	var leases []int64
	for _, endpoint := range []string{c.Endpoints()[0], relay.Endpoint()} {
		for _, open := range []func(clientv3.Config) (*clientv3.Client, error){client.New, clientv3.New} {
			cli, err := open(clientv3.Config{Endpoints: []string{endpoint}, Username: "worker", Password: "secret", Logger: zap.NewNop()})
			must(t, err)
			defer cli.Close()
			lease, err := cli.Grant(patient(t), 600)
			must(t, err)
			leases = append(leases, int64(lease.ID))
		}
	}
	st, _ := backedUp(t, endpointsFlag(c), "--user=root:secret")
	seen := map[string]bool{} // The relay's own address would come twice.
	for _, lease := range leases {
		holder, _ := st.LeaseView().Holder(lease)
		if holder.User != "worker" || !strings.HasPrefix(holder.Client, "127.0.0.1:") || seen[holder.Client] {
			t.Errorf("lease %x is held by %+v", lease, holder)
		}
		seen[holder.Client] = true
	}
}

// answerAsE153f93 does what that program does with a greeting of another version.
func answerAsE153f93(t *testing.T, peerURL string) {
	l, err := net.Listen("tcp", strings.TrimPrefix(peerURL, "http://"))
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			io.WriteString(conn, "steadyp\x08")
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
}

func awaitWaiting(t *testing.T, c *local.Cluster, i int, reason string) {
	t.Helper()
	eventually(t, func() error {
		status, err := client.Inspect(patient(t), c.Endpoints()[i], nil)
		if err == nil && !strings.Contains(status.Waiting, reason) {
			err = errors.New(status.Waiting)
		}
		return err
	})
}

func TestACanaryThatCannotJoinLeavesAnOlderFolderAsItWas(t *testing.T) {
	const archive = "e153f93-of-3"
	dir := unpack(t, archive)
	waiting := []string{filepath.Join(dir, "r1"), filepath.Join(dir, "r2")}
	for _, folder := range waiting { // Whoever opens a folder must lock this.
		must(t, os.WriteFile(filepath.Join(folder, "lock"), nil, 0o600))
	}
	refused := filepath.Join(unpack(t, archive), "r1")
	folders := append(waiting, refused)
	before := fingerprint(t, folders...)
	// Two of three meet each other, which is too few for an election after a full stop.
	must(t, os.Mkdir(filepath.Join(dir, "r3", "member"), 0o700))
	c := startOnOldFolders(t, archive, dir, 3)
	for i := range waiting {
		awaitWaiting(t, c, i, "waiting for 757babe7908152ab") // r3, whose name only users are told
	}
	time.Sleep(time.Second)
	c.Kill(0)
	c.Kill(1)
	answerAsE153f93(t, c.PeerURL(1))
	answerAsE153f93(t, c.PeerURL(2))
	mustRefuse(t, "r3: refused: it speaks version 8 of the peer protocol", "serve", "--name=r1", "--data-dir", refused,
		"--listen-client-urls=http://"+c.Endpoints()[0], "--listen-peer-urls", c.PeerURL(0),
		fmt.Sprintf("--initial-cluster=r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2)))
	if after := fingerprint(t, folders...); !slices.Equal(after, before) {
		t.Errorf("the folders had %q, and have %q", before, after)
	}
}

// Its peers may turn out to run an older program, which would refuse a folder of this one's format.
func TestACanaryThatCannotJoinLeavesAnEmptyFolderEmpty(t *testing.T) {
	c := localtest.Start(t, 3)
	check := plant(t, c)
	c.Kill(1)
	c.Kill(2)
	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	awaitWaiting(t, c, 0, "r2, r3 cannot be reached")
	c.Kill(0)
	if files, err := os.ReadDir(c.DataDir(0)); err != nil || len(files) != 1 || files[0].Name() != "lock" {
		t.Errorf("the folder has %v: %v", files, err)
	}
	for i := range 3 {
		must(t, c.Restart(i))
	}
	must(t, c.WaitServing(patient(t)))
	check()
}
