package model

import "testing"

func TestAForkIsNeverFollowed(t *testing.T) {
	search{file: "forks.pml", defines: "ENTRIES=5 MARKS=2"}.mustFindNothing(t)
	for _, bug := range []string{"BUG_UNMARKED_ELECTION", "BUG_FORGOTTEN_AGREES"} {
		search{file: "forks.pml", defines: "ENTRIES=5 MARKS=2 " + bug}.mustFind(t, "forkFollowed")
	}
	search{file: "forks.pml", defines: "ENTRIES=5 MARKS=2 BUG_SWAPS_OUTDATE_DISKS"}.mustFind(t, "oldDiskRefused")
}
