package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// waitingForAStartingMember returns three members, of which the last does not finish reading its folder.
func waitingForAStartingMember(t *testing.T, emptied ...int) *local.Cluster {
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
	for _, i := range emptied {
		must(t, c.Wipe(i))
	}
	must(t, os.WriteFile(c.DataDir(2)+".slow", nil, 0o600))
	for i := range 3 {
		must(t, c.Restart(i))
	}
	awaitStatus(t, c, 1, "waiting for r3", "reading the data folder")
	return c
}

func TestEmptiedMembersDoNotGoOnWithoutOneThatIsStarting(t *testing.T) {
	c := waitingForAStartingMember(t, 0, 1)
	time.Sleep(time.Second) // for its notice
	says(t, "the client", client.AcceptRisk(patient(t), c.Endpoints()[0], nil), "r3 is running, but has not joined the others yet")
	c.Kill(2)
	if _, stderr, code := steadyhand(t, "accept-risk", "--yes", "--endpoints="+c.Endpoints()[0]); code != 0 {
		t.Errorf("with that member stopped: %s", stderr)
	}
}

func TestAcceptRiskDoesNotGoOnWithoutAMemberThatIsStarting(t *testing.T) {
	c := waitingForAStartingMember(t)
	others := "--endpoints=" + strings.Join(c.Endpoints()[:2], ",")
	for _, endpoints := range []string{endpointsFlag(c), others} {
		mustRefuse(t, "r3 is running, but has not joined the others yet", "accept-risk", "--yes", "--data-dir", c.DataDir(0), endpoints)
	}
	says(t, "the client", client.AcceptRisk(patient(t), c.Endpoints()[0], nil), "r3 is running, but has not joined the others yet")
	c.Kill(2)
	if _, stderr, code := steadyhand(t, "accept-risk", "--yes", "--data-dir", c.DataDir(0), others); code != 0 {
		t.Errorf("with that member stopped: %s", stderr)
	}
}

// The users went with the disks, so only the folder can tell an operator from a stranger.
func TestAcceptRiskTakesAMembersFolderAndConsent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	putValue(t, c, 0, "v")
	c.Kill(2)
	must(t, errors.Join(c.Wipe(0), c.Wipe(1), c.Restart(0), c.Restart(1)))
	awaitStatus(t, c, 1, "r1, r2 say: waiting for r3")

	mustRefuse(t, "no such file", "accept-risk", "--yes", endpointsFlag(c), "--data-dir", filepath.Join(t.TempDir(), "missing"))
	for _, other := range []string{t.TempDir(), c.DataDir(2)} {
		mustRefuse(t, "has not proved its access", "accept-risk", "--yes", endpointsFlag(c), "--data-dir", other)
	}
	answer := func(typed string) (said string, err error) {
		cmd := exec.CommandContext(patient(t), localtest.Binary(t), "accept-risk", endpointsFlag(c))
		cmd.Stdin = strings.NewReader(typed)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	for _, typed := range []string{"", "\n", "no\n"} {
		if said, err := answer(typed); err == nil || !strings.Contains(said, "may be lost") || !strings.Contains(said, "nothing was done") {
			t.Fatalf("after %q it ended with %v:\n%s", typed, err, said)
		}
	}
	awaitStatus(t, c, 1, "r1, r2 say: waiting for r3")
	if said, err := answer("yes\n"); err != nil {
		t.Fatalf("%v:\n%s", err, said)
	}
	must(t, c.WaitServing(patient(t), 0, 1))
	if left, _ := filepath.Glob(filepath.Join(c.DataDir(0), "proof-*")); len(left) > 0 {
		t.Errorf("it left %q", left)
	}
}

// B1531. Whichever member is told, the other may be elected.
func TestAcceptRiskMakesAnExactBump(t *testing.T) {
	c := localtest.Start(t, 3)
	bumped := func(via int, flags ...string) int64 {
		put, err := connect(t, c.Endpoints()[0]).Put(patient(t), "k", "v")
		must(t, err)
		requireValue(t, c, "v", 0, 1)
		for i := range 3 {
			c.PowerOff(i)
		}
		must(t, errors.Join(c.Restart(0), c.Restart(1)))
		awaitStatus(t, c, 1, "accept-risk")
		eventually(t, func() error {
			if _, stderr, code := steadyhand(t, append([]string{"accept-risk", "--yes", "--endpoints", c.Endpoints()[via]}, flags...)...); code != 0 {
				return errors.New(stderr)
			}
			return nil
		})
		must(t, c.WaitServing(patient(t), 0, 1))
		got, err := connect(t, c.Endpoints()[0]).Get(patient(t), "k")
		must(t, err)
		return got.Header.Revision - put.Header.Revision
	}
	c.Kill(2)
	mustRefuse(t, "give both", "accept-risk", "--bump-revision", "5")
	for via := range 2 {
		if by := bumped(via, "--keep-revisions", "--bump-revision", "1000000000"); by != 1e9 {
			t.Errorf("the revision rose by %d", by)
		}
	}
	if by := bumped(0); by < 1e15 {
		t.Errorf("without the flags, the revision rose by only %d", by)
	}
}
