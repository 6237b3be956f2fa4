package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAReplicaThatWaitsToBeCalledRefusesCallsAndDoesNotPanic(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true})
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	awaitRefusal(t, c, 0, "waiting to be called")

	if code, body := overHTTP(t, http.MethodPost, c.Endpoints()[0]+"/v3/auth/authenticate", `{"name": "root"}`); code != http.StatusServiceUnavailable {
		t.Errorf("a login got %d: %s", code, body)
	}
	membersTold(t, c.Endpoints()[0], &api.Command{Op: api.Op_OP_AUTH_STATUS}) // It requires an answer.
	for _, path := range []string{"/activity.json", "/metrics"} {
		if code, body := overHTTP(t, http.MethodGet, strings.TrimPrefix(c.MetricsURL(0), "http://")+path, ""); code != http.StatusOK {
			t.Errorf("%s got %d: %s", path, code, body)
		}
	}
	if log := c.Log(0); strings.Contains(log, "panic") {
		t.Errorf("its log has: %.2000s", log)
	}
}
