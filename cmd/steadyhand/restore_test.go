package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestASecondRestoreOfOneFileRepeatsNoRevision(t *testing.T) {
	file := filepath.Join(t.TempDir(), "backup")
	saved := snapshotJSON(t, "save", file, endpointsFlag(localtest.Start(t, 1)))
	firstRevision := func(bump int64) int64 {
		c := localtest.Found(t, 1, func(int) []string {
			return []string{"snapshot", "restore", file, fmt.Sprint("--bump-revision=", bump)}
		})
		resp, err := connect(t, c.Endpoints()...).Put(patient(t), "lock", "")
		must(t, err)
		return resp.Header.Revision
	}
	first := firstRevision(1000)
	const seconds = 1_800_000_000 // as the guide has the clock choose
	if later := firstRevision(seconds*1_000_000 - saved.Revision); later != seconds*1_000_000+1 {
		t.Errorf("a bump by the clock led to revision %d", later)
	}
	var repeated error
	if again := firstRevision(1000); again <= first {
		repeated = fmt.Errorf("revision %d was given out after %d", again, first)
	}
	knownbug.Expect(t, "B254", repeated)
}
