package sim

import (
	"testing"
	"time"
)

// A client with no other endpoint must not be turned away.
func TestAFollowerServesThroughABriefStallOfItsDisk(t *testing.T) {
	t.Parallel()
	c, short, _ := besideAShortDisk(t)
	putUntilBehind(t, c, short, 3)
	refuses := func() bool { return !short.Status().Serving && !short.Status().Behind }
	if c.RunUntil(3*time.Second, refuses) {
		t.Error("within 3 s it neither served nor forwarded")
	}
}

func TestAChangeOfLeaderDoesNotPutAShortDiskBackInService(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideAShortDisk(t)
	putUntilBehind(t, c, short, 3)
	within(t, c, 2*time.Second, "leaving service", func() bool { return !short.Status().Serving })
	revision := short.store.Revision()
	c.Leader().MoveLeader(roomy)
	if c.RunUntil(3*time.Second, func() bool { return short.Status().Serving && short.store.Revision() == revision }) {
		t.Error("it serves again, with its old state")
	}
}
