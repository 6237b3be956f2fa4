package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const rollsOnlyFromFourth = "older program at cluster version 3, and an upgrade rolls only from version 4"

// The recorded cluster has users, so a caller who has not logged in is told its members' IDs, and not their names.
const recordedR2, recordedR3 = "16fbf587f7aea851", "1e2c6a7e3c2dd55d"

// startUnfinalized runs the last release on folders that are still at cluster version 3.
func startUnfinalized(t *testing.T) (c *local.Cluster, requireContents func()) {
	const archive = "dd9a6d4a-of-3"
	dir := unpack(t, archive)
	c = startProgramOnOldFolders(t, localtest.ReleasedBinary(t), archive, dir, 3)
	must(t, c.WaitServing(patient(t)))
	return c, func() {
		t.Helper()
		must(t, c.WaitServing(patient(t)))
		for _, endpoint := range c.Endpoints() {
			requireAsRecorded(t, dir, "contents", describeContents(t, connectAsOldRoot(t, endpoint)))
		}
	}
}

// B1347 to B1349, B1891. Such a cluster may have a member of a still older program, whose rules for restarts can lose a write.
func TestAnUnfinalizedClusterRollsOnlyOnceItIsFinalized(t *testing.T) {
	c, requireContents := startUnfinalized(t)
	c.Install(0, localtest.Binary(t))
	mustNotStart(t, c, 0, rollsOnlyFromFourth)

	// Its peers may be out of reach while it starts.
	must(t, errors.Join(c.Pause(1), c.Pause(2)))
	must(t, c.Restart(0))
	awaitWaiting(t, c, 0, recordedR2+", "+recordedR3+" cannot be reached")
	must(t, errors.Join(c.Resume(1), c.Resume(2)))
	eventually(t, func() error {
		if err := c.Crashed(); err == nil || !strings.Contains(err.Error(), rollsOnlyFromFourth) {
			return errors.Join(errors.New("it has not refused"), err)
		}
		return nil
	})

	c.Install(0, localtest.ReleasedBinary(t))
	must(t, c.Restart(0))
	requireContents()
	must(t, finalizeWith(t, localtest.ReleasedBinary(t), c))
	for i := range 3 {
		c.Install(i, localtest.Binary(t))
		must(t, c.Roll(patient(t), i))
	}
	requireContents()
}

func TestAnUnfinalizedClusterThatIsStoppedWaitsForEveryMemberAndMovesOn(t *testing.T) {
	c, requireContents := startUnfinalized(t)
	for i := range 3 {
		c.Kill(i) // Their records stay, and would let a majority go on at version 4.
		c.Install(i, localtest.Binary(t))
	}
	must(t, errors.Join(c.Restart(0), c.Restart(1)))
	awaitWaiting(t, c, 0, "waiting for "+recordedR3)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if c.WaitServing(ctx, 0) == nil {
		t.Fatal("two of three serve")
	}
	must(t, c.Restart(2))
	requireContents()

	// That was not a finalize, so the last release can come back, and a restarted majority is now enough.
	for i := range 3 {
		c.Kill(i)
	}
	c.Install(1, localtest.ReleasedBinary(t))
	must(t, errors.Join(c.Restart(0), c.Restart(1)))
	must(t, c.WaitServing(patient(t), 0, 1))
	must(t, c.Restart(2))
	requireContents()
}

func finalizeWith(t *testing.T, binary string, c *local.Cluster) error {
	said, err := exec.CommandContext(patient(t), binary, "upgrade", "finalize", endpointsFlag(c), "--user=root:old root").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}
