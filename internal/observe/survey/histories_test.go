package survey

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

func TestTwoHistoriesAreAnEmergency(t *testing.T) {
	marked := func(id, mark uint64) Answer {
		return answerOf(id, func(s *api.Status) {
			s.Lineage, _ = lineage.Lineage{}.WithName(7).Extend(9, 2).Commit(9, 2, mark).Encode().MarshalVT()
		})
	}
	alone := marked(1, 6)
	alone.Status.Members, alone.Status.Term = alone.Status.Members[:1], 9
	stopped := answerOf(3, func(s *api.Status) { s.Serving, s.OtherHistory = false, true })
	for name, c := range map[string]struct {
		other Answer
		want  string
		mixed bool
	}{
		"the same members": {marked(3, 6), "two histories are being served", true},
		"a lone witness":   {alone, "a:1 is at revision 0 with the members a.", true},
		"one has stopped":  {stopped, "there are two histories, according to c:1", false},
	} {
		answers := []Answer{marked(2, 5), c.other}
		if r := Summarize(answers); r.Healthy || !r.TwoHistories || !strings.Contains(r.Findings[0], c.want) || Mixed(answers) != c.mixed {
			t.Errorf("%s: mixed is %v, and the report %+v", name, Mixed(answers), r)
		}
	}
	if r := Summarize([]Answer{marked(1, 5), marked(2, 5)}); !r.Healthy {
		t.Errorf("one history has the findings %q", r.Findings)
	}
}

func TestOneThatServesOutsideTheMembersIsAFinding(t *testing.T) {
	leader := answerOf(1, func(s *api.Status) { s.Members = s.Members[:2] })
	if r := Summarize([]Answer{leader, answerOf(3, nil)}); !slices.Contains(r.Findings, "c:1 is serving, but is not among these members.") {
		t.Errorf("the findings are %q", r.Findings)
	}
}
