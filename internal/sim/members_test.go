package sim

import "testing"

var rareChanges = []string{
	"OP_MEMBER_ADD done", "OP_MEMBER_PROMOTE done", "OP_MEMBER_REMOVE done", "even number of voters", "odd number of voters",
	"OP_MEMBER_REMOVE refused: etcdserver: unhealthy cluster",
	"OP_MEMBER_PROMOTE refused: etcdserver: can only promote a learner member which is in sync with leader",
	"a lost disk skipped rosters", "disk wiped", "disk rolled back", "unanimous vote asked", "log reset to copied state",
	"replacing the leader, resource=disk", "replacing the leader, resource=",
}

func TestSeedsWithChangingMembers(t *testing.T) {
	count := seedsToRun()
	if *seedCount == 0 {
		count /= 3
	}
	testSeeds(t, SeedWithChanges, count, rareChanges)
}
