package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

func byInit(int) []string { return []string{"init"} }

// reachableFounder returns a cluster of one that seems to advertise an address for other machines. That is
// 127.0.0.1 with a zone, which a replica does not take for loopback.
func reachableFounder(t *testing.T) *local.Cluster {
	c := localtest.StartWith(t, local.Config{
		Replicas: 1,
		PeerRelay: func(address string) (string, error) {
			return strings.Replace(address, "127.0.0.1", "[::ffff:127.0.0.1%25lo]", 1), nil
		},
		Prepare: func(_ int, identity []string) error {
			return exec.Command(localtest.Binary(t), append([]string{"init"}, identity...)...).Run()
		},
	})
	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "steadyhand init")
	c.Kill(0)
	if _, stderr, code := steadyhand(t, initArgs(c)...); code != 0 {
		t.Fatal(stderr)
	}
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t)))
	return c
}

func initArgs(c *local.Cluster) []string {
	return []string{"init", "-name", c.Name(0), "--data-dir", c.DataDir(0), "--initial-cluster", c.Name(0) + "=" + c.PeerURL(0)}
}

func TestAnEmptiedSoleFounderThatNobodyCallsDoesNotServe(t *testing.T) {
	c := growToThree(t, reachableFounder(t))
	was := inspect(t, c, 0)
	must(t, c.Pause(1))
	must(t, c.Pause(2))
	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "steadyhand init")

	// Nor if it was called once, and stopped before any data came.
	must(t, c.Wipe(0))
	stamp(t, c.DataDir(0), datadir.Identity{ClusterID: was.ClusterId, MemberID: was.MemberId, Name: c.Name(0)})
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "cannot found a cluster")

	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	must(t, c.Resume(1))
	must(t, c.Resume(2))
	requireValue(t, c, "v", 0, 1, 2)
}

func TestInitLeavesAUsedFolderAlone(t *testing.T) {
	c := localtest.Found(t, 3, byInit)
	putValue(t, c, 0, "v")
	c.Kill(0)
	before := contents(t, c.DataDir(0))
	mustRefuse(t, "already belongs", initArgs(c)...)
	if !bytes.Equal(before, contents(t, c.DataDir(0))) {
		t.Error("the folder was changed")
	}
	mustRefuse(t, "needs no init", "init", "--initial-cluster-state", "existing")
}

func TestTheMarkOfInitDoesNotOutliveTheLog(t *testing.T) {
	c := reachableFounder(t)
	c.PowerOff(0)
	files, err := filepath.Glob(filepath.Join(c.DataDir(0), "*"))
	must(t, err)
	for _, file := range files {
		if !strings.HasSuffix(file, "identity") {
			must(t, os.Remove(file))
		}
	}
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "accept-risk")
}

func TestInitEndsTheWaitForAnEarlierClusterWhereverItRuns(t *testing.T) {
	c, justMade := growToThree(t, reachableFounder(t)), t.TempDir()
	for i := range 3 {
		c.Kill(i)
	}
	must(t, os.RemoveAll(c.DataDir(0)))
	if _, stderr, code := steadyhand(t, append(initArgs(c), "--runtime-dir", t.TempDir())...); code != 0 {
		t.Fatal(stderr)
	}
	must(t, os.CopyFS(justMade, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))

	// A copy of that folder is no second init.
	growToThree(t, c)
	for _, i := range []int{0, 3, 4} {
		c.Kill(i)
	}
	must(t, os.RemoveAll(c.DataDir(0)))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(justMade)))
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "whose writes no voter present has")
}

// B1534.
func TestALoneContainerFoundsButGrowsOnlyOnceItWouldNotFoundAgain(t *testing.T) {
	c := localtest.Start(t, 1)
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, onAllAddresses))
	must(t, c.WaitServing(patient(t)))
	putValue(t, c, 0, "v")

	add := []string{"member", "add", "b", "--peer-urls", "http://[::ffff:127.0.0.1%25lo]:1", "--endpoints", c.Endpoints()[0]}
	mustRefuse(t, "would found a second cluster", add...)
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	must(t, c.WaitServing(patient(t)))
	if _, stderr, code := steadyhand(t, add...); code != 0 {
		t.Fatal(stderr)
	}
	must(t, c.RestartWith(0, "--initial-cluster-state", "new"))
	eventually(t, func() error { return logged(c.Log(0), "would found a second cluster") })
	eventually(t, func() error { // B1910
		if c.Crashed() == nil {
			return errors.New("it runs on, with flags that would found again")
		}
		return nil
	})
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	must(t, c.WaitServing(patient(t)))
}

// B1910. Its flags do not fit the cluster that calls, so it may not join either.
func TestAnEmptiedMemberWithALoneContainersFlagsFoundsNothingOnceCalled(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, onAllAddresses, "--initial-cluster="))
	eventually(t, func() error { // The second reminder comes long after it would have founded.
		if reminders := strings.Count(c.Log(0), "It is ignoring a call"); reminders < 2 {
			return fmt.Errorf("it has said %d times that it was called", reminders)
		}
		return nil
	})
	awaitRefusal(t, c, 0, "It is ignoring a call")
}
