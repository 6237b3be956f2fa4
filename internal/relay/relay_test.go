package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/relay"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// startRelay runs a relay in this process, until stop or the end of the test.
func startRelay(t *testing.T, c *local.Cluster) (url string, stop func()) {
	return startRelayTo(t, c.Endpoints())
}

func startRelayTo(t *testing.T, endpoints []string) (url string, stop func()) {
	address, release, err := local.ReserveAddress()
	must(t, err)
	t.Cleanup(release)
	url = "http://" + address
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		cfg := node.Config{ListenClientURLs: []string{url}, Log: slog.New(slog.DiscardHandler)}
		done <- node.RunRelay(ctx, cfg, relay.Config{Endpoints: endpoints})
	}()
	stop = sync.OnceFunc(func() {
		if cancel(); <-done != nil {
			t.Error("the relay could not run")
		}
	})
	t.Cleanup(stop)
	awaitStatus(t, url, (*api.Status).GetServing)
	return url, stop
}

func awaitStatus(t *testing.T, url string, holds func(*api.Status) bool) {
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) {
		if s, err := client.Inspect(ctx, url, nil); err == nil && holds(s) {
			return
		}
		must(t, ctx.Err())
	}
}

func connect(t *testing.T, dial func(clientv3.Config) (*clientv3.Client, error), url, user string) *clientv3.Client {
	cli, err := dial(clientv3.Config{Endpoints: []string{url}, Username: user, Password: user, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

var libraries = map[string]func(clientv3.Config) (*clientv3.Client, error){"native": client.New, "stock": clientv3.New}

func TestEveryAnswerIsRightThroughFaults(t *testing.T) {
	for name := range libraries {
		t.Run(name, func(t *testing.T) {
			c, ctx := localtest.Start(t, 3), patient(t)
			first, stopFirst := startRelay(t, c)
			second, _ := startRelay(t, c)
			s, err := scenario.Find("healthy")
			must(t, err)
			s.Seconds, s.Rate, s.Keys, s.Clients, s.Watchers, s.Updates, s.LeaseTTL = 7, 400, 200, 20, 20, 50, 60
			s.Reconnects = []scenario.Span{{At: 5, For: 2}}
			var mu sync.Mutex
			var ops []checker.Op
			g, err := load.New(load.Config{Scenario: s, Endpoints: []string{first, second}, Stock: name == "stock", Prefix: "/", Part: 1, Parts: 1,
				Record: func(o checker.Op) { mu.Lock(); ops = append(ops, o); mu.Unlock() }})
			must(t, err)
			closeLoad := sync.OnceFunc(g.Close)
			defer closeLoad()
			start, err := g.Prepare(ctx, func() {})
			must(t, err)
			var running sync.WaitGroup
			running.Go(func() { g.Run(ctx, start) })
			defer running.Wait()

			time.Sleep(time.Second)
			leader, err := c.Leader(ctx)
			must(t, err)
			must(t, c.Pause(leader))
			time.Sleep(time.Second)
			must(t, c.Resume(leader))
			time.Sleep(time.Second)
			c.Kill((leader + 1) % 3)
			time.Sleep(time.Second)
			stopFirst()
			running.Wait()
			must(t, g.Finish(ctx))
			closeLoad()

			v := checker.Check(checker.History{Ops: slices.Values(ops), Exclusive: true})
			if v.Violations > 0 || v.Writes < 500 || v.WatchEvents < 500 {
				t.Errorf("%+v", v)
			}
		})
	}
}

// next returns the values of the next n events.
func next(t *testing.T, watch clientv3.WatchChan, n int) (values []string) {
	t.Helper()
	for len(values) < n {
		resp, open := <-watch
		if !open || resp.Err() != nil {
			t.Fatalf("the watch ended after %d of %d events: %v", len(values), n, resp.Err())
		}
		for _, e := range resp.Events {
			values = append(values, strings.TrimSpace(string(e.Kv.Value)))
		}
	}
	return values
}

// awaitWatches waits until the voters hold so many watches in all.
func awaitWatches(t *testing.T, c *local.Cluster, want int) {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(50 * time.Millisecond) {
		got := 0
		for _, endpoint := range c.Endpoints() {
			got += watchesAt(t, endpoint)
		}
		if got == want {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("the voters hold %d watches, want %d", got, want)
		}
	}
}

func TestAlikeWatchesAreMerged(t *testing.T) {
	c, ctx := localtest.Start(t, 3), patient(t)
	url, _ := startRelay(t, c)
	writer := connect(t, client.New, url, "")
	put := func(key, value string) int64 {
		resp, err := writer.Put(ctx, key, value)
		must(t, err)
		return resp.Header.Revision
	}
	first := put("config", "old")
	var clients []*clientv3.Client
	var watches []clientv3.WatchChan
	for range 5 {
		for _, dial := range libraries {
			clients = append(clients, connect(t, dial, url, ""))
			watches = append(watches, clients[len(clients)-1].Watch(ctx, "config", clientv3.WithRev(first)))
		}
	}
	awaitWatches(t, c, 1)

	// A second watch takes a stock client's stream out of the shared feed.
	var others []clientv3.WatchChan
	for _, cli := range clients[:2] {
		others = append(others, cli.Watch(ctx, "other", clientv3.WithRev(first)))
	}
	put("other", "x")
	// Nobody reads meanwhile, so the native clients fill their windows and must read history.
	want := []string{"old"}
	for i := range 40 {
		want = append(want, fmt.Sprint(i))
		put("config", fmt.Sprintf("%-100000d", i))
	}
	for i, watch := range watches {
		if got := next(t, watch, len(want)); !slices.Equal(got, want) {
			t.Errorf("watch %d got %v", i, got)
		}
	}
	for _, watch := range others {
		next(t, watch, 1)
	}
	last := put("unwatched", "")
	for i, watch := range watches[2:] {
		for revision := int64(0); revision < last; {
			must(t, clients[2+i].RequestProgress(ctx))
			select {
			case resp := <-watch:
				revision = resp.Header.GetRevision()
			case <-time.After(100 * time.Millisecond):
			}
		}
	}

	_, err := writer.Compact(ctx, last)
	must(t, err)
	// A watch is only as far along as its replica, which may not be the one that answered.
	after := put("unwatched", "")
	for _, endpoint := range c.Endpoints() {
		direct := connect(t, clientv3.New, endpoint, "")
		for revision := int64(0); revision < after; {
			status, err := direct.Status(ctx, endpoint)
			must(t, err)
			revision = status.Header.Revision
		}
	}
	for name, dial := range libraries {
		if resp := <-connect(t, dial, url, "").Watch(ctx, "config", clientv3.WithRev(first)); resp.CompactRevision != last {
			t.Errorf("%s: a watch from before a compaction got %d events, and %v", name, len(resp.Events), resp.Err())
		}
	}
}

func TestEachClientKeepsItsOwnCredential(t *testing.T) {
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4"), patient(t)
	url, _ := startRelay(t, c)
	admin := connect(t, clientv3.New, url, "")
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	for _, name := range []string{"root", "ann", "bob"} {
		check(admin.UserAdd(ctx, name, name))
		check(admin.RoleAdd(ctx, name))
		check(admin.UserGrantRole(ctx, name, name))
		check(admin.RoleGrantPermission(ctx, name, name, "", clientv3.PermissionType(clientv3.PermReadWrite)))
	}
	check(admin.AuthEnable(ctx))
	for name, dial := range libraries {
		ann, bob := connect(t, dial, url, "ann"), connect(t, dial, url, "bob")
		watch := ann.Watch(ctx, "ann")
		check(ann.Put(ctx, "ann", "secret"))
		next(t, watch, 1)
		if _, err := bob.Get(ctx, "ann"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("%s: another user's read: %v", name, err)
		}
		if resp := <-bob.Watch(ctx, "ann"); resp.Err() == nil {
			t.Errorf("%s: another user could watch", name)
		}
		if _, err := connect(t, dial, url, "").Get(ctx, "ann"); err == nil {
			t.Errorf("%s: nobody could read", name)
		}
	}
}

func TestWatchesOfDifferentUsersAreMergedAndEachCanBeRevoked(t *testing.T) {
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4"), patient(t)
	url, _ := startRelay(t, c)
	admin := connect(t, client.New, url, "")
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	users := []string{"root", "ann", "bob", "eve"}
	for _, name := range users {
		check(admin.UserAdd(ctx, name, name))
		check(admin.RoleAdd(ctx, name))
		check(admin.UserGrantRole(ctx, name, name))
		check(admin.RoleGrantPermission(ctx, name, "config", "", clientv3.PermissionType(clientv3.PermRead)))
	}
	check(admin.AuthEnable(ctx))
	admin = connect(t, client.New, url, "root")
	streams := map[string]pb.Watch_WatchClient{}
	for _, name := range users {
		login, err := admin.Authenticate(ctx, name, name)
		must(t, err)
		streams[name] = watchPlain(metadata.AppendToOutgoingContext(ctx, "token", login.Token), t, dialPlain(t, url), "config")
	}
	for name, revoke := range map[string]func(){
		"ann": func() { check(admin.RoleRevokePermission(ctx, "ann", "config", "")) },
		"bob": func() { check(admin.UserChangePassword(ctx, "bob", "new")) },
		"eve": func() { check(admin.UserDelete(ctx, "eve")) },
	} {
		awaitWatches(t, c, 1)
		revoke()
		check(admin.Put(ctx, "config", "secret"))
		if resp, err := streams[name].Recv(); err == nil || ctx.Err() != nil {
			t.Fatalf("once revoked, %s got %v and %v", name, resp, err)
		}
		delete(streams, name)
		for _, stream := range streams {
			expectEvent(t, stream, 0)
		}
	}
}

func watchesAt(t *testing.T, endpoint string) (n int) {
	resp, err := http.Get("http://" + strings.TrimPrefix(endpoint, "http://") + "/metrics")
	must(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(t, err)
	_, figure, _ := strings.Cut(string(text), "\netcd_debugging_mvcc_watch_stream_total ")
	_, err = fmt.Sscan(figure, &n)
	must(t, err)
	return n
}

// run runs the program, and requires success.
func run(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(patient(t), localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v\n%s", args, err, out)
	}
}

func backUp(t *testing.T, c *local.Cluster) (file string) {
	file = filepath.Join(t.TempDir(), "backup")
	run(t, "snapshot", "save", file, "--endpoints", strings.Join(c.Endpoints(), ","), "--timeout", "2m")
	return file
}

func TestARelayFollowsItsEndpointsToANewCluster(t *testing.T) {
	c := localtest.Start(t, 3)
	empty, founders := backUp(t, c), fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	url, _ := startRelay(t, c)
	ctx, cli := patient(t), connect(t, client.New, url, "")
	before, err := cli.Put(ctx, "k", "old")
	must(t, err)
	for range 200 { // so that the old log is the longer
		_, err = cli.Put(ctx, "k", "old")
		must(t, err)
	}
	for i := range 3 {
		must(t, c.Wipe(i))
		run(t, "snapshot", "restore", empty, "--name", c.Name(i), "--data-dir", c.DataDir(i),
			"--initial-cluster", founders, "--initial-cluster-token", "another")
	}
	for i := range 3 {
		must(t, c.RestartWith(i, "--initial-cluster-token", "another"))
	}
	after, err := cli.Get(ctx, "k")
	must(t, err)
	if len(after.Kvs) != 0 || after.Header.ClusterId == before.Header.ClusterId {
		t.Errorf("the answer is from the old cluster: %v", after)
	}
	_, err = cli.Put(ctx, "k", "new")
	must(t, err)
}

func TestNeitherARelayNorAClientMovesToAStranger(t *testing.T) {
	for name, flags := range map[string][]string{"other flags": {"--initial-cluster-token", "another"}, "the same flags": nil} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, 1)
			url, _ := startRelay(t, c)
			clients := []*clientv3.Client{connect(t, clientv3.New, url, ""), connect(t, client.New, c.Endpoints()[0], "")}
			for _, cli := range clients {
				_, err := cli.Put(patient(t), "k", "ours")
				must(t, err)
			}
			c.PowerOff(0)
			aside := filepath.Join(t.TempDir(), "aside")
			must(t, os.Rename(c.DataDir(0), aside))
			must(t, c.RestartWith(0, flags...))
			must(t, c.WaitServing(patient(t)))
			for i, cli := range clients {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				if resp, err := cli.Get(ctx, "k"); err == nil {
					t.Errorf("client %d read %v from the stranger", i, resp)
				}
				cancel()
			}

			must(t, c.Wipe(0))
			must(t, os.Rename(aside, c.DataDir(0)))
			must(t, c.RestartWith(0, "--initial-cluster-token", node.DefaultToken))
			for i, cli := range clients {
				if resp, err := cli.Get(patient(t), "k"); err != nil || len(resp.Kvs) != 1 {
					t.Errorf("with its cluster back, client %d read %v, %v", i, resp, err)
				}
			}
		})
	}
}

// A stingy connection passes on its first megabyte, and no more until it is released.
type stingy struct {
	net.Conn
	read     int
	stuck    func()
	released <-chan struct{}
}

func (s *stingy) Read(p []byte) (int, error) {
	if s.read > 1<<20 {
		s.stuck()
		<-s.released
	}
	n, err := s.Conn.Read(p)
	s.read += n
	return n, err
}

func TestAHugeResponseOnItsWayHoldsUpNoWrite(t *testing.T) {
	c, ctx := localtest.Start(t, 1), patient(t)
	direct := connect(t, client.New, c.Endpoints()[0], "")
	for i := range 8 {
		_, err := direct.Put(ctx, fmt.Sprint("big/", i), strings.Repeat("x", 1<<20))
		must(t, err)
	}
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer proxy.Close()
	underWay, stuck := context.WithCancel(ctx)
	released, release := context.WithCancel(ctx)
	defer stuck()
	defer release()
	go func() {
		for in, err := proxy.Accept(); err == nil; in, err = proxy.Accept() {
			if out, err := net.Dial("tcp", strings.TrimPrefix(c.Endpoints()[0], "http://")); err == nil {
				go func() { _, _ = io.Copy(out, in); out.Close() }()
				go func() { _, _ = io.Copy(in, &stingy{Conn: out, stuck: stuck, released: released.Done()}); in.Close() }()
			}
		}
	}()
	url, _ := startRelayTo(t, []string{proxy.Addr().String()})
	greedy, modest := connect(t, clientv3.New, url, ""), connect(t, clientv3.New, url, "")
	read := make(chan error, 1)
	go func() {
		resp, err := greedy.Get(ctx, "big/", clientv3.WithPrefix())
		if err == nil && len(resp.Kvs) != 8 {
			err = fmt.Errorf("read %d keys", len(resp.Kvs))
		}
		read <- err
	}()
	<-underWay.Done()
	_, err = modest.Put(ctx, "small", "x")
	must(t, err)
	release()
	must(t, <-read)
}

// One of its two endpoints is a forgotten member of the old cluster, so the new one never has most of them.
func TestARelayLeavesAForgottenMemberAndTellsItsClients(t *testing.T) {
	c := localtest.Start(t, 3)
	empty := backUp(t, c)
	restored := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", empty} })
	restored.Kill(0)
	// Under the name that it advertises, the member would be half of a list whose other half its cluster does not know, and be doubted.
	url, _ := startRelayTo(t, []string{strings.Replace(c.Endpoints()[0], "127.0.0.1", "localhost", 1), restored.Endpoints()[0]})
	ctx, cli := patient(t), connect(t, client.New, url, "")
	watch := cli.Watch(ctx, "k", clientv3.WithRev(1))
	before, err := cli.Put(ctx, "k", "old")
	must(t, err)
	<-watch

	c.Kill(1)
	c.Kill(2)
	must(t, restored.Restart(0))
	after, err := cli.Get(ctx, "k")
	must(t, err)
	if len(after.Kvs) != 0 || after.Header.ClusterId == before.Header.ClusterId {
		t.Errorf("the answer is from the old cluster: %v", after)
	}
	if resp := <-watch; resp.Err() == nil || !strings.Contains(resp.Err().Error(), "was restored") {
		t.Errorf("the watch got %v and %v", resp.Events, resp.Err())
	}
}

func TestARelayAndAClientKeepTheMembersThatTheyFoundAtAnAcceptedRisk(t *testing.T) {
	c := localtest.Start(t, 3)
	url, _ := startRelay(t, c)
	native, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop()})
	must(t, err)
	defer native.Close()
	clients := []*clientv3.Client{native, connect(t, client.New, url, "")}
	write := func() {
		for i, cli := range clients {
			for ctx := patient(t); ; { // one that is in doubt when the history changes fails
				_, err := cli.Put(ctx, "k", "v")
				if err == nil {
					break
				} else if ctx.Err() != nil {
					t.Fatalf("client %d: %v", i, err)
				}
			}
		}
	}
	write()

	founders := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	for old := range 2 {
		i, err := c.Spare()
		must(t, err)
		must(t, c.RestartWith(i, "--initial-cluster-state", "existing", "--initial-cluster", founders+","+c.Name(i)+"="+c.PeerURL(i)))
		run(t, "member", "replace", c.Name(old), c.Name(i), "--peer-urls", c.PeerURL(i), "--endpoints", c.Endpoints()[2], "--timeout", "2m")
		c.Kill(old)
	}
	write()
	c.Kill(2)
	write() // by the members that they have found

	c.PowerOff(3)
	c.PowerOff(4)
	must(t, c.Restart(4))
	must(t, c.Restart(3))
	acceptRisk := []string{"accept-risk", "--yes", "--data-dir", c.DataDir(3), "--endpoints", strings.Join(c.Endpoints()[3:], ",")}
	for ctx := patient(t); exec.CommandContext(ctx, localtest.Binary(t), acceptRisk...).Run() != nil; {
		must(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	write()
}

func TestEtcdsClientLeavesARelayThatReachesNoVoter(t *testing.T) {
	c, ctx := localtest.Start(t, 3), patient(t)
	stranded, _ := startRelayTo(t, c.Endpoints()[:1])
	healthy, _ := startRelayTo(t, c.Endpoints()[1:])
	cli := connect(t, clientv3.New, stranded, "")
	watch := cli.Watch(ctx, "k", clientv3.WithCreatedNotify())
	<-watch
	cli.SetEndpoints(stranded, healthy)
	must(t, c.Pause(0))
	_, err := connect(t, client.New, healthy, "").Put(ctx, "k", "v")
	must(t, err)
	next(t, watch, 1)
	for range 10 {
		_, err := cli.Put(ctx, "k", "v")
		must(t, err)
	}
}

// A cluster of its own stands for the majority's side, since etcd's client cannot tell.
func TestEtcdsClientLeavesARelayOnTheMinoritysSide(t *testing.T) {
	c, majority := localtest.Start(t, 3), localtest.Start(t, 1)
	url, _ := startRelayTo(t, c.Endpoints()[:1])
	ctx, cli := patient(t), connect(t, clientv3.New, url, "")
	_, err := cli.Put(ctx, "k", "v")
	must(t, err)
	c.Kill(1)
	c.Kill(2)
	for s, err := client.Inspect(ctx, url, nil); err != nil || s.Leader != 0; s, err = client.Inspect(ctx, url, nil) {
		must(t, ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	cli.SetEndpoints(url, majority.Endpoints()[0])
	for served := 0; served < 10; served++ { // The relay gets every other call.
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		if _, err := cli.Put(brief, "k", "v"); err != nil {
			served = -1
		}
		cancel()
		must(t, ctx.Err())
	}
}

func TestARelaysProbesSeeAnAlarm(t *testing.T) {
	url, _ := startRelay(t, localtest.Start(t, 1))
	ctx, maintenance := patient(t), pb.NewMaintenanceClient(connect(t, clientv3.New, url, "").ActiveConnection())
	for _, step := range []struct {
		action pb.AlarmRequest_AlarmAction
		want   int
	}{{pb.AlarmRequest_ACTIVATE, http.StatusServiceUnavailable}, {pb.AlarmRequest_DEACTIVATE, http.StatusOK}} {
		_, err := maintenance.Alarm(ctx, &pb.AlarmRequest{Action: step.action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		must(t, err)
		for got, began := 0, time.Now(); got != step.want; time.Sleep(20 * time.Millisecond) {
			resp, err := http.Get(url + "/health")
			must(t, err)
			resp.Body.Close()
			if got = resp.StatusCode; time.Since(began) > 30*time.Second {
				t.Fatalf("after %v, /health gives %d", step.action, got)
			}
		}
	}
}
