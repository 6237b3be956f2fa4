package etcdsuite

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// baselineFile has every case of the suite, with its outcome against etcd.
const baselineFile = "testdata/etcd.txt"

var update = flag.Bool("update", false, "with -control, rewrite "+baselineFile)

func TestMain(m *testing.M) { localtest.Main(m) }

// A difference is a reviewed reason why some cases fail here and not against etcd.
type difference struct {
	name   string
	reason string
	// cases matches the names of those that must fail.
	cases *regexp.Regexp
	// symptom must be in the output of each, so that a new fault cannot hide behind an old reason.
	symptom string
}

// differenceFor returns the first difference that covers a case, or nil.
func differenceFor(known []difference, name string) *difference {
	i := slices.IndexFunc(known, func(d difference) bool { return d.cases.MatchString(name) })
	if i < 0 {
		return nil
	}
	return &known[i]
}

// spreadFailures replaces a test that failed before it could start its subtests with those subtests,
// so that there are as many cases as against etcd.
func spreadFailures(got map[string]result, baseline map[string]outcome) map[string]result {
	spread := maps.Clone(got)
	for parent, r := range got {
		for name := range baseline {
			_, ran := got[name]
			if r.outcome == failed && !ran && strings.HasPrefix(name, parent+"/") {
				spread[name] = r
				delete(spread, parent)
			}
		}
	}
	return spread
}

// compare returns a complaint for each case that did not end as expected.
func compare(got map[string]result, baseline map[string]outcome, known []difference) (complaints []string) {
	complain := func(name, format string, args ...any) {
		complaints = append(complaints, name+": "+fmt.Sprintf(format, args...))
	}
	for name, r := range got {
		withEtcd, listed := baseline[name]
		d := differenceFor(known, name)
		switch {
		case !listed:
			complain(name, "%s, and is not in %s\n%s", r.outcome, baselineFile, tail(r.output))
		case d == nil && r.outcome != withEtcd:
			complain(name, "%s, want %s\n%s", r.outcome, withEtcd, tail(r.output))
		case d != nil && r.outcome != failed:
			complain(name, "%s, but is listed as failing (%s): %s", r.outcome, d.name, d.reason)
		case d != nil && !strings.Contains(r.output, d.symptom):
			complain(name, "failed, but not with %q (%s)\n%s", d.symptom, d.name, tail(r.output))
		}
	}
	for name := range baseline {
		if _, ran := got[name]; !ran {
			complain(name, "did not run")
		}
	}
	slices.Sort(complaints)
	return complaints
}

// readBaseline returns the outcomes against etcd, by top-level test and then by case.
func readBaseline(t *testing.T) map[string]map[string]outcome {
	t.Helper()
	text, err := os.ReadFile(baselineFile)
	if err != nil {
		t.Fatal(err)
	}
	baseline := map[string]map[string]outcome{}
	for line := range strings.Lines(string(text)) {
		end, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		test, _, _ := strings.Cut(name, "/")
		if baseline[test] == nil {
			baseline[test] = map[string]outcome{}
		}
		baseline[test][name] = outcome(end)
	}
	return baseline
}

func writeBaseline(t *testing.T, cases map[string]result) {
	t.Helper()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		fmt.Fprintln(&text, cases[name].outcome, name)
	}
	if err := os.WriteFile(baselineFile, []byte(text.String()), 0o644); err != nil {
		t.Fatal(err)
	}
}

func summary(all map[string]result, known []difference) string {
	text := fmt.Sprintf("passed %d, failed %d, skipped %d", count(all, passed), count(all, failed), count(all, skipped))
	failures := map[string]int{}
	for name, r := range all {
		if d := differenceFor(known, name); d != nil && r.outcome == failed {
			failures[d.name]++
		}
	}
	for _, d := range known {
		text += fmt.Sprintf("; %s: %d", d.name, failures[d.name])
	}
	return text
}

// TestCommon has a subtest for each of the suite's top-level tests.
func TestCommon(t *testing.T) {
	if *update && !target.IsControl() {
		t.Fatal("-update records what etcd does, so it needs -control")
	}
	s := buildSuite(t)
	baseline := readBaseline(t)
	known := differences
	if target.IsControl() {
		known = nil
	}

	var mu sync.Mutex
	all := map[string]result{}
	t.Cleanup(func() {
		t.Log(summary(all, known))
		if *update {
			writeBaseline(t, all)
		}
	})

	// A test that the suite has lost is run too, so that its cases are missed.
	tests := slices.AppendSeq(s.tests(t), maps.Keys(baseline))
	slices.Sort(tests)
	for _, test := range slices.Compact(tests) {
		t.Run(test, func(t *testing.T) {
			if test == unanswerable && !target.IsControl() {
				t.Skip("it reads etcd's debug log")
			}
			if s.isolate != nil {
				t.Parallel()
			}
			cases := spreadFailures(s.run(t, test), baseline[test])
			mu.Lock()
			maps.Copy(all, cases)
			mu.Unlock()
			if *update {
				return
			}
			for _, complaint := range compare(cases, baseline[test], known) {
				t.Error(complaint)
			}
		})
	}
}
