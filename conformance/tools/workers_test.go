package tools

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/faults"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// The tests in this file run the workers of docs/other-languages.md. Java's is left out, since CI cannot install jetcd.

const examples = "../../examples/"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestThePageShowsTheWorkersAsTheyAre(t *testing.T) {
	page, err := os.ReadFile("../../docs/other-languages.md")
	must(t, err)
	for language, name := range map[string]string{"python": "worker.py", "js": "worker.js", "java": "Worker.java"} {
		code, err := os.ReadFile(examples + name)
		must(t, err)
		if !strings.Contains(string(page), "```"+language+"\n"+string(code)+"```") {
			t.Errorf("docs/other-languages.md differs from examples/%s", name)
		}
	}
}

func withEachWorker(t *testing.T, test func(t *testing.T, command []string)) {
	t.Parallel()
	t.Run("python", func(t *testing.T) {
		require(t, "python3-etcd3", "/usr/bin/python3", "-c", "import etcd3")
		test(t, []string{"/usr/bin/python3", examples + "worker.py"})
	})
	t.Run("node", func(t *testing.T) {
		require(t, "nodejs, and `npm ci` in examples", "node", "-e", "require('"+examples+"node_modules/etcd3')")
		test(t, []string{"node", examples + "worker.js"})
	})
}

// reaches requires a line that matches a regular expression. Only failed calls, which a busy machine can cause, may come before it.
func (r *running) reaches(want string) {
	r.t.Helper()
	for r.nextLine() && strings.HasPrefix(r.lines.Text(), "failed ") {
		r.t.Log(r.lines.Text())
	}
	if !regexp.MustCompile("^" + want + "$").MatchString(r.lines.Text()) {
		r.t.Fatalf("the worker printed %q, want %q", r.lines.Text(), want)
	}
}

// A queue is the scheduler's side of a worker's.
type queue struct {
	t     *testing.T
	store *clientv3.Client
}

// finishes writes a job, and requires the worker to delete it.
func (q queue) finishes(worker *running, name string) {
	q.t.Helper()
	q.add(name)
	q.awaitDone(worker, name)
}

func (q queue) add(name string) {
	_, err := q.store.Put(q.t.Context(), "/jobs/q/"+name, "")
	must(q.t, err)
}

func (q queue) awaitDone(worker *running, name string) {
	q.t.Helper()
	worker.reaches("(done|skipped) /jobs/q/" + name)
	if left, err := q.store.Get(q.t.Context(), "/jobs/q/"+name); err != nil || left.Count > 0 {
		q.t.Fatalf("the job was not deleted: %v, %v", left, err)
	}
}

// relayOnSocket returns the endpoint of a relay that listens on a Unix socket.
func relayOnSocket(t *testing.T, replicas []string) string {
	dir, err := os.MkdirTemp("", "relay") // A socket's path must be short.
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	endpoint := "unix://" + filepath.Join(dir, "s")
	relay := tool{t: t, command: []string{localtest.Binary(t), "relay", "--sidecar"}}.
		start("--endpoints", strings.Join(replicas, ","), "--listen-client-urls", endpoint)
	for relay.nextLine() {
		if strings.Contains(relay.lines.Text(), "relaying") {
			return endpoint
		}
	}
	t.Fatal("the relay did not start")
	return ""
}

func TestAWorkerDoesItsJobsUntilItLosesItsLeaseToAnother(t *testing.T) {
	withEachWorker(t, func(t *testing.T, command []string) {
		for name, route := range map[string]func(*testing.T, []string) string{
			"relay":  relayOnSocket,
			"direct": func(_ *testing.T, replicas []string) string { return strings.Join(replicas, ",") },
		} {
			t.Run(name, func(t *testing.T) {
				replicas := localtest.Start(t, 3).Endpoints()
				q := queue{t, target.Stock.Connect(t, replicas)}
				worker := tool{t: t, command: command}.with("q", route(t, replicas))
				q.add("earlier")
				first := worker.start()
				first.reaches("locked /locks/q")
				q.awaitDone(first, "earlier")
				second := worker.start()
				q.finishes(first, "watched")

				lock, err := q.store.Get(t.Context(), "/locks/q")
				must(t, err)
				_, err = q.store.Revoke(t.Context(), clientv3.LeaseID(lock.Kvs[0].Lease))
				must(t, err)
				first.reaches("lost the lease")
				second.reaches("locked /locks/q")
				q.finishes(second, "later")
			})
		}
	})
}

// B2362
func TestADirectWorkerReturnsFromAnOutageOfEveryEndpoint(t *testing.T) {
	withEachWorker(t, func(t *testing.T, command []string) {
		c := localtest.Start(t, 3)
		worker := tool{t: t, command: command}.start("q", strings.Join(c.Endpoints(), ","))
		worker.reaches("locked /locks/q")
		for i := range 3 {
			c.Kill(i)
		}
		for worker.nextLine() && !strings.HasPrefix(worker.lines.Text(), "failed ") {
		}
		time.Sleep(time.Second) // in which its calls fail at once
		for i := range 3 {
			must(t, c.Restart(i))
		}
		queue{t, target.Stock.Connect(t, c.Endpoints())}.finishes(worker, "afterwards")
	})
}

// openWatches returns the number of streams of watches that each replica has.
func openWatches(t *testing.T, endpoints []string) (open []int) {
	series := regexp.MustCompile(`(?m)^grpc_server_(started|handled)_total\{.*etcdserverpb\.Watch.*\} (\d+)$`)
	for _, endpoint := range endpoints {
		resp, err := http.Get("http://" + endpoint + "/metrics")
		must(t, err)
		page, err := io.ReadAll(resp.Body)
		resp.Body.Close()
		must(t, err)
		streams := 0
		for _, m := range series.FindAllStringSubmatch(string(page), -1) {
			n, _ := strconv.Atoi(m[2])
			streams += map[string]int{"started": n, "handled": -n}[m[1]]
		}
		open = append(open, streams)
	}
	return open
}

// awaitWatcher returns the replica that has the only watch, once that is any but the one given.
func awaitWatcher(t *testing.T, endpoints []string, not int) int {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		open, at, all := openWatches(t, endpoints), 0, 0
		for i, n := range open {
			if all += n; n > 0 {
				at = i
			}
		}
		if all == 1 && at != not {
			return at
		} else if time.Now().After(deadline) {
			t.Fatalf("the replicas have %v watches, and number %d should have none", open, not)
		}
	}
}

// gRPC itself moves only new calls, so this needs the server to end the stream.
func TestADirectWorkersWatchLeavesAStarvedReplica(t *testing.T) {
	withEachWorker(t, func(t *testing.T, command []string) {
		c, err := faults.Start(local.Config{Binary: localtest.Binary(t), Replicas: 3})
		must(t, err)
		defer func() { must(t, c.Stop()) }()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		must(t, c.WaitServing(ctx))
		worker := tool{t: t, command: command}.start("q", strings.Join(c.Endpoints(), ","))
		worker.reaches("locked /locks/q")

		starved := awaitWatcher(t, c.Endpoints(), -1)
		must(t, c.Inflict(starved, faults.SlowCPU))
		healthy := awaitWatcher(t, c.Endpoints(), starved)
		queue{t, target.Stock.Connect(t, c.Endpoints()[healthy:healthy+1])}.finishes(worker, "moved")
	})
}
