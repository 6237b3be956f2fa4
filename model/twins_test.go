package model

import "testing"

const restores = "TERMS=3 ENTRIES=2 REBOOTS=0 SEEN RESTORES"

// TestTwoRunsOfAMemberMakeOneMajority also checks, in every state, that either run would be let in again if the other went.
func TestTwoRunsOfAMemberMakeOneMajority(t *testing.T) {
	all := []string{"TERMS=2 ENTRIES=3 REBOOTS=0", "TERMS=2 ENTRIES=2 REBOOTS=2", "TERMS=3 ENTRIES=3 REBOOTS=0"}
	all = append(all, "TERMS=2 ENTRIES=2 REBOOTS=0 SEEN", restores)
	if *deep {
		all = append(all, "TERMS=2 ENTRIES=3 REBOOTS=1", "TERMS=3 ENTRIES=2 REBOOTS=1", "TERMS=2 ENTRIES=3 REBOOTS=0 SEEN", "TERMS=2 ENTRIES=2 REBOOTS=1 SEEN")
	}
	for _, bounds := range all {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{file: "twins.pml", defines: bounds, large: *deep}.mustFindNothing(t)
		})
	}
}

func TestEachRuleOnTwoRunsIsNeeded(t *testing.T) {
	for _, c := range []struct{ bug, bounds, property string }{
		{"RESUMED_RUN_IS_EXEMPT", "TERMS=2 ENTRIES=3 REBOOTS=0", "twoLeadersInATerm"},
		{"FLOOR_AWAITS_COMMIT", "TERMS=2 ENTRIES=3 REBOOTS=0", "twoLeadersInATerm"},
		{"COPY_HIDES_FLOOR", "TERMS=2 ENTRIES=3 REBOOTS=0", "twoLeadersInATerm"},
		{"VOTE_IS_FOR_EITHER_RUN", "TERMS=2 ENTRIES=2 REBOOTS=1", "twoLeadersInATerm"},
		{"VOTE_NAMES_NOBODY", "TERMS=2 ENTRIES=2 REBOOTS=1", "twoLeadersInATerm"},
		{"VOTE_ERASES_FLOOR", "TERMS=3 ENTRIES=3 REBOOTS=1", "committedEntryLost"},
		{"NOBODY_REMEMBERS", restores, "committedEntryLost"},
		{"NEVER_GIVES_WAY", "TERMS=2 ENTRIES=2 REBOOTS=0", "shutOut"},
	} {
		t.Run(c.bug, func(t *testing.T) {
			t.Parallel()
			search{file: "twins.pml", defines: c.bounds + " BUG_" + c.bug + " ONLY=" + c.property}.mustFind(t, c.property)
		})
	}
}
