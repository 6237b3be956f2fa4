package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// B2384
func TestAFolderThatLacksItsCheckpointIsNotCalledEmpty(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup")
	mustSay(t, "Saved", "snapshot", "save", file, endpointsFlag(localtest.Start(t, 1)))
	c := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file} }) // It begins with a checkpoint.
	growToThree(t, c)
	for i := range 3 {
		c.Kill(i)
	}
	checkpoints, err := filepath.Glob(filepath.Join(c.DataDir(0), "checkpoint-0*"))
	must(t, err)
	aside := filepath.Join(t.TempDir(), "aside")
	must(t, errors.Join(os.Rename(checkpoints[0], aside), c.Restart(0)))
	awaitRefusal(t, c, 0, "put them back")
	c.Kill(0)
	must(t, errors.Join(os.Rename(aside, checkpoints[0]), c.Restart(0), c.Restart(1), c.Restart(2)))
	requireValue(t, c, "v", 0)
}
