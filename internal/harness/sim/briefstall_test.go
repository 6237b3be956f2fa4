package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// A client with no other endpoint would do better to wait.
func TestAFollowerServesThroughABriefStallOfItsDisk(t *testing.T) {
	t.Parallel()
	c, short, _ := besideAShortDisk(t)
	putUntilBehind(t, c, short, 3)
	var refused error
	if c.RunUntil(3*time.Second, func() bool { return !short.Status().Serving }) {
		refused = errors.New("it stopped serving within 3 s")
	}
	knownbug.Expect(t, "B295", "stopped serving", refused)
}

func TestAChangeOfLeaderDoesNotPutAShortDiskBackInService(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideAShortDisk(t)
	putUntilBehind(t, c, short, 3)
	within(t, c, 2*time.Second, "leaving service", func() bool { return !short.Status().Serving })
	revision := short.store.Revision()
	c.Leader().MoveLeader(roomy)
	var stale error
	if c.RunUntil(3*time.Second, func() bool { return short.Status().Serving && short.store.Revision() == revision }) {
		stale = errors.New("it serves again, with its old state")
	}
	knownbug.Expect(t, "B295", "with its old state", stale)
}
