package secure

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

type connFrom struct {
	net.Conn
	ip net.IP
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.ip} }

func TestOneAddressCannotTakeEveryTurnAtHandshakes(t *testing.T) {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	cert, err := ca.Issue("server", "server")
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		k, err := Load(Settings{CertFile: cert.CertFile, KeyFile: cert.KeyFile}, slog.New(slog.DiscardHandler))
		must(t, err)
		// A costly handshake computes until the test ends.
		ctx, cancel := context.WithCancel(t.Context())
		k.current.Load().server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName == "costly" {
				<-ctx.Done()
			}
			return nil, nil
		}
		var wg sync.WaitGroup
		var accepted atomic.Int64
		connect := func(ip net.IP, name string) {
			client, server := net.Pipe()
			context.AfterFunc(ctx, func() { client.Close() })
			wg.Go(func() {
				_, _ = tls.Client(client, &tls.Config{ServerName: name, InsecureSkipVerify: true}).Read(make([]byte, 1))
			})
			wg.Go(func() {
				if _, err := k.Accept(ctx, connFrom{server, ip}); err == nil {
					accepted.Add(1)
				}
			})
			synctest.Wait()
		}
		for range runtime.GOMAXPROCS(0) + 2 {
			connect(net.IPv4(192, 0, 2, 1), "costly")
		}
		if connect(net.IPv4(192, 0, 2, 2), "server"); accepted.Load() != 1 {
			t.Error("a client at another address was kept waiting")
		}
		cancel()
		wg.Wait()
	})
}
