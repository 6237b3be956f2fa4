package etcdsuite

import (
	"maps"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyTheExpectedOutcomesAreAccepted(t *testing.T) {
	baseline := map[string]outcome{"T/same": passed, "T/skip": skipped, "T/known/a": passed, "T/known/b": skipped}
	known := []difference{{name: "gap", cases: regexp.MustCompile("/known/"), symptom: "refused"}}
	expected := map[string]result{"T/same": {passed, ""}, "T/skip": {skipped, ""}, "T/known": {failed, "is refused"}}

	for _, test := range []struct {
		want    string
		changes map[string]result
		without string
	}{
		{want: ""},
		{want: "T/same: fail, want pass", changes: map[string]result{"T/same": {failed, "is refused"}}},
		{want: "T/same: skip, want pass", changes: map[string]result{"T/same": {skipped, ""}}},
		{want: "T/same: unfinished, want pass", changes: map[string]result{"T/same": {unfinished, ""}}},
		{want: "T/same: did not run", without: "T/same"},
		{want: "T/known/a: did not run", without: "T/known"},
		{want: "T/new: pass, and is not in", changes: map[string]result{"T/new": {passed, ""}}},
		{want: "T/known/a: failed, but not with", changes: map[string]result{"T/known": {failed, "panic"}}},
		{want: "T/known/a: pass, but is listed", changes: map[string]result{"T/known/a": {passed, ""}}},
	} {
		got := maps.Clone(expected)
		maps.Copy(got, test.changes)
		delete(got, test.without)
		complaints := strings.Join(compare(spreadFailures(got, baseline), baseline, known), "\n")
		if !strings.HasPrefix(complaints, test.want) || test.want == "" && complaints != "" {
			t.Errorf("want %q, got %q", test.want, complaints)
		}
	}
}

func TestAParentIsACaseOnlyIfItFailsByItself(t *testing.T) {
	cases, err := parseEvents([]byte(`
		{"Action": "fail", "Test": "A/1"} {"Action": "fail", "Test": "A"}
		{"Action": "pass", "Test": "B/1"} {"Action": "output", "Test": "B", "Output": "leak"} {"Action": "fail", "Test": "B"}
		{"Action": "run", "Test": "C"} {"Action": "run", "Test": "C/1"} {"Action": "fail"}`))
	want := map[string]result{
		"A/1": {failed, ""}, "B/1": {passed, ""}, "B": {failed, "leak"}, "C": {unfinished, ""}, "C/1": {unfinished, ""},
	}
	if err != nil || !maps.Equal(cases, want) {
		t.Errorf("got %v, %v", cases, err)
	}
}

func TestEveryDifferenceCoversACase(t *testing.T) {
	used := map[string]bool{}
	for _, cases := range readBaseline(t) {
		for name := range cases {
			if d := differenceFor(differences, name); d != nil {
				used[d.name] = true
			}
		}
	}
	for _, d := range differences {
		if !used[d.name] {
			t.Errorf("no case is left for the difference %q", d.name)
		}
	}
}
