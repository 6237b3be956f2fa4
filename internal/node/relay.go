package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/node/heap"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
	"github.com/quarrystone/steadyhand/internal/observe/metrics"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/native"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// RunRelay serves clients as a replica does, but from a relay, until ctx ends. Of cfg it uses what
// concerns clients' connections, the metrics URLs, the name and the log.
func RunRelay(ctx context.Context, cfg Config, upstream relay.Config) error {
	upstream.Log = cfg.Log
	upstream.Idle = cfg.Idle
	keys, err := cfg.loadKeys(&cluster{roster: new(wire.Roster)})
	if err != nil {
		return err
	}
	upstream.ClientTLS = keys.clients
	memory := budget.ShareForRelay(upstream.RequestBytes)
	upstream.UnreadBytes, upstream.WatchBytes, upstream.AnswerBytes = memory.UnreadBytes, memory.WatchBytes, memory.AnswerBytes
	upstream.AwaitHeap = func(bytes int) bool { return awaitHeap(bytes, memory.HeapBytes) }
	keys.peers = upstream.TLS
	defer keys.watch()()
	listeners, err := cfg.listenForClients(keys.clients)
	defer ports.CloseAll(listeners)
	if err != nil {
		return err
	}
	upstream.ClientURLs = strings.Split(ports.URLs(listeners), ",")
	r, err := relay.New(upstream)
	if err != nil {
		return err
	}
	name, err := relayName(cfg.Name, listeners[0])
	if err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	if err := checkRelayExposure(cfg.Log, listeners, upstream); err != nil {
		return err
	}
	observer, stopObserver, err := cfg.startObserver(explain.Config{Relay: true, Members: r.MemberNames})
	if err != nil {
		return err
	}
	defer stopObserver()
	nativeServer, etcdServer := newRelayServers(&cfg, upstream, r, observer, memory)
	nativeServer.ShareRevocations(keys.clients.Lists)
	stopMetrics, err := serveMetricsURLs(cfg.Log, cfg.ListenMetricsURLs, keys.clients, relayDiagnostics(r, etcdServer, observer, cfg.EnablePprof))
	if err != nil {
		nativeServer.Close()
		etcdServer.Close()
		return err
	}
	mux := relayDiagnostics(r, etcdServer, observer, cfg.EnablePprof)
	gateway.AddAPI(mux, etcdServer, cfg.Gateway)
	httpServer := ports.AllowHTTP2(ports.NewHTTPServer(gateway.WithGRPC(etcdServer, mux)))

	// The relay outlives its servers, so that the calls which they hold are answered.
	relaying, stop := context.WithCancel(context.WithoutCancel(ctx))
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.Run(relaying) })
	wg.Go(func() {
		defer stop()
		steward := relaySteward{
			name: name, relay: r, servers: clientServers{nativeServer, etcdServer}, log: cfg.Log, idle: cfg.Idle, sidecar: upstream.Sidecar,
		}
		steward.run(ctx)
		nativeServer.Close()
		etcdServer.Close()
		ports.CloseHTTP(httpServer)
	})
	cfg.Log.Info("relaying", "listen", ports.URLs(listeners), "endpoints", upstream.Endpoints)
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // If systemd does not hear it, systemd says so.
	ports.AcceptClients(ctx, listeners, cfg.ClientLimits.Connections, heap.Crowded, nil, nativeServer, etcdServer, httpServer)
	stopMetrics() // A relay that takes no more clients must not look ready.
	return nil
}

func newRelayServers(cfg *Config, upstream relay.Config, r *relay.Relay, observer *explain.Observer, memory budget.RelayPlan) (*native.Server, *etcdapi.Server) {
	nativeServer, etcdServer := native.NewServer(r, cfg.Log), etcdapi.NewServer(r, cfg.Log)
	nativeServer.TraceWith(observer)
	etcdServer.TraceWith(observer)
	nativeServer.RestWith(cfg.Idle)
	nativeServer.LimitRequests(upstream.RequestBytes)
	etcdServer.LimitRequests(upstream.RequestBytes)
	nativeServer.LimitUnsent(memory.UnsentBytes)
	nativeServer.LimitFrames(memory.FrameBytes)
	etcdServer.LimitMemory(memory.MessageBytes, memory.CallBytes)
	etcdServer.ShareHeap(heap.IsWanted)
	if upstream.Sidecar {
		etcdServer.KeepClients()
	}
	gateway.AddProbes(etcdServer.Probes(), r)
	return nativeServer, etcdServer
}

// checkRelayExposure looks at the listeners that other machines can reach.
func checkRelayExposure(log *slog.Logger, listeners []net.Listener, upstream relay.Config) error {
	for _, l := range listeners {
		switch {
		case ports.IsLoopback(l):
		case upstream.LendCertificate:
			return fmt.Errorf("--lend-cert gives the certificate's rights to whoever connects, so listen only on loopback or a Unix socket, and not on %s", l.Addr())
		case !ports.IsSecure(l):
			log.Warn("listening for clients beyond loopback without TLS: only the replicas' authentication, if it is on, keeps strangers out", "address", l.Addr())
		}
	}
	return nil
}

// relayDiagnostics is what both a relay's client URLs and its metrics URLs serve.
func relayDiagnostics(r *relay.Relay, etcdServer *etcdapi.Server, observer *explain.Observer, profiles bool) *http.ServeMux {
	mux := http.NewServeMux()
	gateway.AddProbes(mux, r)
	mux.Handle("GET /metrics", metrics.RelayHandler(r, etcdServer.Calls, observer.Figures))
	if profiles {
		addProfiles(mux)
	}
	return mux
}

// relayName is the one given, or else the host's with the first port.
func relayName(given string, first net.Listener) (string, error) {
	if given != "" {
		return given, api.CheckRelayName(given)
	}
	host, err := os.Hostname()
	address := first.Addr().String()
	return host + ":" + address[strings.LastIndexByte(address, ':')+1:], err
}
