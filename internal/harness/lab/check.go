package lab

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/drift"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/record"
)

// CheckOptions say what is known of how records were made.
type CheckOptions struct {
	// ClockError is the most by which the generators' clocks differed. If it is nil, their offsets are measured.
	ClockError *time.Duration
	Exclusive  bool // nothing else wrote to the cluster
	Jumps      uint // how many times the revision jumped
	Faults     bool // the scenario's faults were injected, on its schedule
}

// Reach is how long the changes to the watched keys took to reach 99% of their watchers.
type Reach struct {
	Changes int     `json:"changes"`
	Median  float64 `json:"median"`
	Worst   float64 `json:"worst"`
}

// Check judges the records of one experiment, and merges their figures. It prints a line for
// each second, about the commands that were due in it.
func Check(paths []string, o CheckOptions, out io.Writer) (*Result, error) {
	clocks, err := o.clocks(paths, out)
	if err != nil {
		return nil, err
	}
	verdict, err := record.Check(paths, clocks, checker.History{Exclusive: o.Exclusive, Jumps: int(o.Jumps)})
	if err != nil {
		return nil, err
	}
	r := &Result{Verdict: &verdict}
	merged, err := record.Merge(paths, clocks)
	if err != nil {
		return nil, errors.Join(r.Print(out), r.Err(), err)
	}
	s := merged.Scenario
	if !o.Faults {
		s.Faults = nil
	}
	var starts []time.Duration
	for _, f := range s.Faults {
		starts = append(starts, f.Start())
	}
	ruler := r.measure(s, &merged.Meter, merged.Stats, starts)
	for _, f := range s.Faults {
		d := Disturbance{What: f.String(), At: float64(f.At)}
		ruler.measure(&d, f.Span, f.Start(), false)
		r.Faults = append(r.Faults, d)
	}
	r.Unfinished, r.Reach = merged.Unfinished, reachOf(merged.Changes)
	printSeconds(out, merged)
	return r, nil
}

// clocks returns what the user has said of the clocks, or else measures them and prints the result.
func (o CheckOptions) clocks(paths []string, out io.Writer) (record.Clocks, error) {
	if o.ClockError != nil && len(paths) > 1 {
		return record.Clocks{Error: *o.ClockError}, nil
	}
	clocks, err := record.MeasureClocks(paths)
	if errors.Is(err, drift.ErrUnmeasured) || errors.Is(err, drift.ErrInconsistent) {
		return clocks, fmt.Errorf("%w; if you know how far they differed, give --clock-error", err)
	}
	for _, part := range slices.Sorted(maps.Keys(clocks.Offsets)) {
		s := clocks.Offsets[part].Summary()
		fmt.Fprintf(out, "part %d's clock was ahead of part 1's by %.2f ms at first and %.2f ms at last, within %.2f ms\n",
			part, meter.Millis(s.First), meter.Millis(s.Last), meter.Millis(s.Within))
	}
	return clocks, err
}

func reachOf(changes []record.Change) *Reach {
	var times []time.Duration
	for _, c := range changes {
		if c.At >= warmUp {
			times = append(times, c.Reach)
		}
	}
	if len(times) == 0 {
		return nil
	}
	slices.Sort(times)
	return &Reach{len(times), meter.Millis(times[len(times)/2]), meter.Millis(times[len(times)-1])}
}

func printSeconds(out io.Writer, m *record.Merged) {
	const format = "%6v %8v %7v %8s %8s %9s\n"
	fmt.Fprintf(out, format, "second", "answered", "failed", "p50 ms", "p99 ms", "reach ms")
	changes := m.Changes
	for from := time.Duration(0); from < m.Scenario.Seconds.Duration(); from += time.Second {
		var reach time.Duration
		for ; len(changes) > 0 && changes[0].At < from+time.Second; changes = changes[1:] {
			reach = max(reach, changes[0].Reach)
		}
		s := m.Meter.Between(from, from+time.Second)
		fmt.Fprintf(out, format, int(from/time.Second)+1, s.Answered, s.Failed,
			millis(meter.Millis(s.P50)), millis(meter.Millis(s.P99)), millis(meter.Millis(reach)))
	}
}
