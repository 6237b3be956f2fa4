package main

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// copyFolders restarts all three replicas, and returns a function that stops some, and gives them the folders of that moment.
func copyFolders(t *testing.T, c *local.Cluster) (putBack func(replicas ...int)) {
	for i := range 3 { // so that every folder knows that the history has been named
		putValue(t, c, i, "first")
	}
	copies := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for i, to := range copies {
		c.Kill(i)
		must(t, os.CopyFS(to, os.DirFS(c.DataDir(i))))
	}
	for i := range copies {
		must(t, c.Restart(i))
	}
	must(t, c.WaitServing(patient(t)))
	return func(replicas ...int) {
		for _, i := range replicas {
			c.Kill(i)
			must(t, os.RemoveAll(c.DataDir(i)))
			must(t, os.CopyFS(c.DataDir(i), os.DirFS(copies[i])))
		}
	}
}

func TestAFormerVoterRemembersANewcomersCall(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3, rebooting)
	putBack := copyFolders(t, c)
	c.Kill(2)
	for voters := 4; voters <= 5; voters++ {
		i := spare(t, c)
		must(t, c.RestartWith(i, addMember(t, c, c, i)...))
		awaitVoters(t, c, i, voters)
	}
	putValue(t, c, 3, "v")
	c.Kill(4)
	putBack(0, 1)
	must(t, c.Restart(2))
	eventually(t, func() error {
		_, err := os.Stat(c.DataDir(2) + "/roster")
		return err
	})
	c.Kill(3)
	c.Kill(2)
	for i := range 3 {
		must(t, c.Restart(i))
	}
	awaitRefusal(t, c, 0, "only 0 of 5 replicas are confirmed")
	must(t, c.Restart(3))
	must(t, c.Restart(4))
	requireValue(t, c, "v", 0, 1, 2)
}

func TestAVoterInDoubtElectsNoCandidateOfTheLastRelease(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Replicas: 3, Binary: localtest.ReleasedBinary(t)})
	putBack := copyFolders(t, c)
	putValue(t, c, 2, "early") // so that the third has the best log
	c.PowerOff(2)
	c.Install(0, localtest.Binary(t))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))
	for range 20 { // until the record knows of a commit
		putValue(t, c, 0, "v")
	}
	c.PowerOff(1)
	putBack(0, 1)
	for i := range 3 {
		must(t, c.Restart(i))
	}
	awaitRefusal(t, c, 0, "an older copy")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if c.WaitServing(ctx, 2) == nil {
		t.Error("the old disks serve")
	}
}
