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
	const usualBump = "--bump-revision=1000000000"
	restore(first, usualBump)
	mustRefuse(t, "ahead of the clock", "snapshot", "restore", second, usualBump, "--data-dir", t.TempDir())
	restore(second)

	from := snapshotJSON(t, "verify", second).Revision
	if restore(second, usualBump, "--keep-revisions"); highest != from+1_000_000_001 {
		t.Errorf("an exact bump from %d was followed by revision %d", from, highest)
	}
}
