package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// serveMetricsURLs serves handler on the URLs of --listen-metrics-urls, if there are any, until stop is called.
func serveMetricsURLs(log *slog.Logger, urls []string, keys *secure.Keys, handler http.Handler) (stop func(), err error) {
	if len(urls) == 0 {
		return func() {}, nil
	}
	listeners, err := ports.Listen("--listen-metrics-urls", urls, keys)
	if err != nil {
		ports.CloseAll(listeners)
		return nil, err
	}
	log.Info("listening", "listen_metrics", ports.URLs(listeners))
	server := ports.NewHTTPServer(handler)
	server.IdleTimeout = time.Minute // Its room is small, and browsers and scrapers repeat a GET.
	server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 4, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // Any TLS has been taken off by then.

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		ports.Accept(ctx, listeners, ports.ConsoleRoom(), func(l net.Listener, socket net.Conn) {
			if conn := ports.Handshake(ctx, l, socket); conn != nil {
				ports.ServeHTTP(server, conn)
			}
		})
		server.Close()
	})
	return func() { cancel(); running.Wait() }, nil
}
