package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

const (
	workerVariable = "STEADYHAND_TEST_WORKER"
	workersLock    = "/locks/report"
	workersTTL     = 5
)

// addressedConfig is for etcd's client. The function returns the local address of its latest connection.
func addressedConfig(endpoint string) (_ clientv3.Config, address func() string) {
	var latest atomic.Value
	dial := grpc.WithContextDialer(func(ctx context.Context, to string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", to)
		if err == nil {
			latest.Store(conn.LocalAddr())
		}
		return conn, err
	})
	cfg := clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dial}}
	return cfg, func() string { return fmt.Sprint(latest.Load()) }
}

// holdLockForever is a process that prints its address and its lease once it has the lock, and ends with its input.
func holdLockForever(endpoint string) {
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	cfg, address := addressedConfig(endpoint)
	cli, err := clientv3.New(cfg)
	check(err)
	session, err := concurrency.NewSession(cli, concurrency.WithTTL(workersTTL))
	check(err)
	check(concurrency.NewMutex(session, workersLock).Lock(context.Background()))
	fmt.Printf("%s %x\n", address(), session.Lease())
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func startWorker(t *testing.T, endpoint string) (_ *os.Process, address, lease string) {
	worker := exec.CommandContext(patient(t), os.Args[0])
	worker.Env, worker.Stderr = append(os.Environ(), workerVariable+"="+endpoint), os.Stderr
	_, err := worker.StdinPipe()
	must(t, err)
	out, err := worker.StdoutPipe()
	must(t, err)
	must(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() })
	_, err = fmt.Fscan(out, &address, &lease)
	must(t, err)
	return worker.Process, address, lease
}

// keepCalling repeats a call until the test ends.
func keepCalling(t *testing.T, rest time.Duration, call func(ctx context.Context, i int)) {
	var calling sync.WaitGroup
	t.Cleanup(calling.Wait)
	calling.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			call(t.Context(), i)
			time.Sleep(rest)
		}
	})
}

func topReport(t *testing.T, args ...string) *top.Report {
	t.Helper()
	stdout, stderr, code := steadyhand(t, append([]string{"top", "--json", "--timeout=1m"}, args...)...)
	if code != 0 {
		t.Fatalf("exit code %d: %s%s", code, stdout, stderr)
	}
	report := new(top.Report)
	must(t, json.Unmarshal([]byte(stdout), report))
	return report
}

func TestTopNamesAScannerAHammererAndAFrozenWorker(t *testing.T) {
	const promised = 10 * time.Second
	c := localtest.Start(t, 3)
	relay, own := namedRelay(t, c, "edge"), connect(t, c.Endpoints()...)
	for batch := range 20 {
		must(t, failure(own.Txn(patient(t)).Then(putsOf(fmt.Sprintf("/pods/%d-", batch), 100, strings.Repeat("v", 200))...).Commit()))
	}
	stock := func(endpoint string) (*clientv3.Client, func() string) {
		cfg, address := addressedConfig(endpoint)
		cli, err := clientv3.New(cfg)
		must(t, err)
		t.Cleanup(func() { cli.Close() })
		return cli, address
	}
	scanner, scannersAddress := stock(c.Endpoints()[1])
	hammerer, hammerersAddress := stock(relay.Endpoint())
	for n := range 10 {
		bystander := connect(t, c.Endpoints()...)
		keepCalling(t, 50*time.Millisecond, func(ctx context.Context, i int) { _, _ = bystander.Put(ctx, fmt.Sprintf("/jobs/%d/%d", n, i), "v") })
	}

	worker, workersAddress, workersLease := startWorker(t, relay.Endpoint())
	session, err := concurrency.NewSession(own)
	must(t, err)
	keepCalling(t, 100*time.Millisecond, func(ctx context.Context, _ int) { _ = concurrency.NewMutex(session, workersLock).Lock(ctx) })
	eventually(t, func() error {
		locks := topReport(t, endpointsFlag(c)).Locks
		if len(locks) != 1 || locks[0].Name != workersLock || locks[0].Waiting != 1 ||
			locks[0].Queue[0].Holder != workersAddress || locks[0].Queue[1].ID != fmt.Sprintf("%x", session.Lease()) {
			return fmt.Errorf("the locks are %+v", locks)
		}
		return nil
	})

	began := time.Now()
	must(t, worker.Signal(syscall.SIGSTOP))
	keepCalling(t, 0, func(ctx context.Context, _ int) { _, _ = scanner.Get(ctx, "/pods/", clientv3.WithPrefix()) })
	keepCalling(t, 0, func(ctx context.Context, _ int) { _, _ = hammerer.Put(ctx, "/flags/hot", "v") })
	unnamed := map[string]func(*top.Report) bool{
		"the scanner": func(r *top.Report) bool {
			return len(r.Costly) > 0 && r.Costly[0].Caller == scannersAddress() && r.Costly[0].Work > r.Costly[0].ResponseBytes*3/2 &&
				r.Clients[0].Name == scannersAddress() && r.Clients[0].Mostly == "scan /pods/" && r.Prefixes[0].Name == "/pods/"
		},
		"the hammerer": func(r *top.Report) bool {
			return len(r.Keys) > 0 && r.Keys[0].Name == "/flags/hot" && r.Keys[0].Mostly == hammerersAddress()+" via 127.0.0.1"
		},
		"the frozen worker": func(r *top.Report) bool {
			return len(r.Expired) == 1 && r.Expired[0].Holder == workersAddress && r.Expired[0].ID == workersLease &&
				r.Expired[0].Key == workersLock+"/"+workersLease && r.Expired[0].RenewedAgo-r.Expired[0].ExpiredAgo >= workersTTL
		},
	}
	for ; len(unnamed) > 0; time.Sleep(100 * time.Millisecond) {
		report := topReport(t, endpointsFlag(c))
		took := time.Since(began)
		for who, isNamed := range unnamed {
			if took > promised {
				t.Fatalf("%s was not named within %v: %+v", who, promised, report)
			}
			if isNamed(report) {
				t.Logf("%s was named after %v", who, took.Round(10*time.Millisecond))
				delete(unnamed, who)
			}
		}
	}

	text, _, _ := steadyhand(t, "top", endpointsFlag(c))
	t.Log("\n" + text)
	mustSay(t, fmt.Sprintf("%x", session.Lease()), "top", endpointsFlag(c), "--lock", workersLock)
	mustSay(t, "Nobody holds that lock.", "top", endpointsFlag(c), "--lock", "/locks/other")
	mustSay(t, "The calls to r2, r3 are missing", "top", "--endpoints", c.Endpoints()[0])
	if stdout, _, code := steadyhand(t, "top", "--endpoints", relay.Endpoint()); code != 1 || !strings.Contains(stdout, "this is a relay") {
		t.Errorf("at a relay, top gave exit code %d and said %s", code, stdout)
	}
}

func TestTopWorksWithoutAQuorum(t *testing.T) {
	c := localtest.Start(t, 3)
	_, address, _ := startWorker(t, c.Endpoints()[0])
	c.Kill(1)
	c.Kill(2)
	eventually(t, func() error {
		stdout, _, code := steadyhand(t, "top", endpointsFlag(c), "--timeout=1m", "--lock", workersLock)
		if code != 1 || !strings.Contains(stdout, "holds  "+address) || !strings.Contains(stdout, c.Endpoints()[2]) {
			t.Fatalf("top gave exit code %d and said %s", code, stdout)
		}
		return holds(stdout, "Leases and locks may be out of date")
	})
	mustRefuse(t, "--limit must be positive", "top", endpointsFlag(c), "--limit=0")
}

func TestOnlyRootSeesWhoCallsByEachProtocol(t *testing.T) {
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--bcrypt-cost=4", "--console-shows-keys"}})
	s, ctx, endpoint := &secured{Cluster: c, t: t, root: connect(t, c.Endpoints()...)}, patient(t), c.Endpoints()[0]
	users := []string{"secret-native", "secret-grpc", "secret-json"}
	s.do(s.root.UserAdd(ctx, "root", "root"))
	s.do(s.root.UserGrantRole(ctx, "root", "root"))
	s.do(s.root.AuthEnable(ctx))
	s.root = s.connect(client.New, clientv3.Config{Username: "root", Password: "root"})
	s.addUser(users[0])
	s.addUser(users[1])
	token := s.addUser(users[2])
	own := s.connect(client.New, clientv3.Config{Username: users[0], Password: users[0]})
	stock := s.connect(clientv3.New, clientv3.Config{Username: users[1], Password: users[1]})
	put := fmt.Sprintf(`{"key": %q}`, base64.StdEncoding.EncodeToString([]byte(users[2]+"/k")))
	keepCalling(t, 20*time.Millisecond, func(ctx context.Context, _ int) {
		_, _ = own.Put(ctx, users[0]+"/k", "v")
		_, _ = stock.Put(ctx, users[1]+"/k", "v")
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint+"/v3/kv/put", strings.NewReader(put))
		request.Header.Set("Authorization", token)
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	})

	eventually(t, func() error {
		r := topReport(t, endpointsFlag(c), "--user=root:root")
		for _, user := range users {
			asUser := func(l top.Load) bool { return l.Name == user && l.Mostly == "put "+user+"/k" }
			asKey := func(l top.Load) bool { return l.Name == user+"/k" && strings.Contains(l.Mostly, "127.0.0.1") }
			if !slices.ContainsFunc(r.Users, asUser) || !slices.ContainsFunc(r.Keys, asKey) {
				return fmt.Errorf("%s is not in %+v", user, r)
			}
		}
		return nil
	})
	for _, as := range []string{"--user=", "--user=" + users[0] + ":" + users[0]} {
		stdout, _, code := steadyhand(t, "top", endpointsFlag(c), "--timeout=1m", as)
		if code != 1 || !strings.Contains(stdout, "permission denied") || strings.Contains(stdout, "secret") {
			t.Errorf("with %s, top gave exit code %d and said %s", as, code, stdout)
		}
	}
	console := strings.TrimSuffix(strings.TrimPrefix(c.MetricsURL(0), "http://"), "/")
	for path, want := range map[string]string{
		"/activity.json": "withheld: authentication is on", "/metrics": `steadyhand_busiest_work_ratio{kind="user"} 0.`, "/console.json": "report",
	} {
		if _, page := overHTTP(t, http.MethodGet, users[0]+":"+users[0]+"@"+console+path, ""); !strings.Contains(page, want) || strings.Contains(page, "secret") {
			t.Errorf("%s has: %s", path, page)
		}
	}
}

func TestTheConsoleShowsNoKeyWhileClientsNeedCertificates(t *testing.T) {
	s := startSecuredWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--console-shows-keys"}})
	s.do(s.root.AuthDisable(patient(t)))
	console := strings.TrimSuffix(strings.TrimPrefix(s.MetricsURL(0), "http://"), "/")
	awaitPage(t, console+"/activity.json", "withheld: clients need a certificate")
}

func TestTheConsoleShowsNoKeyByDefaultEvenOnLoopback(t *testing.T) {
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true})
	console := strings.TrimSuffix(strings.TrimPrefix(c.MetricsURL(0), "http://"), "/")
	awaitPage(t, console+"/activity.json", "withheld: --console-shows-keys is not set")
}
