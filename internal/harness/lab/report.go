// Package lab is the fault laboratory: it runs real replicas under load and faults, measures
// what clients see, and checks every answer. docs/internals/testing.md is its manual.
package lab

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/workers"
)

const (
	warmUp     = 3 * time.Second // left out of every latency figure
	settleTime = 5 * time.Second
)

// A Result holds one run's figures. Times are in milliseconds, and 1e9 means never.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`

	Offered    float64 `json:"offered_per_s"`
	Goodput    float64 `json:"goodput_per_s"`
	Received   float64 `json:"received_per_offered,omitempty"`
	Failed     int     `json:"failed"`
	HealthyP50 float64 `json:"healthy_p50"`
	HealthyP99 float64 `json:"healthy_p99"`
	P99        float64 `json:"p99"`
	P999       float64 `json:"p999"`
	Stalled    float64 `json:"stalled"`
	load.Stats

	Faults        []Disturbance `json:"faults,omitempty"`
	Bursts        []Disturbance `json:"bursts,omitempty"`
	Swaps         []Swap        `json:"swaps,omitempty"`
	LeaderChanges int           `json:"leader_changes"`
	WholeAgain    float64       `json:"whole_again"`
	Crashes       int           `json:"crashes"`
	Stuck         []string      `json:"stuck,omitempty"`      // replicas that did not come back by themselves
	Unfinished    string        `json:"unfinished,omitempty"` // why a step, the read-back or the comparison could not be done

	SwapObstacles []SwapObstacle `json:"swap_obstacles,omitempty"`

	Reach *Reach `json:"watch_reach,omitempty"`
	Creep *Creep `json:"creep,omitempty"`
	Size  *Size  `json:"size,omitempty"`

	Workers *workers.Tally `json:"workers,omitempty"`

	Backups []Backup `json:"backups,omitempty"`
	Archive *Archive `json:"archive,omitempty"`

	Expected []Expectation `json:"expected,omitempty"`
	// GeneratorCores is what the clients used during the load.
	GeneratorCores float64 `json:"generator_cores,omitempty"`
	// Collections counts the generator's own during the load. Under overload, each can stop it for seconds.
	Collections uint64 `json:"generator_collections,omitempty"`

	SampleSeconds int            `json:"sample_s,omitempty"` // each figure over time is the peak of this many seconds
	Replicas      []ReplicaUsage `json:"replicas,omitempty"`
	Windows       []Window       `json:"windows,omitempty"`
	MustNotFail   bool           `json:"must_not_fail,omitempty"`
	ServeWithin   float64        `json:"serve_within,omitempty"`

	Course *Course `json:"course,omitempty"`

	*checker.Verdict // nil until the record has been checked
}

// A Disturbance is what clients saw of one fault or burst.
type Disturbance struct {
	What          string   `json:"what"`
	At            float64  `json:"at_s"`
	For           float64  `json:"for_s"`
	Replicas      []string `json:"replicas,omitempty"`
	Skipped       string   `json:"skipped,omitempty"`
	Recovery      float64  `json:"recovery"`    // from its start until p99 is within 2x healthy
	P99           float64  `json:"p99"`         // over the whole of it
	SettledP99    float64  `json:"settled_p99"` // from 5 s in (or halfway, if sooner) to its end
	Stalled       float64  `json:"stalled"`
	Goodput       float64  `json:"goodput_per_s"`
	Received      float64  `json:"received_per_offered,omitempty"`
	LeaderChanges int      `json:"leader_changes,omitempty"`
	RecoveryAfter float64  `json:"recovery_after"` // like Recovery, from its end to the next disturbance

	ServingAgain []float64 `json:"serving_again,omitempty"` // of each replica, as in cluster.Injection
}

// A Swap is a voter that became a standby.
type Swap struct {
	Replica string  `json:"replica"`
	At      float64 `json:"at_s"`
	After   float64 `json:"after_s"` // the start of its fault
	P99     float64 `json:"p99"`     // from a second before to a second after
}

// A SwapObstacle is why a slow voter kept its vote, in the words of the leader's status.
type SwapObstacle struct {
	At  float64 `json:"at_s"` // when it was first seen
	Why string  `json:"why"`
}

// ReplicaUsage is what one replica took.
type ReplicaUsage struct {
	Cores     float64 `json:"cores"`
	MemoryMiB []int   `json:"memory_mib"`
	DiskMiB   []int   `json:"disk_mib"`
	// CheckpointsAt has the second in which each checkpoint ended, if the scenario has ServeWithin.
	CheckpointsAt []int `json:"checkpoints_at_s,omitempty"`
}

// Err says why the run failed, if it did. Slowness and failed commands are figures, not failures,
// unless the scenario says otherwise.
func (r *Result) Err() error {
	reasons := append(r.late(), r.unmet()...)
	if r.Verdict != nil && r.Violations > 0 {
		reasons = append(reasons, fmt.Sprintf("%d violations %v", r.Violations, r.ByPromise))
	}
	if r.MustNotFail && r.Failed > 0 {
		reasons = append(reasons, fmt.Sprintf("%d commands failed", r.Failed))
	}
	if w := r.Workers; w != nil && (w.Broken() || r.MustNotFail && w.FailedCalls > 0) {
		reasons = append(reasons, w.String())
	}
	if r.Crashes > 0 {
		reasons = append(reasons, fmt.Sprintf("%d crashes", r.Crashes))
	}
	if len(r.Stuck) > 0 {
		reasons = append(reasons, fmt.Sprintf("%v did not come back", r.Stuck))
	}
	if r.Unfinished != "" {
		reasons = append(reasons, r.Unfinished)
	}
	if len(reasons) == 0 {
		return nil
	}
	return fmt.Errorf("FAILED: %s", strings.Join(reasons, "; "))
}

// A ruler measures disturbances against the healthy start of a run.
type ruler struct {
	*meter.Meter
	starts   []time.Duration // of the faults and bursts that took place
	length   time.Duration
	baseline time.Duration
}

// next is when the first disturbance after t starts, or else the run ends.
func (m *ruler) next(t time.Duration) time.Duration {
	next := m.length
	for _, start := range m.starts {
		if start > t {
			next = min(next, start)
		}
	}
	return next
}

func (m *ruler) recovery(from, to time.Duration) float64 {
	if m.baseline == meter.Never { // there is nothing to return to
		return meter.Millis(meter.Never)
	}
	return meter.Millis(m.Recovery(from, to, 2*m.baseline))
}

// measure fills in d. Its figures stop where the next disturbance begins, and go on until then
// if it leaves a replica to catch up.
func (m *ruler) measure(d *Disturbance, span scenario.Span, onset time.Duration, catchUp bool) {
	d.For = float64(span.For)
	end := m.next(span.Start())
	if !catchUp {
		end = min(end, span.End())
	}
	end = max(end, onset)
	d.Recovery, d.Stalled = m.recovery(onset, end), meter.Millis(m.Stalled(onset, end))
	d.SettledP99 = meter.Millis(m.Between(onset+min(settleTime, (end-onset)/2), end).P99)
	d.Goodput = m.Goodput(onset, end)
	d.P99 = meter.Millis(m.Between(onset, end).P99)
	if after := m.next(span.End() - 1); span.End() < after {
		d.RecoveryAfter = m.recovery(span.End(), after)
	}
}

func perSecond(n int, d time.Duration) float64 {
	if d <= 0 {
		return 0
	}
	return math.Round(float64(n) / d.Seconds())
}

// measure fills in the figures for the whole run and its bursts, and returns the ruler for its faults.
func (r *Result) measure(s *scenario.Scenario, latencies *meter.Meter, stats load.Stats, faultStarts []time.Duration) *ruler {
	m := &ruler{Meter: latencies, starts: faultStarts, length: s.Seconds.Duration()}
	for _, b := range s.Bursts {
		m.starts = append(m.starts, b.Start())
	}
	for _, span := range s.Reconnects {
		m.starts = append(m.starts, span.Start())
	}
	for _, hog := range s.Hogs {
		m.starts = append(m.starts, hog.Start())
	}
	healthy, all := m.Between(warmUp, m.next(-1)), m.Between(warmUp, m.length)
	m.baseline = healthy.P99
	r.MustNotFail, r.ServeWithin = s.MustNotFail, meter.Millis(s.ServeWithin.Duration())
	r.Scenario, r.Seed, r.Stats = s.Name, s.Seed, stats
	r.Offered, r.Goodput = perSecond(all.Answered+all.Failed, m.length-warmUp), m.Goodput(warmUp, m.length)
	r.Failed = all.Failed + m.Between(0, warmUp).Failed
	r.HealthyP50, r.HealthyP99 = meter.Millis(healthy.P50), meter.Millis(healthy.P99)
	r.P99, r.P999, r.Stalled = meter.Millis(all.P99), meter.Millis(all.P999), meter.Millis(m.Stalled(warmUp, m.length))
	r.Creep = m.measureCreep(s)
	for _, b := range s.Bursts {
		d := Disturbance{What: fmt.Sprintf("burst x%g", b.Factor), At: float64(b.At)}
		m.measure(&d, b.Span, b.Start(), false)
		r.Bursts = append(r.Bursts, d)
	}
	for _, hog := range s.Hogs {
		d := Disturbance{What: fmt.Sprintf("one client with %d of %s in flight", hog.Calls, hog.Command), At: float64(hog.At)}
		m.measure(&d, hog.Span, hog.Start(), false)
		r.Bursts = append(r.Bursts, d)
	}
	for _, span := range s.Reconnects {
		d := Disturbance{What: "every client reconnects", At: float64(span.At)}
		m.measure(&d, span, span.Start(), false)
		r.Bursts = append(r.Bursts, d)
	}
	return m
}

func millis(ms float64) string {
	if ms == meter.Millis(meter.Never) {
		return "never"
	}
	return fmt.Sprint(math.Round(ms*10) / 10)
}

// Print writes a summary for people, and then the whole result as one line of JSON.
func (r *Result) Print(w io.Writer) error {
	if r.Scenario != "" {
		r.printFigures(w)
	}
	if v := r.Verdict; v != nil {
		fmt.Fprintf(w, "checked %d records: %d writes and %d of unknown outcome, %d watch events, %d expiries, %d fenced writes, %d digests\n",
			v.Ops, v.Writes, v.UnknownWrites, v.WatchEvents, v.Expiries, v.FencedWrites, v.Digests)
		fmt.Fprintf(w, "porcupine decided %d keys and gave up on %d; %d violations\n", v.SearchedKeys, v.UndecidedKeys, v.Violations)
		for _, example := range v.Examples {
			fmt.Fprintf(w, "VIOLATION %s: %s\n", example.Promise, example.Detail)
		}
	}
	if r.Scenario == "" {
		return json.NewEncoder(w).Encode(r.Verdict)
	}
	brief := *r
	brief.Course = nil
	return json.NewEncoder(w).Encode(&brief)
}

func (r *Result) printFigures(w io.Writer) {
	fmt.Fprintf(w, "\n%s, seed %d: %.0f of %.0f commands a second answered, %d failed; healthy p50 %s ms, p99 %s ms; stalled %s ms\n",
		r.Scenario, r.Seed, r.Goodput, r.Offered, r.Failed, millis(r.HealthyP50), millis(r.HealthyP99), millis(r.Stalled))
	if len(r.Faults)+len(r.Bursts) > 0 {
		fmt.Fprintf(w, "%7s %9s %12s %8s %9s %9s\n", "at s", "recovery", "settled p99", "stalled", "goodput", "after")
	}
	for _, list := range [][]Disturbance{r.Faults, r.Bursts} {
		for _, d := range list {
			if d.Skipped != "" {
				fmt.Fprintf(w, "%7.1f SKIPPED %s: %s\n", d.At, d.What, d.Skipped)
				continue
			}
			fmt.Fprintf(w, "%7.1f %9s %12s %8s %9.0f %9s  %s\n", d.At, millis(d.Recovery), millis(d.SettledP99), millis(d.Stalled),
				d.Goodput, millis(d.RecoveryAfter), d.What)
			if len(d.ServingAgain) > 0 {
				fmt.Fprintf(w, "%7s %v served again after %v ms\n", "", d.Replicas, d.ServingAgain)
			}
		}
	}
	for _, s := range r.Swaps {
		fmt.Fprintf(w, "%7.1f %s became a standby, %.1f s into its fault, with a p99 of %s ms\n", s.At, s.Replica, s.After, millis(s.P99))
	}
	for _, o := range r.SwapObstacles {
		fmt.Fprintf(w, "%7.1f %s\n", o.At, o.Why)
	}
	printWindows(w, r.Windows)
	if r.ServeWithin > 0 {
		printCheckpoints(w, r.Replicas)
	}
	if r.Size != nil {
		r.Size.print(w)
	}
	for _, b := range r.Backups {
		b.print(w)
	}
	if r.Archive != nil {
		r.Archive.print(w)
	}
	if r.Received > 0 {
		fmt.Fprintf(w, "the replicas received %.3f commands for each one offered\n", r.Received)
	}
	if r.Reach != nil {
		fmt.Fprintf(w, "%d changes reached 99%% of their watchers in %s ms at the median, and %s ms at worst; %d leases lost\n",
			r.Reach.Changes, millis(r.Reach.Median), millis(r.Reach.Worst), r.LeasesLost)
	}
	if len(r.Replicas) > 0 {
		fmt.Fprintf(w, "%d leader changes, %d crashes, %d replicas stuck, %d leases lost\n", r.LeaderChanges, r.Crashes, len(r.Stuck), r.LeasesLost)
	}
	if r.Workers != nil {
		fmt.Fprintln(w, r.Workers)
	}
	if r.Creep != nil {
		r.Creep.print(w)
	}
	if r.Collections > 0 && len(r.Expected) > 0 {
		fmt.Fprintf(w, "the generator collected its garbage %d times during the load, which may have spoilt the figures\n",
			r.Collections)
	}
	printExpectations(w, r.Expected)
}
