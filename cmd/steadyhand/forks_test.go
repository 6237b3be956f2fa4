package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAFounderThatWentOnFromAnOldDiskStopsAndOverwritesNobody(t *testing.T) {
	c, old := localtest.Start(t, 1, rebooting), t.TempDir()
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
	for range 3 { // so that its term is the highest
		must(t, c.Restart(0))
		must(t, c.WaitServing(patient(t), 0))
		putValue(t, c, 0, "false")
	}
	must(t, c.Resume(1))
	must(t, c.Resume(2))
	awaitRefusal(t, c, 0, "has gone on from an old disk")
	requireValue(t, c, "v", 1, 2)
	out, _, code := steadyhand(t, "status", "--endpoints", strings.Join(c.Endpoints(), ","), "--timeout", patience.String())
	if code != 1 {
		t.Errorf("status exits with %d, and says:\n%s", code, out)
	}
	out, _, code = steadyhand(t, "status", "--endpoints", c.Endpoints()[0], "--timeout", patience.String())
	if code != 1 || !strings.Contains(out, "two histories") {
		t.Errorf("status of the founder exits with %d, and says:\n%s", code, out)
	}

	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	requireValue(t, c, "v", 0)
}

// TCP repeats a call to a machine that is down only after a second or two. Paused members stand in for that.
func TestARebootedFoundersOldDiskWaitsForALateCall(t *testing.T) {
	c, old := reachableFounder(t), t.TempDir()
	c.PowerOff(0)
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))
	growToThree(t, restartIn(t, c, 0, "existing"))

	// It has its first flags, as in a cluster that grew under release 0.6.0.
	must(t, errors.Join(c.Pause(1), c.Pause(2), c.Wipe(0), os.CopyFS(c.DataDir(0), os.DirFS(old)), c.RestartWith(0, "--initial-cluster-state", "new")))
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if c.WaitServing(ctx, 0) == nil {
		t.Fatal("the old disk serves")
	}
	must(t, errors.Join(c.Resume(1), c.Resume(2)))
	eventually(t, func() error { return logged(c.Log(0), "start it with --initial-cluster-state existing") }) // once it has caught up
	requireValue(t, restartIn(t, c, 0, "existing"), "v", 0, 1, 2)
}
