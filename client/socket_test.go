package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// listen serves a one-replica fake cluster on loopback.
func listen(t *testing.T, secure bool) (*fakeCluster, clientv3.Config) {
	c := newFakeCluster(t, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg := clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()}
	if secure {
		donor := httptest.NewTLSServer(nil) // for its certificate
		donor.Close()
		listener = tls.NewListener(listener, &tls.Config{Certificates: donor.TLS.Certificates})
		cfg.TLS = donor.Client().Transport.(*http.Transport).TLSClientConfig
	}
	t.Cleanup(func() { listener.Close() })
	c.running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			c.running.Go(func() { c.replicas[0].accept(conn) })
		}
	})
	return c, cfg
}

func connect(t *testing.T, cfg clientv3.Config) *clientv3.Client {
	cli, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cli.Close() })
	return cli
}

// Large writes overflow the socket, so that eager and ordinary writes have to take turns.
func TestConcurrentWritesArriveIntact(t *testing.T) {
	for _, secure := range []bool{false, true} {
		c, cfg := listen(t, secure)
		cli := connect(t, cfg)
		watch := cli.Watch(t.Context(), "k")
		var writers sync.WaitGroup
		for i := range 40 {
			writers.Go(func() { put(t, cli, "k", strings.Repeat(string(rune('A'+i)), 1+i*i*900)) })
		}
		writers.Wait()
		for range 40 {
			value := string((<-watch).Events[0].Kv.Value)
			if i := int(value[0] - 'A'); value != strings.Repeat(value[:1], 1+i*i*900) {
				t.Errorf("value %d is garbled", i)
			}
		}
		if c.revision() != 40 {
			t.Errorf("%d revisions", c.revision())
		}
	}
}

func TestInspectAndAcceptRisk(t *testing.T) {
	c, cfg := listen(t, true)
	c.update(func(s *service.Status) { s.Serving, s.Waiting, s.Members[0].Evidence = false, "catching up", "40 ms" })
	endpoint := "https://" + cfg.Endpoints[0]
	got, err := Inspect(t.Context(), endpoint, cfg.TLS)
	if err != nil || got.Waiting != "catching up" || got.Members[0].Evidence != "40 ms" {
		t.Errorf("Inspect = %v, %v", got, err)
	}
	if err := AcceptRisk(t.Context(), endpoint, cfg.TLS); err == nil || !strings.Contains(err.Error(), "nothing to accept") {
		t.Errorf("AcceptRisk = %v", err)
	}
	if _, err := Inspect(t.Context(), endpoint, nil); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("Inspect of an untrusted replica = %v", err)
	}
}

func TestParseAddress(t *testing.T) {
	for endpoint, want := range map[string]string{
		"host:1":          "tcp host:1 host",
		"http://host:1/":  "tcp host:1 plain",
		"https://[::1]:1": "tcp [::1]:1 ::1",
		"unix:///run/s":   "unix /run/s s",
		"unixs:host:1":    "unix host:1 host",
	} {
		a, name := parseAddress(endpoint, new(tls.Config)), "plain"
		if a.tls != nil {
			name = a.tls.ServerName
		}
		if got := a.network + " " + a.target + " " + name; got != want {
			t.Errorf("%s = %s, want %s", endpoint, got, want)
		}
	}
}
