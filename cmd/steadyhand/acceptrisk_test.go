package main

import (
	"os"
	"strings"
	"testing"
)

func TestAcceptRiskDoesNotGoOnWithoutAMemberThatIsStarting(t *testing.T) {
	c := startPoisonable(t, 3, "hang")
	awaitStatus(t, c, 0, "The cluster is healthy")
	c.Kill(1) // so that the third's disk has every write
	cli := connect(t, c.Endpoints()[2])
	for range 20 {
		_, err := cli.Put(patient(t), "slow to replay", poison)
		must(t, err)
	}
	c.Kill(0)
	c.Kill(2)
	must(t, os.WriteFile(c.DataDir(2)+".slow", nil, 0o600))
	for i := range 3 {
		must(t, c.Restart(i))
	}
	awaitStatus(t, c, 1, "waiting for r3", "reading the data folder")

	others := "--endpoints=" + strings.Join(c.Endpoints()[:2], ",")
	for _, endpoints := range []string{endpointsFlag(c), others} {
		mustRefuse(t, "r3 is running, but has not joined the others yet", "accept-risk", endpoints)
	}
	c.Kill(2)
	if _, stderr, code := steadyhand(t, "accept-risk", others); code != 0 {
		t.Errorf("with that member stopped: %s", stderr)
	}
}
