package main

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/harness/rollout"
)

func TestARollingRestartOfTheRelaysCostsWorkersNothing(t *testing.T) {
	t.Parallel()
	out, err := exec.CommandContext(t.Context(), localtest.Binary(t), "lab", "relays", "--dir", t.TempDir(),
		"--workers=200", "--relays=2", "--replicas=3", "--ttl=10s", "--token-ttl=5s", "--rest=3s").CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	var tally rollout.Tally
	must(t, json.Unmarshal(out[bytes.IndexByte(out, '{'):], &tally))
	if tally.Events != 200*3 || tally.Calls < 200 || tally.Renewals < 200*3 {
		t.Errorf("the workers did too little: %s", out)
	}
}
