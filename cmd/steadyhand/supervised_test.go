package main

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func requireProbe(t *testing.T, web *http.Client, method, url string, code int, text string) {
	t.Helper()
	req, err := http.NewRequestWithContext(patient(t), method, url, nil)
	must(t, err)
	resp, err := web.Do(req)
	must(t, err)
	defer resp.Body.Close()
	if body, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != code || !strings.HasSuffix(string(body), text) {
		t.Errorf("%s %s over %s: %s %q, %v; want %d and %q", method, url, resp.Proto, resp.Status, body, err, code, text)
	}
}

func TestProbesTakeEachMethodAndVersionOfHTTP(t *testing.T) {
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true})
	for _, http2 := range []bool{false, true} {
		var protocols http.Protocols
		protocols.SetHTTP1(!http2)
		protocols.SetUnencryptedHTTP2(http2)
		web := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
		for _, at := range []string{"http://" + c.Endpoints()[0], c.MetricsURL(0)} {
			requireProbe(t, web, http.MethodGet, at+"/health", http.StatusOK, `{"health":"true","reason":""}`)
			requireProbe(t, web, http.MethodGet, at+"/readyz?verbose", http.StatusOK, "non_learner ok\nok\n")
			requireProbe(t, web, http.MethodHead, at+"/livez", http.StatusOK, "")
			requireProbe(t, web, http.MethodOptions, at+"/health", http.StatusOK, "")
			requireProbe(t, web, http.MethodOptions, at+"/", http.StatusOK, "")
			requireProbe(t, web, http.MethodPost, at+"/health", http.StatusMethodNotAllowed, "")
		}
		web.CloseIdleConnections()
	}
}

func TestAReplicaThatWaitsForItsPeers(t *testing.T) {
	for _, state := range []string{"new", "existing"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			socket := filepath.Join(t.TempDir(), "n")
			c := localtest.StartWith(t, local.Config{Replicas: 3, Env: []string{"NOTIFY_SOCKET=" + socket}})
			for i := range 3 {
				must(t, c.Wipe(i))
			}
			systemd, err := net.ListenPacket("unixgram", socket)
			must(t, err)
			defer systemd.Close()
			must(t, systemd.SetDeadline(time.Now().Add(time.Minute)))
			must(t, c.RestartWith(0, "--initial-cluster-state", state))

			for message := make([]byte, 1024); err == nil && !strings.HasPrefix(string(message), "READY=1"); {
				_, _, err = systemd.ReadFrom(message)
			}
			if err != nil {
				t.Errorf("it holds up the boot: %v", err)
			}
			at := "http://" + c.Endpoints()[0]
			requireProbe(t, http.DefaultClient, http.MethodGet, at+"/health?serializable=true", http.StatusOK, "")
			requireProbe(t, http.DefaultClient, http.MethodGet, at+"/readyz", http.StatusServiceUnavailable, "")
			if state == "new" {
				must(t, logged(c.Log(0), `"a peer cannot be reached" address=`+strings.TrimPrefix(c.PeerURL(1), "http://")))
				must(t, logged(c.Log(0), `"a peer cannot be reached" address=`+strings.TrimPrefix(c.PeerURL(2), "http://")))
			}
		})
	}
}
