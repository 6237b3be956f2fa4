package model

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "also search the wider bounds, one at a time")

// TestRulesAreSafe visits every state within each set of bounds.
func TestRulesAreSafe(t *testing.T) {
	for _, bounds := range []string{
		"N=3 CAMPAIGNS=2 ENTRIES=3",
		"N=3 CAMPAIGNS=3 ENTRIES=1",
		"N=3 CAMPAIGNS=3 ENTRIES=2 PRUNED FOUNDED",
		"N=5 CAMPAIGNS=2 ENTRIES=1 PRUNED",
		"N=5 CAMPAIGNS=2 ENTRIES=2 PRUNED FOUNDED",
		"N=3 CAMPAIGNS=2 ENTRIES=2 DIRECT",
		"N=3 CAMPAIGNS=3 ENTRIES=2 PRUNED FOUNDED DIRECT",
		"N=5 CAMPAIGNS=2 ENTRIES=1 PRUNED FOUNDED DIRECT",
		"N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED RECORDS",
		"N=3 CAMPAIGNS=2 ENTRIES=1 PRUNED FOUNDED RECORDS MOVES=2",
		"N=5 CAMPAIGNS=1 ENTRIES=2 PRUNED FOUNDED RECORDS MOVES=2 ONLY_MOVES",
		"N=3 CAMPAIGNS=2 ENTRIES=1 PRUNED FOUNDED RECORDS RISKS",
	} {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{defines: bounds, optimize: true}.mustFindNothing(t)
		})
	}
}

func TestRulesAreSafeWithinWiderBounds(t *testing.T) {
	if !*deep {
		t.Skip("it takes many minutes: ask for it with -deep")
	}
	for _, bounds := range []string{
		"N=3 CAMPAIGNS=3 ENTRIES=2",
		"N=3 CAMPAIGNS=4 ENTRIES=2 PRUNED FOUNDED",
		"N=5 CAMPAIGNS=2 ENTRIES=1",
		"N=5 CAMPAIGNS=2 ENTRIES=3 PRUNED FOUNDED",
		"N=5 CAMPAIGNS=3 ENTRIES=1 PRUNED FOUNDED",
		"N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED RECORDS DIRECT",
		"N=3 CAMPAIGNS=2 ENTRIES=2 PRUNED FOUNDED RECORDS",
		"N=3 CAMPAIGNS=3 ENTRIES=1 PRUNED FOUNDED RECORDS",
		"N=5 CAMPAIGNS=2 ENTRIES=1 PRUNED FOUNDED RECORDS MOVES=2 ONLY_MOVES",
	} {
		t.Run(bounds, func(t *testing.T) {
			search{defines: bounds, optimize: true, large: true}.mustFindNothing(t)
		})
	}
}

// TestBrokenRulesAreCaught shows that each rule is needed, and that each property can fail.
// The unbroken rules pass within the same bounds or wider ones.
func TestBrokenRulesAreCaught(t *testing.T) {
	const withRecords = "N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED RECORDS MOVES=2"
	for _, c := range []struct{ bug, bounds, property string }{
		{"UNCONFIRMED_VOTE", "N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED", "committedEntryLost"},
		{"UNCONFIRMED_VOTE", "N=3 CAMPAIGNS=2 ENTRIES=1", "needsOperator"},
		{"UNCONFIRMED_ACK", "N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED", "staleRead"},
		{"UNCONFIRMED_ACK", "N=3 CAMPAIGNS=1 ENTRIES=1 FOUNDED", "falseMatch"},
		{"UNCONFIRMED_ACK", "N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED DIRECT", "staleRead"},
		{"OLD_TERM_COUNTS", "N=3 CAMPAIGNS=3 ENTRIES=2 FOUNDED DIRECT", "committedEntryLost"},
		{"ADMITTED_VOTE", "N=3 CAMPAIGNS=3 ENTRIES=1 FOUNDED", "committedEntryLost"},
		{"ADMIT_WITHOUT_UNANIMITY", "N=5 CAMPAIGNS=3 ENTRIES=1 FOUNDED", "falseMatch"},
		{"ALL_BUT_ONE", "N=5 CAMPAIGNS=2 ENTRIES=1 FOUNDED", "committedEntryLost"},
		{"MAJORITY_FOUNDS", "N=3 CAMPAIGNS=2 ENTRIES=1", "foundedAgain"},
		{"NO_FRESH_TERM", "N=3 CAMPAIGNS=2 ENTRIES=1", "twoLeadersInATerm"},
		{"NO_FRESH_TERM", "N=3 CAMPAIGNS=2 ENTRIES=1", "oldEntryConfirms"},
		{"OLD_ENTRY_CONFIRMS", "N=3 CAMPAIGNS=2 ENTRIES=2 FOUNDED", "committedEntryLost"},
		{"TOO_FEW_WITNESSES", withRecords, "falseMatch"},
		{"ANYONE_TESTIFIES", withRecords, "falseMatch"},
		{"NO_UNANIMOUS_FLOOR", withRecords, "falseMatch"},
		{"ENTRY_WITHOUT_FLOORS", withRecords, "falseMatch"},
		{"LOG_UNCHECKED", withRecords, "committedEntryLost"},
		{"BALLOT_UNCHECKED", withRecords, "committedEntryLost"},
		{"NO_CEILING", withRecords, "falseMatch"},
		{"ERA_ABANDONED_FOR_ANY_LEADER", "N=3 CAMPAIGNS=2 ENTRIES=1 FOUNDED RECORDS RISKS", "foundedAgain"},
		{"WITNESS_UNCHECKED", "N=5 CAMPAIGNS=1 ENTRIES=2 FOUNDED RECORDS MOVES=2 ONLY_MOVES", "falseMatch"},
		{"MAJORITY_LOST", "N=3 CAMPAIGNS=1 ENTRIES=1 FOUNDED", "committedEntryLost"},
	} {
		t.Run(c.bug+" "+c.property, func(t *testing.T) {
			t.Parallel()
			search{defines: fmt.Sprintf("%s PRUNED BUG_%s ONLY=%s", c.bounds, c.bug, c.property)}.mustFind(t, c.property)
		})
	}
}

// TestRecoveryIsReachable finds a way from a power cut that also wiped a minority, after a
// commit, to every replica being confirmed.
func TestRecoveryIsReachable(t *testing.T) {
	for _, bounds := range []string{"N=3 CAMPAIGNS=2 ENTRIES=2", "N=5 CAMPAIGNS=2 ENTRIES=2 FOUNDED"} {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{defines: bounds + " WITNESS", optimize: true}.mustFind(t, "recovered")
		})
	}
}

// A search is one run of spin's verifier.
type search struct {
	file     string // rejoin.pml, unless it is given
	defines  string // for the preprocessor, separated by spaces
	optimize bool   // worth it only if the search is longer than the compilation
	large    bool
}

var (
	statesStored = regexp.MustCompile(`(\S+) states, stored`)
	violated     = regexp.MustCompile(`assertion violated\s+!\((\w+)\)`)
)

func (s search) mustFindNothing(t *testing.T) {
	report, trace := s.run(t)
	if !strings.Contains(report, "errors: 0") {
		t.Fatalf("%s\n%s", report, trace)
	}
	if strings.Contains(report, "Search not completed") || strings.Contains(report, "depth too small") {
		t.Fatalf("the search was not exhaustive:\n%s", report)
	}
	t.Log(statesStored.FindString(report))
}

func (s search) mustFind(t *testing.T, property string) {
	report, trace := s.run(t)
	if found := violated.FindStringSubmatch(report); found == nil || found[1] != property {
		t.Fatalf("want a trace that ends in %s, got:\n%s", property, report)
	}
	t.Logf("%s\n%s", statesStored.FindString(report), trace)
}

// run returns the verifier's report, and the steps to the violation if it found one.
func (s search) run(t *testing.T) (report, trace string) {
	compiler := cmp.Or(os.Getenv("CC"), "cc")
	requireTools(t, "spin", compiler)
	dir, file := t.TempDir(), cmp.Or(s.file, "rejoin.pml")
	command := func(name string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd, err, out)
		}
		return string(out)
	}
	if err := os.CopyFS(dir, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	defines := strings.Fields(s.defines)
	for i := range defines {
		defines[i] = "-D" + defines[i]
	}
	command("spin", slices.Concat(defines, []string{"-a", file})...)

	megabytes, hashBits := "400", "-w21"
	if s.large {
		megabytes, hashBits = "16000", "-w27"
	}
	build := []string{"-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-DMEMLIM=" + megabytes, "-o", "pan", "pan.c"}
	if s.optimize {
		build = append(build, "-O2", "-fno-gcse") // that one pass takes gcc over a minute
	}
	command(compiler, build...)
	report = command(filepath.Join(dir, "pan"), "-n", "-m10000", hashBits)
	if violated.MatchString(report) {
		trace, _, _ = strings.Cut(command("spin", slices.Concat(defines, []string{"-t", file})...), "spin: ")
	}
	return report, trace
}

func requireTools(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			const advice = "the model is not checked: %s is missing (on Debian: apt-get install spin gcc)"
			if os.Getenv("CI") == "true" {
				t.Fatalf(advice, name)
			}
			t.Skipf(advice, name)
		}
	}
}
