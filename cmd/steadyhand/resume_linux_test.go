package main

import (
	"fmt"
	"os"
	"path/filepath"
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

func TestARemovedRecordIsStoredAgainOrElseStatusSaysSo(t *testing.T) {
	top, err := os.MkdirTemp(runrecord.DefaultDir, "records-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(top)) })
	// The folder is a link, so that it can be taken away in one step.
	dir := filepath.Join(top, "link")
	pointAt := func(target string) {
		must(t, os.Symlink(target, dir+".new"))
		must(t, os.Rename(dir+".new", dir))
	}
	pointAt(top)
	c := localtest.Start(t, 3, "--runtime-dir", dir)
	putValue(t, c, 0, "kept")
	var records []string
	awaitRecords := func() {
		eventually(t, func() error {
			if records, _ = filepath.Glob(filepath.Join(top, "steadyhand-run-*")); len(records) != 3 {
				return fmt.Errorf("the records are %q", records)
			}
			return nil
		})
	}
	awaitRecords()
	for _, record := range records {
		must(t, os.Remove(record))
	}
	awaitRecords()

	pointAt(os.DevNull)
	awaitStatus(t, c, 1, "a restart would count as a reboot")
	pointAt(top)
	awaitStatus(t, c, 0, "The cluster is healthy")
	c.Kill(2)
	must(t, c.Restart(1))
	requireValue(t, c, "kept", 0, 1)
}
