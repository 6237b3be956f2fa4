package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

const (
	pauseLasts  = 800 * time.Millisecond
	secretValue = "secret-value"
)

// explainingCluster has disks that slowDisk can slow.
func explainingCluster(t *testing.T, replicas int, flags ...string) (c *local.Cluster, leader int) {
	c = localtest.StartWith(t, local.Config{
		Replicas: replicas, Command: []string{"demo", "replica"}, Metrics: true, Flags: append(flags, "--log-format=json"),
	})
	must(t, c.WaitServing(patient(t)))
	leader, err := c.Leader(patient(t))
	must(t, err)
	return c, leader
}

// slowDisk makes each sync take 300 ms more.
func slowDisk(t *testing.T, c *local.Cluster, i int) {
	must(t, os.WriteFile(c.DataDir(i)+".slow", nil, 0o600))
}

func explainingRelay(t *testing.T, c *local.Cluster, flags ...string) *local.Relay {
	relay, err := c.StartRelay("relay", append(flags, "--log-format=json")...)
	must(t, err)
	t.Cleanup(relay.Close)
	must(t, relay.WaitServing(patient(t)))
	return relay
}

// A slowLine is what is logged of a slow request.
type slowLine struct {
	Msg, Took, Request, Caller, Stages, Error string
	WaitedFor                                 string `json:"waited_for"`
	LeftOut                                   int    `json:"left_out"`
}

func slowLines(log string) (lines []slowLine) {
	for text := range strings.Lines(log) {
		var line slowLine
		if json.Unmarshal([]byte(text), &line) == nil && line.Msg == "slow request" {
			lines = append(lines, line)
		}
	}
	return lines
}

// requireLine waits until a request is logged, and checks its longest stage against a pattern, and whom it waited for.
func requireLine(t *testing.T, log func() string, request, stage string, waitedFor ...string) (line slowLine) {
	t.Helper()
	eventually(t, func() error {
		for _, line = range slowLines(log()) {
			if line.Request == request {
				return nil
			}
		}
		return fmt.Errorf("%s is not in:\n%s", request, log())
	})
	t.Logf("%+v", line)
	slices.Sort(waitedFor)
	if !regexp.MustCompile("^("+stage+") ").MatchString(line.Stages) || line.WaitedFor != strings.Join(waitedFor, ",") || !strings.HasPrefix(line.Caller, "127.0.0.1:") {
		t.Errorf("want mostly %s, for %v", stage, waitedFor)
	}
	if strings.Contains(log(), secretValue) {
		t.Error("the log has a value")
	}
	return line
}

// putters put a key by each protocol. They connect at their first call, and may fail.
func putters(t *testing.T, endpoint string) map[string]func(ctx context.Context, key string) {
	kv, web := pb.NewKVClient(connectGRPC(t, endpoint)), &http.Client{Transport: new(http.Transport)}
	own := sync.OnceValue(func() *clientv3.Client { return connect(t, endpoint) })
	t.Cleanup(web.CloseIdleConnections)
	return map[string]func(context.Context, string){
		"grpc": func(ctx context.Context, key string) {
			_, _ = kv.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: []byte(secretValue)})
		},
		"native": func(ctx context.Context, key string) { _, _ = own().Put(ctx, key, secretValue) },
		"json": func(ctx context.Context, key string) {
			body := fmt.Sprintf(`{"key": %q, "value": %q}`, base64.StdEncoding.EncodeToString([]byte(key)), base64.StdEncoding.EncodeToString([]byte(secretValue)))
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint+"/v3/kv/put", strings.NewReader(body))
			request.Header.Set("traceparent", sampledParent)
			if response, err := web.Do(request); err == nil {
				response.Body.Close()
			}
		},
	}
}

// whilePaused makes calls at the start of a pause, and waits for them.
func whilePaused(t *testing.T, pause, resume func() error, calls ...func()) {
	must(t, pause())
	time.Sleep(50 * time.Millisecond) // for the signal to reach every thread
	var calling sync.WaitGroup
	for _, call := range calls {
		calling.Go(call)
	}
	time.Sleep(pauseLasts)
	must(t, resume())
	calling.Wait()
}

func pausing(c *local.Cluster, replicas ...int) (pause, resume func() error) {
	each := func(do func(int) error) func() error {
		return func() error {
			for _, i := range replicas {
				if err := do(i); err != nil {
					return err
				}
			}
			return nil
		}
	}
	return each(c.Pause), each(c.Resume)
}

func TestAPutAtAPausedReplicaIsExplainedByEachProtocol(t *testing.T) {
	for _, connected := range []bool{true, false} {
		t.Run(fmt.Sprint("connected=", connected), func(t *testing.T) {
			t.Parallel()
			c, leader := explainingCluster(t, 3)
			follower := (leader + 1) % 3
			var calls []func()
			for name, put := range putters(t, c.Endpoints()[follower]) {
				if connected {
					put(patient(t), "first")
				}
				calls = append(calls, func() { put(patient(t), name) })
			}
			pause, resume := pausing(c, follower)
			whilePaused(t, pause, resume, calls...)

			log := func() string { return c.Log(follower) }
			requireLine(t, log, "put grpc", "socket")
			requireLine(t, log, "put json", "socket")
			if connected {
				requireLine(t, log, "put native", "socket")
			} else {
				requireLine(t, log, "put native", "client") // which was waiting to be greeted
			}
		})
	}
}

// The kernel dates only a socket's newest bytes, which on a busy connection are always new.
func TestABusyConnectionToAPausedReplicaIsExplained(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 1)
	put := putters(t, c.Endpoints()[0])["grpc"]
	put(patient(t), "first")
	var calls []func()
	for wait := time.Duration(0); wait < pauseLasts; wait += 10 * time.Millisecond {
		calls = append(calls, func() { time.Sleep(wait); put(patient(t), "busy") })
	}
	pause, resume := pausing(c, 0)
	whilePaused(t, pause, resume, calls...)
	if line := requireLine(t, func() string { return c.Log(0) }, "put busy", "socket"); line.LeftOut == 0 {
		t.Error("it does not say that others were left out")
	}
}

func TestSlowDisksAreNamedWhereverAnOperatorLooks(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 3, "--warning-unary-request-duration=250ms")
	relay := explainingRelay(t, c, "--warning-unary-request-duration=250ms")
	direct, relayed := putters(t, c.Endpoints()[0])["grpc"], putters(t, relay.Endpoint())
	slowDisk(t, c, 1)
	slowDisk(t, c, 2)
	eventually(t, func() error { // A leader with a slow disk first hands over.
		direct(patient(t), "first")
		time.Sleep(time.Second)
		return holds(c.Log(0), `"request":"put first"`)
	})
	slow := []string{c.Name(1), c.Name(2)}
	const key = "line\nbreak \x1b[31m\xff"
	direct(patient(t), key)
	requireLine(t, func() string { return c.Log(0) }, "put "+strconv.Quote(key), "sync", slow...)
	for name, put := range relayed {
		put(patient(t), "relayed-"+name)
		requireLine(t, relay.Log, "put relayed-"+name, "sync", slow...)
	}

	explained := func(e top.Explanation, took float64) bool {
		var sum, sync float64
		for _, s := range e.Stages {
			if sum += s.Took; s.Name == "sync" {
				sync = s.Took
			}
		}
		if sum < took-1e-6 || sum > took+1e-6 {
			t.Errorf("the stages of a call of %v s are %v", took, e.Stages)
		}
		return sync > took/2 && slices.Equal(e.WaitedFor, slow)
	}
	eventually(t, func() error {
		r := topReport(t, endpointsFlag(c), "--limit=50")
		if !slices.ContainsFunc(r.Slow, func(r top.Request) bool {
			return strings.Contains(r.Caller, " via ") && explained(r.Explanation, r.Took)
		}) {
			return fmt.Errorf("no relayed call is explained in %+v", r.Slow)
		}
		return nil
	})
	stdout, _, code := steadyhand(t, "status", "--last-minute", "--json", "--timeout=1m", "--endpoints="+c.Endpoints()[0]+","+relay.Endpoint())
	var minute top.MinuteReport
	must(t, json.Unmarshal([]byte(stdout), &minute))
	for _, m := range minute.Endpoints {
		if !slices.ContainsFunc(m.Seconds, func(s top.Second) bool { return explained(s.Slowest, s.Longest) }) || code != 0 || strings.Contains(stdout, "relayed-") {
			t.Errorf("exit code %d, and %s has: %s", code, m.Endpoint, stdout)
		}
	}
	console := strings.TrimSuffix(strings.TrimPrefix(c.MetricsURL(0), "http://"), "/")
	if _, page := overHTTP(t, http.MethodGet, console+"/activity.json", ""); !strings.Contains(page, "waited for "+strings.Join(slow, ",")) ||
		strings.Contains(page, "first") || strings.Contains(page, "127.0.0.1") {
		t.Errorf("the console, which may show no keys, has: %s", page)
	}
	awaitPage(t, console+"/metrics", `steadyhand_call_stage_seconds_bucket{kind="write",stage="sync",le="0.025"}`)
	awaitPage(t, relay.Endpoint()+"/metrics", `steadyhand_relay_call_stage_seconds_sum{kind="write",stage="network"} 0.`)
}

func TestReadsRenewalsAndTimeoutsNameThePausedFollowers(t *testing.T) {
	t.Parallel()
	c, leader := explainingCluster(t, 3)
	endpoint, ctx := c.Endpoints()[leader], patient(t)
	reader, writer, renewer := pb.NewKVClient(connectGRPC(t, endpoint)), pb.NewKVClient(connectGRPC(t, endpoint)), pb.NewLeaseClient(connectGRPC(t, endpoint))
	lease, err := renewer.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
	must(t, err)
	renewals, err := renewer.LeaseKeepAlive(ctx)
	must(t, err)
	a, b := (leader+1)%3, (leader+2)%3
	pause, resume := pausing(c, a, b)
	whilePaused(t, pause, resume,
		func() { _, _ = reader.Range(ctx, &pb.RangeRequest{Key: []byte("k")}) },
		func() { _ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}); _, _ = renewals.Recv() },
		func() {
			ctx, cancel := context.WithTimeout(ctx, pauseLasts/2)
			defer cancel()
			_, _ = writer.Put(ctx, &pb.PutRequest{Key: []byte("k")})
		})
	log := func() string { return c.Log(leader) }
	requireLine(t, log, "get k", "quorum", c.Name(a), c.Name(b))
	requireLine(t, log, "lease-renew", "quorum", c.Name(a), c.Name(b))
	if line := requireLine(t, log, "put k", "quorum", c.Name(a), c.Name(b)); line.Error == "" {
		t.Error("the put's timeout is not logged")
	}
}

// Another follower is paused too, or the leader would be replaced before any call was slow.
func TestAPausedLeaderIsNamed(t *testing.T) {
	t.Parallel()
	c, leader := explainingCluster(t, 3)
	follower := (leader + 1) % 3
	put := putters(t, c.Endpoints()[follower])["native"]
	put(patient(t), "first")
	pause, resume := pausing(c, (leader+2)%3, leader)
	whilePaused(t, pause, resume, func() { put(patient(t), "k") })
	requireLine(t, func() string { return c.Log(follower) }, "put k", "leader", c.Name(leader))
}

func TestARelayTellsItsOwnPauseFromAReplicas(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 1)
	relay := explainingRelay(t, c)
	put := putters(t, relay.Endpoint())["grpc"]
	put(patient(t), "first")
	whilePaused(t, relay.Pause, relay.Resume, func() { put(patient(t), "relay") })
	requireLine(t, relay.Log, "put relay", "relay")
	requireLine(t, func() string { return c.Log(0) }, "put relay", "relay")

	pause, resume := pausing(c, 0)
	whilePaused(t, pause, resume, func() { put(patient(t), "replica") })
	requireLine(t, relay.Log, "put replica", "socket|network", c.Name(0)) // The relay's pings make the put seem to have come later.
}

func TestAnAnswerThatItsClientIsSlowToReadIsExplained(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 1)
	own := connect(t, c.Endpoints()...)
	for i := range 16 {
		_, err := own.Put(patient(t), fmt.Sprint("big", i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	response, err := http.Post("http://"+c.Endpoints()[0]+"/v3/kv/range", "", strings.NewReader(`{"key": "Ymln", "range_end": "Ymlo"}`))
	must(t, err)
	time.Sleep(2 * pauseLasts)
	must(t, response.Body.Close())
	requireLine(t, func() string { return c.Log(0) }, "scan big", "answer")
}

func TestTheLastMinuteAndSlowCallsAreOnlyForUsers(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 1, "--bcrypt-cost=4", "--warning-unary-request-duration=1ns")
	s, ctx := &secured{Cluster: c, t: t, root: connect(t, c.Endpoints()...)}, patient(t)
	s.do(s.root.UserAdd(ctx, "root", "root"))
	s.do(s.root.UserGrantRole(ctx, "root", "root"))
	s.do(s.root.AuthEnable(ctx))
	eventually(t, func() error {
		stdout, _, _ := steadyhand(t, "status", "--last-minute", "--timeout=1m", endpointsFlag(c), "--user=root:root")
		return holds(stdout, "ITS STAGES")
	})
	if stdout, _, code := steadyhand(t, "status", "--last-minute", "--timeout=1m", endpointsFlag(c)); code != 1 || !strings.HasPrefix(stdout, c.Endpoints()[0]+": permission denied") {
		t.Errorf("a stranger got exit code %d, and: %s", code, stdout)
	}
	console := strings.TrimSuffix(strings.TrimPrefix(c.MetricsURL(0), "http://"), "/")
	awaitPage(t, "root:root@"+console+"/activity.json", "Slow requests")
	if _, page := overHTTP(t, http.MethodGet, console+"/activity.json", ""); strings.Contains(page, "Slow requests") {
		t.Errorf("a stranger's console has: %s", page)
	}
}

// B1750. A replica that is cut off holds the calls of etcd's Go client and bounces them, so its backend never sees them.
func TestAnOutageIsNotExplainedAsAnOverload(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 3)
	stock, log := connectStock(t, c.Endpoints()[:1]), func() string { return c.Log(0) }
	pause, resume := pausing(c, 1, 2)
	must(t, pause())
	defer resume()
	eventually(t, func() error { // An attempt from before the replica was cut off is let in, and times out.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, _ = stock.Put(ctx, "k", secretValue)
		return holds(log(), `"error":"Unavailable"`)
	})
	for _, line := range slowLines(log()) {
		if line.Error == "Unavailable" && !strings.HasPrefix(line.Stages, "election ") {
			t.Errorf("an attempt is explained as %+v", line)
		}
	}
}

// B1751. Clients that give up on a paused process before it has greeted them send it no call.
func TestTheLastMinuteShowsAPauseThatNoCallDoes(t *testing.T) {
	t.Parallel()
	c, _ := explainingCluster(t, 1)
	relay := explainingRelay(t, c)
	pause, resume := pausing(c, 0)
	must(t, relay.Pause())
	must(t, pause())
	time.Sleep(2500 * time.Millisecond)
	must(t, resume())
	must(t, relay.Resume())
	for _, endpoint := range []string{c.Endpoints()[0], relay.Endpoint()} {
		eventually(t, func() error {
			stdout, _, _ := steadyhand(t, "status", "--last-minute", "--timeout=1m", "--endpoints="+endpoint)
			if !regexp.MustCompile(`CPU WAIT(?s).* [1-9][0-9.]* s `).MatchString(stdout) {
				return fmt.Errorf("no wait of a second or more is in:\n%s", stdout)
			}
			return nil
		})
	}
}

// The kernel dates only a socket's newest bytes, so the second put hides how long the first has waited.
func TestALaterRequestDoesNotShortenAnEarlierOne(t *testing.T) {
	t.Parallel()
	const apart = 2 * time.Second
	c, _ := explainingCluster(t, 1)
	put := putters(t, c.Endpoints()[0])["grpc"]
	put(patient(t), "first")
	time.Sleep(apart) // until the replica is idle
	pause, resume := pausing(c, 0)
	var calling sync.WaitGroup
	whilePaused(t, func() error {
		err := pause()
		time.Sleep(50 * time.Millisecond) // for the signal to reach every thread
		calling.Go(func() { put(patient(t), "earlier") })
		time.Sleep(apart)
		return err
	}, resume, func() { put(patient(t), "later") })
	calling.Wait()

	var line slowLine
	eventually(t, func() error {
		for _, line = range slowLines(c.Log(0)) {
			if line.Request == "put earlier" || line.Request == "put later" { // A second has one line for a connection.
				return nil
			}
		}
		return fmt.Errorf("neither put is in:\n%s", c.Log(0))
	})
	took, err := time.ParseDuration(strings.ReplaceAll(line.Took, " ", ""))
	must(t, err)
	if waited := apart + pauseLasts; took < waited-pauseLasts/4 {
		err = fmt.Errorf("a put that waited for %v is logged with %v", waited, took)
	}
	knownbug.Expect(t, "B1752", "is logged with", err)
}
