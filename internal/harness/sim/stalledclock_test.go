package sim

import (
	"testing"
)

// Restarts could otherwise lose one such stretch after another, in a cluster that seems to work.
func TestASoleVoterCommitsNothingWhileItsStateLoopStopsTheLeaseClock(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Spares: 1, StateDelay: ms})
	grant(t, c, 5)
	leader, follower := c.Leader(), c.Machines[1]
	add(t, c, follower, true)
	follower.Start()
	c.Run(2000 * ms)
	leader.StallState(800 * ms)
	c.Run(300 * ms)
	clock, commit := c.ledger.store.Clock(), follower.Status().Commit
	renewal := renew(c, follower, 1)
	c.Run(300 * ms)
	if c.ledger.store.Clock() == clock && follower.Status().Commit > commit {
		t.Error("the log went on, and the lease clock did not")
	}
	c.Run(500 * ms)
	if renewal.Body == nil {
		t.Errorf("after the stall the renewal gave %v", renewal.Err)
	}
}
