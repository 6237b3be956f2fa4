package model

import "testing"

func TestNobodyGoesOnAgainstTheEvidence(t *testing.T) {
	t.Parallel()
	search{file: "doubts.pml"}.mustFindNothing(t)
	for bug, property := range map[string]string{
		"BUG_FLAGS_IGNORED": "wentOnAlone", "BUG_ONLY_SOLE_VOTERS_DOUBT": "wentOnAlone", "BUG_FORMER_MEMBERS_ARE_STRANGERS": "trueVotersWait",
		"BUG_STRANGERS_MUST_OUTNUMBER": "wentOnAlone", "BUG_THREE_FORGET_A_CALL": "wentOnAlone", "BUG_LOGGED_PROMOTION_IGNORED": "wentOnAlone",
	} {
		search{file: "doubts.pml", defines: bug}.mustFind(t, property)
	}
}

// TestARestartedMajorityNeverWaits checks that in every state, beside safety, with copies and with risks that come to nothing.
func TestARestartedMajorityNeverWaits(t *testing.T) {
	const rules = " FOUNDED RECORDS RISKS PROGRESS"
	for _, bounds := range []string{"N=3 CAMPAIGNS=2 ENTRIES=1", "N=3 CAMPAIGNS=1 ENTRIES=2"} {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{defines: bounds + rules, optimize: true}.mustFindNothing(t)
		})
	}
	for _, bug := range []string{"NEEDLESS_UNANIMITY", "COPY_SETS_FLOOR", "CAMPAIGN_ENDS_TRUST", "EVERY_ENTRY_SETS_FLOOR"} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			search{defines: "N=3 CAMPAIGNS=2 ENTRIES=2 MOVES=0 BUG_" + bug + rules}.mustFind(t, "majorityWaits")
		})
	}
}

func TestOnlyACurrentRecordResumesAfterAMissedRisk(t *testing.T) {
	t.Parallel()
	search{file: "missed.pml", optimize: true}.mustFindNothing(t)
	for bug, property := range map[string]string{
		"BUG_MISSING_ARE_ALWAYS_SPARED": "staleRecordResumes", "BUG_ELECTORS_ARE_SPARED": "staleRecordResumes", "BUG_MISSING_ARE_NEVER_SPARED": "currentRecordWaits",
	} {
		search{file: "missed.pml", defines: bug}.mustFind(t, property)
	}
}
