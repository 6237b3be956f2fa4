package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// inModule changes to a new module with these files.
func inModule(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	files["go.mod"] = "module example\n\ngo 1.26\n"
	for name, text := range files {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func newRunner(t *testing.T) (*runner, *strings.Builder) {
	out := new(strings.Builder)
	return &runner{ctx: t.Context(), out: out, scratch: t.TempDir(), began: time.Now()}, out
}

// Some names are prefixes of others, and one is also the name of a subtest.
const sampleTests = `package p
import ("fmt"; "os"; "testing")
func ran(name string) {
	f, _ := os.OpenFile("ran", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	defer f.Close()
	fmt.Fprintln(f, name)
}
func TestA(t *testing.T) { ran(t.Name()) }
func TestAB(t *testing.T) { t.Parallel(); ran(t.Name()) }
func TestB(t *testing.T) { t.Run("TestA", func(t *testing.T) { ran(t.Name()) }) }
func TestBroken(t *testing.T) { t.Run("case", func(t *testing.T) { ran(t.Name()); t.Error("the reason") }) }
func TestC(t *testing.T) { ran(t.Name()) }
/* Not at the margin, where scripts/fuzz would take it for a target. */ func FuzzD(f *testing.F) { f.Add(1); f.Fuzz(func(t *testing.T, _ int) { ran(t.Name()) }) }
func BenchmarkE(b *testing.B) { ran(b.Name()) }
func Example() {
	ran("Example")
	// Output:
}
`

func TestShardsRunWhatGoTestRunsAndTheSummaryNamesTheFailure(t *testing.T) {
	for _, sharded := range []bool{false, true} {
		t.Run(fmt.Sprint("sharded=", sharded), func(t *testing.T) {
			inModule(t, map[string]string{"p/p_test.go": sampleTests})
			r, out := newRunner(t)
			r.run(&job{name: "first", sharded: sharded, isolate: probeMachine().isolate}, func(j *job) { j.shardedTest("./p", 8) })
			r.run(&job{name: "second"}, func(j *job) { j.run(".", "true") })

			record, err := os.ReadFile("p/ran")
			ran := slices.Sorted(strings.FieldsSeq(string(record)))
			want := []string{"Example", "FuzzD/seed#0", "TestA", "TestAB", "TestB/TestA", "TestBroken/case", "TestC"}
			if err != nil || !slices.Equal(ran, want) {
				t.Errorf("ran %q, want %q: %v\n%s", ran, want, err, out)
			}
			var summary strings.Builder
			if summarize(&summary, r.finished, 0) || !strings.Contains(out.String(), "the reason") ||
				!strings.Contains(summary.String(), "FAIL: TestBroken/case") || !strings.HasSuffix(summary.String(), ": first\n") {
				t.Errorf("the failure is not reported:\n%s%s", out, &summary)
			}
		})
	}
}

func TestACommandThatNamesNoTestStillFailsItsStage(t *testing.T) {
	inModule(t, map[string]string{
		"exits/p_test.go":   "package p\nimport (\"os\"; \"testing\")\nfunc TestExit(*testing.T) { os.Exit(0) }",
		"invalid/p_test.go": "package p\nvar n int = nil",
		"empty/p_test.go":   "package p",
	})
	for name, do := range map[string]func(*job){
		"a missing program":        func(j *job) { j.run(".", "./missing") },
		"a silent failure":         func(j *job) { j.run(".", "false") },
		"an exit amid the tests":   func(j *job) { j.shardedTest("./exits", 1) },
		"a compiler's error":       func(j *job) { j.shardedTest("./invalid", 1) },
		"a package with no tests":  func(j *job) { j.shardedTest("./empty", 1) },
		"a tool that CI must have": func(j *job) { t.Setenv("CI", "true"); j.require(false, "spin") },
	} {
		r, out := newRunner(t)
		r.run(&job{name: name, sharded: true}, do)
		if summarize(out, r.finished, 0) {
			t.Errorf("%s passed:\n%s", name, out)
		}
	}
}

func TestStagesOverlapOnlyAsTheirLanesAllow(t *testing.T) {
	for _, m := range []machine{{}, {yield: []string{"env"}}, {yield: []string{"env"}, isolate: []string{"env"}}} {
		var (
			mu      sync.Mutex
			running = map[string]bool{}
			ran     []string
		)
		// do notes a job's run. It must not overlap one whose name begins with any of the letters.
		do := func(avoids string) func(*job) {
			return func(j *job) {
				for _, begins := range []bool{true, false} {
					mu.Lock()
					for other, active := range running {
						if active && other != j.name && strings.Contains(avoids, other[:1]) {
							t.Errorf("on %v, %s ran beside %s", m, j.name, other)
						}
					}
					if running[j.name] = begins; begins {
						ran = append(ran, j.name)
					}
					mu.Unlock()
					time.Sleep(5 * time.Millisecond) // Others may start meanwhile.
				}
			}
		}
		light := do("bhx")
		if m.isolate == nil {
			light = do("bhxl")
		}
		shared := needs(&buildStep{"shared", do("lhx")})
		r, _ := newRunner(t)
		r.overlapping([]*stage{
			{name: "x1", lane: exclusive, run: do("blhcx")},
			{name: "l1", run: light, needs: shared},
			{name: "l2", run: light, needs: shared},
			{name: "heavy", run: do("blx"), weight: realTimeCapacity},
			{name: "l3", run: light},
			{name: "compute", lane: compute, run: do("x")},
			{name: "x2", lane: exclusive, run: do("blhcx")},
		}, m)
		want := []string{"build shared", "compute", "heavy", "l1", "l2", "l3", "x1", "x2"}
		if m.yield == nil {
			want = want[1:]
		}
		if slices.Sort(ran); !slices.Equal(ran, want) {
			t.Errorf("on %v it ran %q, want %q", m, ran, want)
		}
	}
}

func TestMethodsAreCountedThroughEmbeddingButNotInGeneratedTypes(t *testing.T) {
	inModule(t, map[string]string{
		"half/half.go": "package half\ntype Half struct{}\nfunc (Half) A() {}\nfunc (*Half) b() {}",
		"whole.go": `package whole
			import ("example/half"; "io")
			type whole struct { half.Half; io.Closer; named half.Half }
			func (*whole) c() {}`,
		"whole_test.go": "package whole\nfunc (*whole) forTests() {}",
		"generated.go":  "// Code generated by a tool. DO NOT EDIT.\n\npackage whole\ntype Generated struct{ whole }",
	})
	j := &job{ctx: t.Context()}
	got, want := countMethods(j, "."), []typeSize{{"whole.whole", 4}, {"half.Half", 2}}
	if !slices.Equal(got, want) || len(j.failures) > 0 {
		t.Errorf("got %v, want %v: %q", got, want, j.failures)
	}
	if j.limit("a type", 4, "methods", 4); len(j.failures) != 0 {
		t.Error("a count at its ceiling failed")
	}
	if j.limit("a type", 5, "methods", 4); len(j.failures) != 1 {
		t.Error("a count above its ceiling passed")
	}
}
