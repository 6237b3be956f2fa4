package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/observe/console"
	"github.com/quarrystone/steadyhand/internal/observe/metrics"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
	"github.com/quarrystone/steadyhand/internal/observe/top"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/native"
)

// stuckAfter is how old the loop's news may be before the console says that it has none.
const stuckAfter = 2 * time.Second

// addDiagnostics adds what both the client URLs and the metrics URLs serve.
func (n *node) addDiagnostics(mux *http.ServeMux) {
	mux.Handle("GET /metrics", n.forUsers(metrics.Handler(n), metrics.Handler(nameless{n})))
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
	board, pages, mux := new(console.Board), http.NewServeMux(), http.NewServeMux()
	board.Register(pages, "")
	(&console.ActivityPanel{Ask: n.publicActivity, Slow: n.slowCalls}).Register(pages)
	strangers := http.NewServeMux()
	strangers.HandleFunc("/", askForPassword)
	(&console.ActivityPanel{Ask: n.publicActivity}).Register(strangers) // Slow calls name members.
	mux.Handle("/", n.forUsers(pages, strangers))
	gateway.AddProbes(mux, probed{n, n.readiness})
	n.addDiagnostics(mux)
	stopServing, err := serveMetricsURLs(n.log, n.cfg.ListenMetricsURLs, n.keys.clients, mux)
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

// publicActivity returns the members' activity, if the operator allows that and they would tell it to a client with no credential or certificate.
// A browser on loopback is no exception, since a proxy on this machine looks like one.
func (n *node) publicActivity() ([]top.Answer, error) {
	if !n.cfg.ConsoleShowsKeys {
		return nil, errors.New("--console-shows-keys is not set")
	}
	if n.cfg.Security.Clients.TrustedCAFile != "" {
		return nil, errors.New("clients need a certificate")
	}
	if !slices.ContainsFunc(n.clientListeners, func(l net.Listener) bool { return l.Addr().Network() == "tcp" }) {
		return nil, errors.New("clients need access to a Unix socket")
	}
	ctx, cancel := context.WithTimeout(context.Background(), stuckAfter)
	defer cancel()
	switch err := service.RequireRoot(ctx, n, nil).Err; {
	case service.IsDenial(err):
		return nil, errors.New("authentication is on")
	case err != nil:
		return nil, errors.New("this replica cannot tell whether authentication is on")
	}
	own, err := n.Activity(ctx, nil, nil)
	answers := []top.Answer{{Endpoint: n.cfg.Name, Activity: own, Err: err}}

	var others []string
	status, _ := n.Status()
	for _, m := range status.Members {
		if m.ID != status.MemberID && m.Slow != "silent" && len(m.ClientURLs) > 0 {
			others = append(others, m.ClientURLs[0])
		}
	}
	return append(answers, top.Ask(context.Background(), others, survey.Access{}, "", stuckAfter)...), nil
}
