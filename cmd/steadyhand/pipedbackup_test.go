package main

import (
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestABackupNamedByADashGoesToStandardOutput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	written, err := connect(t, c.Endpoints()...).Put(patient(t), "k", strings.Repeat("v", 1<<20))
	must(t, err)
	for flag, description := range map[string]string{"--json=false": "Saved to standard output", "--json": `{"`} {
		stdout, stderr, code := steadyhand(t, "snapshot", "save", "-", flag, endpointsFlag(c))
		if code != 0 || !strings.Contains(stderr, description) {
			t.Fatalf("exit code %d:\n%s", code, stderr)
		}
		requireRevision(t, []byte(stdout), written.Header.Revision)
	}
	mustRefuse(t, "write ./-", "snapshot", "export", "file", "-")
	mustRefuse(t, "write ./-", "snapshot", "salvage", "-", "--data-dir", t.TempDir())
}
