package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestInitialSettingsDoNotStopAMemberThatHasData(t *testing.T) {
	c := grownFromOne(t)
	for _, i := range []int{0, 1} { // the founder, and one that joined
		alone := c.Name(i) + "=" + c.PeerURL(i)
		for _, initial := range []string{
			"", alone, alone + ",r3=" + c.PeerURL(2), alone + ",x=http://127.0.0.1:0,y=http://127.0.0.2:0",
			"r3=" + c.PeerURL(2), c.Name(i) + "=https://127.0.0.1:0", "nonsense",
		} {
			must(t, c.RestartWith(i, "--initial-cluster", initial, "--initial-cluster-state", "new", "--initial-cluster-token", "changed"))
			must(t, c.WaitServing(patient(t), i))
			putValue(t, c, i, "with "+initial)
			requireValue(t, c, "with "+initial, 2)
		}
	}
}

func TestRestoredFoldersNeedNoInitialSettings(t *testing.T) {
	old, file := localtest.Start(t, 1), filepath.Join(t.TempDir(), "backup")
	putValue(t, old, 0, "v")
	snapshotJSON(t, "save", file, endpointsFlag(old))
	c := localtest.Start(t, 3)
	founders := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	for i := range 3 {
		must(t, c.Wipe(i))
		snapshotJSON(t, "restore", file, "--name", c.Name(i), "--data-dir", c.DataDir(i), "--initial-cluster", founders, "--initial-cluster-token", "new")
	}
	for i := range 3 {
		must(t, c.RestartWith(i, "--initial-cluster="))
	}
	requireValue(t, c, "v", 0, 1, 2)
}

func TestAFoundersFlagsCanBeCorrectedUntilItHasData(t *testing.T) {
	c := localtest.Start(t, 3)
	for i := range 3 {
		must(t, c.Wipe(i))
	}
	must(t, c.RestartWith(0, "--initial-cluster-token", "mistyped"))
	awaitRefusal(t, c, 0, "cannot be reached")
	for i := range 3 {
		must(t, c.RestartWith(i, "--initial-cluster-token", "meant"))
	}
	must(t, c.WaitServing(patient(t)))
}

func TestAnotherClustersFolderIsRefusedOnceThePeersAnswer(t *testing.T) {
	former, wanted := twoClusters(t)
	flags := addMember(t, wanted, former, 2)
	wanted.Kill(0)
	must(t, former.RestartWith(2, flags...))
	must(t, former.WaitServing(patient(t), 2))
	must(t, wanted.Restart(0))
	eventually(t, func() error { return logged(former.Log(2), "belongs to another cluster") })
	must(t, former.Wipe(2))
	must(t, former.Restart(2))
	requireValue(t, former, "wanted", 2)
}
