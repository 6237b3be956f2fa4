package main

import (
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestNoRestoreRepeatsARevision(t *testing.T) {
	t.Parallel()
	first := filepath.Join(t.TempDir(), "backup")
	highest := snapshotJSON(t, "save", first, endpointsFlag(localtest.Start(t, 1))).Revision
	restore := func(file string, flags ...string) (itsBackup string) {
		t.Helper()
		c := localtest.Found(t, 1, func(int) []string { return append([]string{"snapshot", "restore", file}, flags...) })
		itsBackup = filepath.Join(t.TempDir(), "backup")
		snapshotJSON(t, "save", itsBackup, endpointsFlag(c))
		resp, err := connect(t, c.Endpoints()...).Put(patient(t), "lock", "")
		must(t, err)
		if got := resp.Header.Revision; got <= highest || got >= 1<<53 {
			t.Errorf("revision %d was given out after %d", got, highest)
		}
		highest = resp.Header.Revision
		return itsBackup
	}
	second := restore(first)
	restore(first)
	restore(second)
	restore(first)
	for range 2 { // This bump reaches beyond the clock.
		restore(second, "--bump-revision=1000000000")
	}
}
