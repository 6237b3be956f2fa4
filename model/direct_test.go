package model

import "testing"

func TestBypassingTheLeaderIsSafeWhileMembersChange(t *testing.T) {
	t.Parallel()
	const bounds = "N=5 ENTRIES=3"
	search{file: "direct.pml", defines: bounds, optimize: true}.mustFindNothing(t)
	for bug, property := range map[string]string{
		"RELEASE_PAST_CHANGE":    "commitWithoutQuorum",
		"LEADER_READS_AT_COMMIT": "staleRead",
		"OLD_ROSTER_ANSWERS":     "staleRead",
	} {
		search{file: "direct.pml", defines: bounds + " BUG_" + bug}.mustFind(t, property)
	}
}
