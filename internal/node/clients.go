package node

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/quarrystone/steadyhand/internal/node/heap"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/native"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// serveClients speaks the native protocol, gRPC and plain HTTP on the same ports.
func (n *node) serveClients(ctx context.Context, listeners []net.Listener) {
	nativeServer, etcdServer := native.NewServer(n, n.log), etcdapi.NewServer(forwarding{n}, n.log)
	nativeServer.TraceWith(n.observer)
	etcdServer.TraceWith(n.observer)
	nativeServer.SendBy(n.link)
	etcdServer.SendBy(n.link)
	nativeServer.GatherFor(readScheduler{n.clientQueue, n.now})
	etcdServer.GatherFor(readScheduler{n.clientQueue, n.now})
	nativeServer.RestWith(n.cfg.Idle)
	nativeServer.GateHedges(&n.hedges, n.now)
	nativeServer.LimitUnsent(n.cfg.Budget.UnsentBytes)
	nativeServer.LimitFrames(n.cfg.Budget.FrameBytes)
	nativeServer.LimitAllStreams(n.cfg.Budget.WatchStreams)
	nativeServer.TrustRelays(n.cfg.RelayNetworks)
	nativeServer.ShareRevocations(n.keys.clients.Lists)
	nativeServer.LimitStreams(n.cfg.ClientLimits.Streams)
	nativeServer.LimitRequests(n.cfg.Budget.Requests.Bytes)
	etcdServer.LimitRequests(n.cfg.Budget.Requests.Bytes)
	etcdServer.LimitConversion(n.cfg.Budget.Limits.ResponseBytes, n.cfg.Budget.Limits.LargestResponseBytes)
	etcdServer.LimitStreams(n.cfg.ClientLimits.Streams)
	etcdServer.LimitMemory(n.cfg.Budget.EtcdBytes/5*3, n.cfg.Budget.EtcdBytes/5)
	etcdServer.ShareHeap(heap.IsWanted)
	gateway.AddProbes(etcdServer.Probes(), probed{n, n.readiness})
	httpServer := ports.AllowHTTP2(ports.NewHTTPServer(gateway.WithGRPC(etcdServer, n.httpHandler(etcdServer))))
	n.monitor.servers.Store(&clientServers{nativeServer, etcdServer})
	var wg sync.WaitGroup
	defer wg.Wait()
	// The forwarder outlives the servers, so that the calls which they hold are answered.
	forwarderCtx, stopForwarder := context.WithCancel(context.WithoutCancel(ctx))
	wg.Go(func() { n.forwarder.Run(forwarderCtx) })
	wg.Go(func() {
		defer stopForwarder()
		n.steerStockClients(ctx, etcdServer)
		nativeServer.Close()
		etcdServer.Close()
		ports.CloseHTTP(httpServer)
	})
	ports.AcceptClients(ctx, listeners, n.cfg.ClientLimits.Connections, nil, &n.unread, nativeServer, etcdServer, httpServer)
}

func (n *node) httpHandler(etcdServer *etcdapi.Server) http.Handler {
	mux := http.NewServeMux()
	gateway.AddProbes(mux, probed{n, n.readiness})
	gateway.AddAPI(mux, etcdServer, n.cfg.Gateway)
	n.addDiagnostics(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "steadyhand: "+r.URL.Path+" is not implemented", http.StatusNotImplemented)
	})
	return mux
}
