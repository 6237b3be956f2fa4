package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// succeedsWithin runs the program with a limit on the size of its files, which cuts a write short as a full disk does.
func succeedsWithin(t *testing.T, blocks int, args ...string) bool {
	script := fmt.Sprintf(`ulimit -f %d && exec "$0" "$@"`, blocks)
	cmd := exec.CommandContext(patient(t), "sh", append([]string{"-c", script, localtest.Binary(t)}, args...)...)
	said, err := cmd.CombinedOutput()
	if err != nil && (cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "file too large")) {
		t.Fatalf("%q within %d blocks: %v\n%s", args, blocks, err, said)
	}
	return err == nil
}

func TestNoToolSaysThatItIsDoneAfterAShortWrite(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	cli := connect(t, c.Endpoints()...)
	for i := range 20 {
		_, err := cli.Put(patient(t), fmt.Sprint(i), strings.Repeat("v", 5000))
		must(t, err)
	}
	// firstMade raises the limit until the tool succeeds. Until then it must leave nothing that passes for its work.
	firstMade := func(args ...string) (path string) {
		for blocks := 0; ; blocks = blocks*2 + 1 {
			path = filepath.Join(t.TempDir(), "made")
			if succeedsWithin(t, blocks, append(append([]string{"snapshot"}, args...), path)...) {
				return path
			}
			_, absent := os.Stat(path)
			if _, unmarked := os.Stat(filepath.Join(path, "restore-unfinished")); absent == nil && unmarked != nil {
				t.Fatalf("%q failed within %d blocks, and left its work", args, blocks)
			}
		}
	}
	saved := firstMade("save", endpointsFlag(c))
	want, exported := snapshotJSON(t, "verify", saved), firstMade("export", "--keep-revisions", saved)
	for _, folder := range []string{firstMade("restore", saved, "--keep-revisions", "--data-dir"), firstMade("import", exported, "--keep-revisions", "--data-dir")} {
		if got := snapshotJSON(t, "verify", firstMade("salvage", "--allow-stale", "--data-dir", folder)); got.Revision != want.Revision || got.Bytes != want.Bytes {
			t.Errorf("%+v has become %+v", want, got)
		}
	}
}
