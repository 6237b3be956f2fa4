package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/observe/console"
	"github.com/quarrystone/steadyhand/internal/observe/metrics"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/native"
)

// stuckAfter is how old the loop's news may be before the console says that it has none.
const stuckAfter = 2 * time.Second

// addDiagnostics adds what both the client URLs and the metrics URLs serve.
func (n *node) addDiagnostics(mux *http.ServeMux) {
	mux.Handle("GET /metrics", metrics.Handler(n))
	if n.cfg.EnablePprof {
		addProfiles(mux)
	}
}

func addProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// serveConsole serves the metrics URLs, if there are any, until stop is called.
func (n *node) serveConsole() (stop func(), err error) {
	if len(n.cfg.ListenMetricsURLs) == 0 {
		return func() {}, nil
	}
	board, mux := new(console.Board), http.NewServeMux()
	board.Register(mux, "")
	gateway.AddProbes(mux, probed{n, n.readiness})
	n.addDiagnostics(mux)
	stopServing, err := serveMetricsURLs(n.cfg.ListenMetricsURLs, n.keys.clients, mux)
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { board.Follow(ctx, func() console.Look { return console.Look{Report: n.report()} }) })
	return func() { cancel(); stopServing(); running.Wait() }, nil
}

// report describes the cluster as this replica sees it.
func (n *node) report() *survey.Report {
	status, _ := n.Status()
	answer := survey.Answer{Endpoint: n.cfg.AdvertiseClientURLs[0], Status: native.Describe(status)}
	if servers := n.monitor.servers.Load(); servers != nil {
		answer.Status.Relays = servers.native.Relays()
	}
	if age, taken := n.figuresAge(); taken && age > stuckAfter {
		answer.Status, answer.Err = nil, fmt.Errorf("%s has been stuck for %s; try another replica's console", n.cfg.Name, latency.Text(age))
	}
	return survey.Summarize([]survey.Answer{answer})
}
