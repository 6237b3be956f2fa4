package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func look(leader string, term uint64, a survey.Member) Look {
	a.Name, a.Answered = "a", true
	return Look{Report: &survey.Report{Leader: leader, Term: term, Members: []survey.Member{a, {Name: "b"}}, Findings: []string{"No leader."}}}
}

func TestTheTimelineTellsEachChangeOnce(t *testing.T) {
	var b Board
	well, cpu := survey.Member{}, survey.Member{Slow: "cpu", Evidence: "replies take 90 ms"}
	restarted := survey.Member{Waiting: "restarted"}
	for i, l := range []Look{
		look("a", 1, well), look("a", 1, well),
		look("", 1, well), // a brief election
		look("b", 2, survey.Member{Slow: "network", Evidence: "replies take 31 ms"}),
		look("b", 2, cpu), look("b", 2, cpu), look("b", 2, cpu), look("b", 2, cpu),
		look("b", 2, survey.Member{Slow: "disk", Evidence: "fsync takes 1.0 s"}),
		look("b", 2, restarted), look("b", 2, restarted), look("b", 2, restarted), look("b", 2, well),
		look("b", 2, survey.Member{Waiting: "a moment"}), look("b", 2, well),
		look("", 2, survey.Member{Waiting: "electing"}), look("", 2, well), look("", 2, well),
		look("b", 2, well),
	} {
		b.add(l, int64(1+i)*500)
	}
	var got []string
	for _, e := range b.timeline.events {
		got = append(got, e.Text)
	}
	want := []string{
		"This timeline begins with a leading term 1.",
		"a is short of CPU: replies take 90 ms.",
		"b leads term 2, in place of a, which was judged slow.",
		"a has a slow disk: fsync takes 1.0 s.",
		"The verdict on a is lifted, after 500 ms.", "a says: restarted.", "a is serving.",
		"No leader.", "b leads term 2.",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the timeline is\n%s", strings.Join(got, "\n"))
	}
}

// B2383.
func TestARestartedFollowerShowsNoElection(t *testing.T) {
	var b Board
	for i, l := range []Look{look("b", 0, survey.Member{Waiting: "restarted"}), look("b", 7, survey.Member{}), look("b", 7, survey.Member{})} {
		l.Report.Witness = "a"
		b.add(l, int64(1+i)*100)
	}
	if events := b.timeline.events; len(events) != 1 || events[0].Kind == "leader" || !strings.Contains(events[0].Text, "b leading term 7") {
		t.Errorf("the timeline is %v", events)
	}
}

func TestMemoryIsBoundedAndOnlyNewPointsAreSent(t *testing.T) {
	var b Board
	for i := range 1000 {
		b.add(look("a", uint64(i), survey.Member{}), int64(i))
	}
	mux := http.NewServeMux()
	b.Register(mux, "")
	for after, want := range map[string]int{"": maxPoints, "nonsense": maxPoints, "996": 3, "5000": 0} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest("GET", "/console.json?after="+after, nil))
		var state struct{ Points, Events []any }
		if err := json.Unmarshal(response.Body.Bytes(), &state); err != nil || len(state.Points) != want || len(state.Events) != maxEvents {
			t.Errorf("after %q: %d points, %d events, error %v", after, len(state.Points), len(state.Events), err)
		}
	}
}

func TestTheTimelineTellsOfASwapOnceItHasEnded(t *testing.T) {
	var b Board
	for i, state := range []string{survey.SwapUnderWay, "finished", "finished"} {
		l := look("a", 1, survey.Member{})
		l.Report.Swaps = &survey.Swaps{Recent: []survey.Swap{{State: state, Text: "it is " + state}}}
		b.add(l, int64(1+i)*500)
	}
	if events := b.timeline.events; len(events) != 2 || events[1].Text != "it is finished." {
		t.Errorf("the timeline is %v", events)
	}
}
