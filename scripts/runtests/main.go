// Runtests is the program behind scripts/test, which starts it in the repository's root.
//
// It runs the stages of stages.go. A failed stage does not stop the rest, and the failed tests are
// named again at the end. On a small machine the stages take turns. On a large one they overlap,
// as schedule.go describes. Either way they run the same tests.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func main() {
	log.SetFlags(0)
	overlap := flag.Bool("overlap", runtime.NumCPU() >= coresToOverlap, "run several stages at once")
	flag.Usage = usage
	flag.Parse()
	chosen, err := choose(flag.Args())
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	if !runAll(chosen, *overlap) {
		os.Exit(1)
	}
}

func usage() {
	w := tabwriter.NewWriter(os.Stderr, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "Usage: scripts/test [-overlap=false] [quick | stage...]\n\nWith no stage named, it runs all of these:\n")
	for _, s := range everything {
		fmt.Fprintf(w, "  %s\t%s\n", s.name, s.about)
	}
	fmt.Fprint(w, "\nquick runs these:\n")
	for _, s := range quick {
		fmt.Fprintf(w, "  %s\t%s\n", s.name, s.about)
	}
	_ = w.Flush()
}

// choose returns the named stages, each once.
func choose(names []string) (chosen []*stage, err error) {
	if len(names) == 0 {
		return everything, nil
	}
	known := slices.Concat(everything, quick)
	for _, name := range names {
		meant := quick
		if name != "quick" {
			i := slices.IndexFunc(known, func(s *stage) bool { return s.name == name })
			if i < 0 {
				return nil, fmt.Errorf("there is no stage %q: scripts/test -h lists them", name)
			}
			meant = known[i : i+1]
		}
		for _, s := range meant {
			if !slices.Contains(chosen, s) {
				chosen = append(chosen, s)
			}
		}
	}
	return chosen, nil
}

// runAll runs the stages, prints the summary, and reports whether all passed.
func runAll(stages []*stage, overlap bool) bool {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	scratch, err := os.MkdirTemp("", "steadyhand-runtests-")
	if err == nil {
		defer os.RemoveAll(scratch)
		err = os.Setenv(localtest.PrebuiltVariable, scratch)
	}
	if err != nil {
		log.Print(err)
		return false
	}
	r := &runner{ctx: ctx, out: os.Stdout, scratch: scratch, began: time.Now()}
	if overlap {
		r.overlapping(stages, probeMachine())
	} else {
		r.inTurn(stages)
	}
	return summarize(r.out, r.finished, time.Since(r.began))
}

// summarize prints each job's times, then what was skipped, and last what failed.
func summarize(out io.Writer, jobs []*job, took time.Duration) (passed bool) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(w, "\nstage\tbegan at\tseconds\tCPU seconds\t\n")
	var skipped, failures, failed []string
	for _, j := range jobs {
		cpu := "-" // The job ran no command of its own.
		if j.cpu > 0 {
			cpu = fmt.Sprintf("%.0f", j.cpu.Seconds())
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.0f\t%s\t\n", j.name, j.beganAt.Seconds(), j.took.Seconds(), cpu)
		for _, what := range j.skipped {
			skipped = append(skipped, "  "+what+"\n")
		}
		for _, line := range j.failures {
			failures = append(failures, "  "+j.name+": "+line+"\n")
		}
		if len(j.failures) > 0 {
			failed = append(failed, j.name)
		}
	}
	_ = w.Flush()
	if len(skipped) > 0 {
		fmt.Fprint(out, "\nSkipped:\n", strings.Join(skipped, ""))
	}
	if len(failed) > 0 {
		fmt.Fprint(out, "\nFailures, whose output is above, under \"== FAILED\":\n", strings.Join(failures, ""))
		fmt.Fprintf(out, "\nFAILED after %.0f s: %s\n", took.Seconds(), strings.Join(failed, " "))
		return false
	}
	fmt.Fprintf(out, "\nPassed in %.0f s.\n", took.Seconds())
	return true
}
