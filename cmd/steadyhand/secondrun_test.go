package main

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// takesAWrite waits for longer than an election takes.
func takesAWrite(t *testing.T, c *local.Cluster, i int) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := connect(t, c.Endpoints()[i]).Put(ctx, "k", "astray")
	return err == nil
}

// moveWhilePaused moves the second of three members to a new process, which it returns, and leaves the old one paused.
func moveWhilePaused(t *testing.T, c *local.Cluster) (moved int) {
	id, moved := inspect(t, c, 1).MemberId, spare(t, c)
	must(t, c.Pause(1))
	putValue(t, c, 0, "v")
	_, err := connect(t, c.Endpoints()[0]).MemberUpdate(patient(t), id, []string{c.PeerURL(moved)})
	must(t, err)
	must(t, c.RestartWith(moved, "--name", c.Name(1), "--initial-cluster-state", "existing",
		"--initial-cluster", fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(moved), c.PeerURL(2))))
	must(t, c.WaitServing(patient(t), moved))
	putValue(t, c, 2, "v")
	return moved
}

func TestTheRunThatAMoveLeftBehindMakesNoQuorum(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	moved := moveWhilePaused(t, c)
	c.Kill(0)
	c.Kill(moved)
	must(t, c.Resume(1))
	if takesAWrite(t, c, 2) {
		t.Fatal("the old run and one other member acknowledged a write")
	}
	must(t, c.Restart(2))
	if takesAWrite(t, c, 2) {
		t.Fatal("they did once that member had restarted")
	}
}

func TestTheRunThatAMoveLeftBehindMakesNoQuorumAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3, rebooting)
	moved := moveWhilePaused(t, c)
	others := []int{0, 2, moved}
	for _, i := range others {
		c.Kill(i)
	}
	for _, i := range others {
		must(t, c.Restart(i))
	}
	must(t, c.WaitServing(patient(t), others...))
	c.Kill(0)
	c.Kill(moved)
	must(t, c.Resume(1))
	if takesAWrite(t, c, 2) {
		t.Fatal("the old run and one other member acknowledged a write")
	}
}

// goOnWithASpareFolder kills the third of three members, gives the second an empty folder, and accepts the risk.
func goOnWithASpareFolder(t *testing.T, c *local.Cluster) (folder string) {
	folder = filepath.Join(t.TempDir(), "spare")
	putValue(t, c, 2, "old")
	c.Kill(2)
	must(t, c.RestartWith(1, "--data-dir", folder))
	awaitRefusal(t, c, 1, "waiting for r3")
	eventually(t, func() error { return client.AcceptRisk(patient(t), c.Endpoints()[1], nil) })
	must(t, c.WaitServing(patient(t), 0, 1))
	putValue(t, c, 1, "new")
	return folder
}

func TestAFolderFromBeforeAnAcceptedRiskDoesNotResume(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	goOnWithASpareFolder(t, c)
	c.Kill(0)
	must(t, c.RestartWith(1, "--data-dir", c.DataDir(1)))
	must(t, c.Restart(2))
	if takesAWrite(t, c, 2) {
		t.Fatal("the abandoned history acknowledged a write")
	}
}

func TestAStartOnAWrongFolderLeavesTheRightOneItsRecord(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	right := goOnWithASpareFolder(t, c)
	must(t, c.Restart(2))
	must(t, c.WaitServing(patient(t), 2))
	for i := range 3 { // so that no leader is left to set a floor
		c.Kill(i)
	}
	must(t, c.Restart(0))
	must(t, c.RestartWith(1, "--data-dir", filepath.Join(t.TempDir(), "wrong")))
	awaitRefusal(t, c, 1, "waiting for r3")
	must(t, c.RestartWith(1, "--data-dir", right))
	must(t, c.WaitServing(patient(t), 0, 1))
	putValue(t, c, 1, "resumed")
}
