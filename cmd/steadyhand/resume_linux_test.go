package main

import (
	"os"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

func TestKilledProcessesGoOnWithoutADeadMember(t *testing.T) {
	c := localtest.Start(t, 3, "--runtime-dir", runrecord.DefaultDir)
	_, err := connect(t, c.Endpoints()...).Put(patient(t), "k", "kept")
	must(t, err)
	for i := range 3 {
		c.Kill(i)
	}
	must(t, c.Restart(0))
	for range 2 {
		must(t, c.Restart(1))
		requireValue(t, c, "kept", 0, 1)
	}
}

func TestASoleMemberSaysThatItsFolderWentBack(t *testing.T) {
	c := localtest.Start(t, 1, "--runtime-dir", runrecord.DefaultDir)
	old := t.TempDir()
	c.Kill(0)
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t)))
	plant(t, c)

	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(old)))
	must(t, c.Restart(0))
	awaitStatus(t, c, 1, "the data folder is an older copy")

	// To start afresh is no mistake.
	must(t, c.Wipe(0))
	for range 2 {
		must(t, c.Restart(0))
		must(t, c.WaitServing(patient(t)))
	}
}
