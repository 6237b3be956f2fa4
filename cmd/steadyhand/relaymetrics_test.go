package main

import (
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestARelaysMetricsURLNeedsNoCertificateAndServesNoKeys(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, 1)
	ca, err := pki.New(t.TempDir())
	must(t, err)
	own, err := ca.Issue("relay", "127.0.0.1")
	must(t, err)
	address := freeAddress(t)
	relay := exec.CommandContext(t.Context(), localtest.Binary(t), "relay", "--endpoints", cluster.Endpoints()[0],
		"--listen-client-urls", "https://127.0.0.1:0", "--listen-metrics-urls", "http://"+address,
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", ca.File, "--client-cert-auth")
	must(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() })
	eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	expect := func(method, path string, wantCode int, want string) {
		t.Helper()
		eventually(t, func() error {
			if code, answer := overHTTP(t, method, address+path, ""); code != wantCode || !strings.Contains(answer, want) {
				return fmt.Errorf("%s gave %d and %.200q", path, code, answer)
			}
			return nil
		})
	}

	expect("GET", "/readyz", http.StatusOK, "ok")
	expect("GET", "/metrics", http.StatusOK, "steadyhand_relay_has_leader 1")
	expect("POST", "/v3/kv/range", http.StatusNotFound, "")
	cluster.Kill(0)
	expect("GET", "/readyz", http.StatusServiceUnavailable, "")
	expect("GET", "/version", http.StatusOK, "etcdserver")
}
