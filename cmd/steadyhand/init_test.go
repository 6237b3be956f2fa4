package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

func byInit(int) []string { return []string{"init"} }

// seemsRemote returns an address that seems to be one for other machines. That is 127.0.0.1 with a zone, which a replica does not take for loopback.
func seemsRemote(address string) (string, error) {
	return strings.Replace(address, "127.0.0.1", "[::ffff:127.0.0.1%25lo]", 1), nil
}

// reachableFounders returns a cluster whose founders have such addresses, and were prepared by `init`.
func reachableFounders(t *testing.T, founders int) *local.Cluster {
	return localtest.StartWith(t, local.Config{
		Replicas: founders, PeerRelay: seemsRemote,
		Prepare: func(_ int, identity []string) error {
			return exec.Command(localtest.Binary(t), append([]string{"init"}, identity...)...).Run()
		},
	})
}

// restartIn restarts replica i with an --initial-cluster-state, and waits until it serves.
func restartIn(t *testing.T, c *local.Cluster, i int, state string) *local.Cluster {
	t.Helper()
	must(t, c.RestartWith(i, "--initial-cluster-state", state))
	must(t, c.WaitServing(patient(t), i))
	return c
}

// reachableFounder returns such a cluster of one.
func reachableFounder(t *testing.T) *local.Cluster {
	c := reachableFounders(t, 1)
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
	c := growToThree(t, restartIn(t, reachableFounder(t), 0, "existing"))
	was := inspect(t, c, 0)
	must(t, c.Pause(1))
	must(t, c.Pause(2))
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "new"))
	awaitRefusal(t, c, 0, "steadyhand init")

	// Nor if it was called once, and stopped before any data came.
	must(t, c.Wipe(0))
	stamp(t, c.DataDir(0), datadir.Identity{ClusterID: was.ClusterId, MemberID: was.MemberId, Name: c.Name(0)})
	must(t, c.Restart(0))
	awaitRefusal(t, c, 0, "cannot found a cluster")

	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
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
	c, justMade := growToThree(t, restartIn(t, reachableFounder(t), 0, "existing")), t.TempDir()
	for i := range 3 {
		c.Kill(i)
	}
	must(t, os.RemoveAll(c.DataDir(0)))
	if _, stderr, code := steadyhand(t, append(initArgs(c), "--runtime-dir", t.TempDir())...); code != 0 {
		t.Fatal(stderr)
	}
	must(t, os.CopyFS(justMade, os.DirFS(c.DataDir(0))))
	restartIn(t, c, 0, "new")

	// A copy of that folder is no second init.
	growToThree(t, restartIn(t, c, 0, "existing"))
	for _, i := range []int{0, 3, 4} {
		c.Kill(i)
	}
	must(t, os.RemoveAll(c.DataDir(0)))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(justMade)))
	must(t, c.RestartWith(0, "--initial-cluster-state", "new"))
	awaitRefusal(t, c, 0, "whose writes no voter present has")
}

// B2301.
func TestALoneContainerNeedsInit(t *testing.T) {
	c := localtest.Start(t, 1)
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, onAllAddresses))
	awaitRefusal(t, c, 0, "steadyhand init")
}

// B2301.
func TestTwoEmptiedFoundersOfFiveFoundNothing(t *testing.T) {
	t.Parallel()
	c := reachableFounders(t, 2)
	growAsTold(t, c, 2, 5)
	must(t, errors.Join(c.Pause(2), c.Pause(3), c.Pause(4), c.Wipe(0), c.Wipe(1), c.Restart(0), c.Restart(1)))
	awaitRefusal(t, c, 0, "steadyhand init")
	awaitRefusal(t, c, 1, "steadyhand init")
	must(t, errors.Join(c.Resume(2), c.Resume(3), c.Resume(4)))
	requireValue(t, c, "v", 0, 1)
}

func TestTheSecondOfTwoFoundersCanStillBePreparedOnceItHasBeenCalled(t *testing.T) {
	t.Parallel()
	c := reachableFounders(t, 2)
	flags := []string{"init", "--initial-cluster", c.Name(0) + "=" + c.PeerURL(0) + "," + c.Name(1) + "=" + c.PeerURL(1)}
	must(t, errors.Join(c.Wipe(0), c.Wipe(1), c.Restart(1)))
	for i := range 2 {
		c.Kill(i)
		if _, stderr, code := steadyhand(t, append(flags, "--name", c.Name(i), "--data-dir", c.DataDir(i))...); code != 0 {
			t.Fatal(stderr)
		}
		if must(t, c.Restart(i)); i == 0 {
			awaitRefusal(t, c, 1, "it has yet to be founded")
		}
	}
	must(t, c.WaitServing(patient(t)))
}

var stepsToGrow = regexp.MustCompile(`restart (.*) with (--.*), keep that`)

// growAsTold adds voters and writes a value. If an addition is refused, it does as the refusal says. It returns how often that was.
func growAsTold(t *testing.T, c *local.Cluster, from, to int) (refusals int) {
	t.Helper()
	for size := from; size < to; size++ {
		i := spare(t, c)
		add := []string{"member", "add", c.Name(i), "--peer-urls", c.PeerURL(i), "--endpoints", c.Endpoints()[0], "--timeout", patience.String()}
		out, stderr, _ := steadyhand(t, add...)
		if steps := stepsToGrow.FindStringSubmatch(stderr); steps != nil {
			refusals++
			for member := range size {
				if slices.Contains(strings.Split(steps[1], ", then "), c.Name(member)) {
					must(t, c.RestartWith(member, strings.Fields(steps[2])...))
					must(t, c.WaitServing(patient(t), member))
				}
			}
			out, stderr, _ = steadyhand(t, add...)
		}
		if !joiningFlags.MatchString(out) {
			t.Fatal(stderr)
		}
		must(t, c.RestartWith(i, strings.Fields(joiningFlags.FindString(out))...))
		must(t, c.WaitServing(patient(t), i))
		awaitVoters(t, c, 0, size+1)
	}
	putValue(t, c, 0, "v")
	return refusals
}

// B2301.
func TestThreeEmptiedFoundersOfSevenFoundNothing(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Replicas: 3, PeerRelay: seemsRemote})
	if refusals := growAsTold(t, c, 3, 7); refusals != 1 {
		t.Errorf("%d additions were refused", refusals)
	}
	for i := 3; i < 7; i++ {
		must(t, c.Pause(i))
	}
	must(t, errors.Join(c.Wipe(0), c.Wipe(1), c.Wipe(2), c.Restart(0), c.Restart(1), c.Restart(2)))
	awaitRefusal(t, c, 0, "waiting to be called")
	for i := 3; i < 7; i++ {
		must(t, c.Resume(i))
	}
	requireValue(t, c, "v", 0, 1, 2)
}

// B2302.
func TestASoleFounderGrowsOnlyWithFlagsThatStopItsOldDisk(t *testing.T) {
	t.Parallel()
	c, old := reachableFounder(t), t.TempDir()
	c.PowerOff(0)
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))
	if refusals := growAsTold(t, c, 1, 3); refusals != 1 {
		t.Errorf("%d additions were refused", refusals)
	}

	must(t, errors.Join(c.Pause(1), c.Pause(2), c.Wipe(0), os.CopyFS(c.DataDir(0), os.DirFS(old)), c.Restart(0)))
	awaitRefusal(t, c, 0, "may be from before the cluster grew")
	must(t, errors.Join(c.Resume(1), c.Resume(2)))
	requireValue(t, c, "v", 0, 1, 2)

	// Nor may those flags be taken back.
	must(t, c.RestartWith(0, "--initial-cluster-state", "new"))
	eventually(t, func() error { return logged(c.Log(0), "would go on as a second cluster") })
	eventually(t, func() error {
		if c.Crashed() == nil {
			return errors.New("it runs on, with its first flags")
		}
		return nil
	})
	restartIn(t, c, 0, "existing")
}

// B2511.
func TestAVoterThatWasLeftAloneExitsIfItLosesItsFlagOnceTheClusterHasGrown(t *testing.T) {
	t.Parallel()
	c := reachableFounders(t, 2)
	member(t, c, 0, "remove", c.Name(1))
	c.Kill(1)
	growToThree(t, restartIn(t, c, 0, "existing"))
	must(t, c.RestartWith(0, "--initial-cluster-state", "new"))
	eventually(t, func() error { return logged(c.Log(0), "was once its cluster's only voter") })
	restartIn(t, c, 0, "existing")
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

// B2560.
func TestThreeEmptiedFoundersFoundNothingOnceTwoAreStandbys(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Replicas: 3, PeerRelay: seemsRemote})
	standbys, endpoints := []int{addStandby(t, c), addStandby(t, c)}, strings.Join(c.Endpoints(), ",")
	warning := awaitHealthyStatus(t, endpoints, true)
	swap := func(voter, standby int) error {
		if _, stderr, code := steadyhand(t, "member", "swap", c.Name(voter), c.Name(standby), "--endpoints", endpoints); code != 0 {
			return errors.New(stderr)
		}
		return nil
	}
	eventually(t, func() error { return swap(1, standbys[0]) })
	eventually(t, func() error {
		refusal := swap(2, standbys[1])
		if refusal == nil {
			t.Fatal("the second standby took a vote with the founders' first flags")
		}
		return logged(refusal.Error(), "swaps are held back")
	})
	steps := stepsToGrow.FindStringSubmatch(warning)
	for _, i := range []int{0, 1, 2, standbys[0]} {
		// As in the chart, which cannot take that flag away.
		must(t, c.RestartWith(i, append(strings.Fields(steps[2]), "--initial-standbys", c.Name(standbys[0]))...))
		must(t, c.WaitServing(patient(t), i))
	}
	awaitHealthyStatus(t, endpoints, false)
	eventually(t, func() error { return swap(2, standbys[1]) })
	putValue(t, c, 0, "v")
	requireValue(t, c, "v", standbys...)

	must(t, errors.Join(c.Pause(standbys[0]), c.Pause(standbys[1])))
	must(t, errors.Join(c.Wipe(0), c.Wipe(1), c.Wipe(2), c.Restart(0), c.Restart(1), c.Restart(2)))
	awaitRefusal(t, c, 0, "waiting to be called")
	must(t, errors.Join(c.Resume(standbys[0]), c.Resume(standbys[1])))
	requireValue(t, c, "v", 0, 1, 2)
}

// awaitHealthyStatus returns what `status` says, once it passes with or without the steps that free a swap.
func awaitHealthyStatus(t *testing.T, endpoints string, withSteps bool) (out string) {
	t.Helper()
	eventually(t, func() error {
		var code int
		if out, _, code = steadyhand(t, "status", "--endpoints", endpoints); code != 0 || stepsToGrow.MatchString(out) != withSteps {
			return errors.New(out)
		}
		return nil
	})
	return out
}
