package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// socketPath is shorter than one in t.TempDir, since a socket's path has only about 100 bytes.
func socketPath(t *testing.T) string {
	dir, err := os.MkdirTemp("", "s") //nolint:usetesting // See above.
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "127.0.0.1:1") // etcd's client expects a certificate for this name.
}

func TestClientsConnectOverAUnixSocketEvenAfterACrash(t *testing.T) {
	url := "unix://" + socketPath(t)
	c := localtest.Start(t, 1, "--listen-client-http-urls", url, "--keep-stock-clients")
	for range 2 {
		for _, dial := range []func(clientv3.Config) (*clientv3.Client, error){clientv3.New, client.New} {
			cli, err := dial(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
			must(t, err)
			_, err = cli.Put(patient(t), "k", "v")
			must(t, err)
			cli.Close()
		}
		c.Kill(0) // This leaves the socket's file behind.
		must(t, c.Restart(0))
		requireValue(t, c, "v", 0)
	}
}

func TestACertificateNamesItsUserOverAUnixSocket(t *testing.T) {
	url := "unixs://" + socketPath(t)
	s := startSecured(t, 1, "--listen-client-http-urls", url)
	for _, dial := range []func(clientv3.Config) (*clientv3.Client, error){clientv3.New, client.New} {
		root := s.connect(dial, clientv3.Config{Endpoints: []string{url}, TLS: s.as("root")})
		s.do(root.Put(patient(t), "k", "v"))
	}
}

func TestAUnixSocketReplacesNothingThatIsInUse(t *testing.T) {
	peers := "--listen-peer-urls=http://127.0.0.1:0"
	file := socketPath(t)
	must(t, os.WriteFile(file, []byte("precious"), 0o600))
	mustRefuse(t, "address already in use", "serve", peers, "--listen-client-urls=unix://"+file)
	_, err := os.ReadFile(file)
	must(t, err)

	other, err := net.Listen("unix", socketPath(t))
	must(t, err)
	defer other.Close()
	mustRefuse(t, "address already in use", "serve", peers, "--listen-client-urls=unix://"+other.Addr().String())

	mustRefuse(t, "--listen-peer-urls: ", "serve", "--listen-client-urls=http://127.0.0.1:0",
		"--initial-advertise-peer-urls=http://127.0.0.1:1", "--listen-peer-urls=unix://"+socketPath(t))
}
