package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

const (
	sweepOnset = 8     // seconds of healthy load before each fault
	hung       = 3.6e6 // milliseconds
)

// sweepLevels are the rows of a sweep, from mild to frozen.
var sweepLevels = []struct {
	kind    scenario.Kind
	period  scenario.Millis
	label   string
	amounts []float64
}{
	{scenario.Fsync, 0, "fsync +%g ms", []float64{3, 10, 30, 300, hung}},
	{scenario.CPU, 100, "CPU %g%% per 100 ms", []float64{50, 20, 5, 1}},
	{scenario.CPU, 1000, "CPU %g%% per 1 s", []float64{50, 20, 5, 1}},
	{scenario.Loss, 0, "loss %g%%", []float64{0.5, 2, 10, 50}},
	{scenario.Delay, 0, "delay %g ms", []float64{1, 5, 20, 100}},
}

// What a sweep can be narrowed to.
var (
	SweepKinds   = []string{"fsync", "cpu", "loss", "delay"}
	SweepTargets = []string{"leader", "follower", "both"}
	SweepModes   = []string{"steady", "intermittent"}
)

// A Sweep tries each level of slowness on each target, in a fresh cluster every time, so that
// no cell inherits another's probation or backlog.
type Sweep struct {
	Options
	Kinds, Targets, Modes []string
}

// Run writes a Markdown table to out, a row at a time. It goes on after a cell that breaks a
// promise, and reports those at the end.
func (s Sweep) Run(ctx context.Context, out, progress io.Writer) (failures error) {
	if err := errors.Join(among(s.Kinds, SweepKinds), among(s.Targets, SweepTargets), among(s.Modes, SweepModes)); err != nil {
		return err
	}
	if s.Scenario.Seconds < sweepOnset+2 {
		return fmt.Errorf("a cell needs at least %d seconds", sweepOnset+2)
	}
	fmt.Fprintf(out, "%.0f commands a second from %d clients; each fault lasts %g s. Times are in ms.\n\n",
		s.Scenario.Rate, s.Scenario.Clients, s.Scenario.Seconds-sweepOnset)
	fmt.Fprintln(out, "| Fault | On | Mode | Healthy p99 | Recovery | Settled p99 | Stalled | Failed | Leader changes | Checks |")
	fmt.Fprintln(out, "|---|---|---|--:|--:|--:|--:|--:|--:|---|")
	for _, cell := range s.cells() {
		o, sc := s.Options, *s.Scenario
		o.Scenario, sc.Faults, sc.Bursts, sc.Random = &sc, []scenario.Fault{cell.fault}, nil, false
		r, err := Run(ctx, o, progress)
		if err != nil {
			return errors.Join(failures, err)
		}
		d, checks := r.Faults[0], "clean"
		if d.Skipped != "" {
			fmt.Fprintf(out, "| %s | | | | | | | skipped: %s |\n", cell.label, d.Skipped)
			continue
		}
		if err := r.Err(); err != nil {
			checks, failures = err.Error(), errors.Join(failures, fmt.Errorf("%v: %w", cell.fault, err))
		}
		fmt.Fprintf(out, "| %s | %s | %s | %s | %s | %d | %d | %s |\n", cell.label, millis(r.HealthyP99),
			millis(d.Recovery), millis(d.SettledP99), millis(d.Stalled), r.Failed, r.LeaderChanges, checks)
	}
	return failures
}

func among(chosen, all []string) error {
	for _, name := range chosen {
		if !slices.Contains(all, name) {
			return fmt.Errorf("%q is not one of %v", name, all)
		}
	}
	return nil
}

type cell struct {
	label string // its first three columns
	fault scenario.Fault
}

func (s Sweep) cells() (cells []cell) {
	span := scenario.Span{At: sweepOnset, For: s.Scenario.Seconds - sweepOnset}
	for _, level := range sweepLevels {
		if !slices.Contains(s.Kinds, string(level.kind)) {
			continue
		}
		for _, amount := range level.amounts {
			label := fmt.Sprintf(level.label, amount)
			if amount == hung {
				label = "fsync hung"
			}
			for _, target := range s.Targets {
				for _, mode := range s.Modes {
					f := scenario.Fault{Span: span, Kind: level.kind, Target: target, Amount: amount, Period: level.period}
					if target == "both" {
						f.Target, f.Count = scenario.Leader, 2
					}
					if mode == "intermittent" { // long enough to hold a whole CPU period
						f.On, f.Off = max(500, level.period), 1000
					}
					cells = append(cells, cell{label + " | " + target + " | " + mode, f})
				}
			}
		}
	}
	return cells
}
