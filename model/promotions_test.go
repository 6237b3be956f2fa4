package model

import "testing"

// The broken rules are B1891, B1940, and a report that counts although it was meant for an earlier process.
func TestALearnersLateReportLosesNoWrite(t *testing.T) {
	for _, c := range []struct{ defines, property string }{
		{"N=2", ""},
		{"N=4", ""},
		{"N=2 BUG_ONLY_HOLDERS_ASK", "committedEntryLost"},
		{"N=4 BUG_ONLY_HOLDERS_ASK", "committedEntryLost"},
		{"N=2 BUG_LEARNERS_LOG_IGNORED", "committedEntryLost"},
		{"N=2 BUG_ANY_REPORT_COUNTS", "committedEntryLost"},
		{"N=2 WITNESS", "electedAfterALoss"}, // no bug: it shows that the rule does not just forbid every election
	} {
		t.Run(c.defines, func(t *testing.T) {
			t.Parallel()
			if s := (search{file: "promotions.pml", defines: c.defines}); c.property == "" {
				s.mustFindNothing(t)
			} else {
				s.mustFind(t, c.property)
			}
		})
	}
}
