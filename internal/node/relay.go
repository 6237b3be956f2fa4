package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/native"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// RunRelay serves clients as a replica does, but from a relay, until ctx ends. Of cfg it uses what
// concerns clients' connections, and the log.
func RunRelay(ctx context.Context, cfg Config, upstream relay.Config) error {
	upstream.Log = cfg.Log
	r, err := relay.New(upstream)
	if err != nil {
		return err
	}
	keys, err := cfg.loadKeys(&cluster{roster: new(wire.Roster)})
	if err != nil {
		return err
	}
	keys.peers = upstream.TLS
	defer keys.watch()()
	listeners, err := ports.Listen("--listen-client-urls", cfg.ListenClientURLs, keys.clients)
	defer ports.CloseAll(listeners)
	if err != nil {
		return err
	}
	for _, l := range listeners {
		if !ports.IsSecure(l) && !ports.IsLoopback(l) {
			cfg.Log.Warn("listening for clients beyond loopback without TLS: only the replicas' authentication, if it is on, keeps strangers out", "address", l.Addr())
		}
	}
	nativeServer, etcdServer, mux := native.NewServer(r, cfg.Log), etcdapi.NewServer(r, cfg.Log), http.NewServeMux()
	nativeServer.LimitRequests(upstream.RequestBytes)
	etcdServer.LimitRequests(upstream.RequestBytes)
	gateway.AddProbes(mux, r)
	gateway.AddProbes(etcdServer.Probes(), r)
	gateway.AddAPI(mux, etcdServer, cfg.Gateway)
	if cfg.EnablePprof {
		addProfiles(mux)
	}
	httpServer := ports.NewHTTPServer(gateway.WithGRPC(etcdServer, mux))

	// The relay outlives its servers, so that the calls which they hold are answered.
	relaying, stop := context.WithCancel(context.WithoutCancel(ctx))
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.Run(relaying) })
	wg.Go(func() {
		defer stop()
		steerRelayClients(ctx, r, etcdServer)
		nativeServer.Close()
		etcdServer.Close()
		ports.CloseHTTP(httpServer)
	})
	cfg.Log.Info("relaying", "listen", cfg.ListenClientURLs, "endpoints", upstream.Endpoints)
	ports.AcceptClients(ctx, listeners, cfg.ClientLimits.Connections, nativeServer, etcdServer, httpServer)
	return nil
}

// steerRelayClients has etcd's own clients take their calls and watches to another relay while this one
// reaches no replica that has a leader. It returns when ctx ends.
func steerRelayClients(ctx context.Context, r *relay.Relay, server *etcdapi.Server) {
	ticker := time.NewTicker(20 * time.Millisecond)
	defer ticker.Stop()
	for {
		stance := etcdapi.Welcoming
		if status, _ := r.Status(); status.CutOff {
			stance = etcdapi.CutOff
		}
		server.Adopt(stance)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
