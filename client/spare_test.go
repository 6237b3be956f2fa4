package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAClientWithTLSNeedsNoDialToGetPastTwoFrozenReplicas(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // for its certificate
	donor.Close()
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(func(cfg *clientv3.Config, o *options) {
			cfg.TLS = donor.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			cfg.TLS.ServerName = "example.com"
			o.dial = func(_ context.Context, _, target string) (net.Conn, error) {
				r := c.named(target)
				c.locked(func() { r.dials++ })
				near, far := net.Pipe()
				secure := tls.Server(freezable{far, r}, &tls.Config{Certificates: donor.TLS.Certificates, SessionTicketsDisabled: true})
				c.running.Go(func() { r.accept(secure) })
				return near, nil
			}
		})
		held := c.connected(cli)
		if len(held) != 3 {
			t.Fatalf("the client holds %d connections", len(held))
		}
		held[0].freeze()
		held[1].freeze()
		if member, took := put(t, cli, "k", "v"); member != held[2].id || took > 20*time.Millisecond || c.dials() != 3 {
			t.Errorf("answered by %d in %v, after %d dials in all; want %d, and no dial since the first three", member, took, c.dials(), held[2].id)
		}
	})
}
