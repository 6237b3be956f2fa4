package main

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// naming returns the --initial-cluster of the first n replicas.
func naming(c *local.Cluster, n int) string {
	var named []string
	for i := range n {
		named = append(named, c.Name(i)+"="+c.PeerURL(i))
	}
	return "--initial-cluster=" + strings.Join(named, ",")
}

func TestASoleMembersFolderDoesNotServeAsOneOfThreeFounders(t *testing.T) {
	c := localtest.Start(t, 1)
	putValue(t, c, 0, "trial")
	spare(t, c)
	spare(t, c)
	for _, trust := range []string{"--trust-disk=false", "--trust-disk"} {
		must(t, c.RestartWith(0, naming(c, 3), trust))
		awaitRefusal(t, c, 0, "of whom the data folder knows nothing")
	}
	must(t, c.RestartWith(0, naming(c, 2))) // which could found no cluster
	awaitRefusal(t, c, 0, "of whom the data folder knows nothing")
	must(t, c.RestartWith(0, naming(c, 1)))
	requireValue(t, c, "trial", 0)
}

func TestAnOldDiskWaitsForTheMembersThatItsFlagsName(t *testing.T) {
	c, old := localtest.Start(t, 1), t.TempDir()
	putValue(t, c, 0, "early")
	c.Kill(0)
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))
	growToThree(t, c)

	must(t, c.Pause(1))
	must(t, c.Pause(2))
	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(old)))
	must(t, c.RestartWith(0, naming(c, 3), "--initial-cluster-state=existing"))
	awaitRefusal(t, c, 0, "of whom the data folder knows nothing")
	must(t, c.Resume(1))
	must(t, c.Resume(2))
	requireValue(t, c, "v", 0)
}
