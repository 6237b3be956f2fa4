package lab

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

func builtin(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func requireVerdict(t *testing.T, name string, r *Result, missed string) {
	t.Helper()
	unmet := r.unmet()
	if missed == "" && r.Err() == nil || len(unmet) == 1 && missed != "" && strings.Contains(r.Err().Error(), missed) {
		return
	}
	t.Errorf("%s: want to miss only %q, but got %v, with %+v", name, missed, r.Err(), r.Creep)
}

// A model is a server that answers up to some rate at once, and fails the rest.
type model struct {
	capacity, whenSwamped float64       // the latter applies beyond twice the capacity
	hangover              time.Duration // for which it stays slow after it was last over capacity
	changes, leasesLost   int
}

func (m model) run(s *scenario.Scenario) *Result {
	const tick = 10 * time.Millisecond
	var latencies meter.Meter
	var slowUntil time.Duration
	for at := time.Duration(0); at < s.Seconds.Duration(); at += tick {
		rate, capacity, latency := s.RateAt(at), m.capacity, time.Millisecond
		if rate > 2*capacity {
			capacity = m.whenSwamped
		}
		if rate > capacity {
			slowUntil = at + m.hangover
		}
		if at < slowUntil {
			latency *= 5
		}
		for n := range int(rate * tick.Seconds()) {
			if float64(n) >= capacity*tick.Seconds() {
				latency = meter.Never
			}
			latencies.Add(at, latency)
		}
	}
	r := &Result{LeaderChanges: m.changes}
	r.measure(s, &latencies, load.Stats{LeasesLost: int64(m.leasesLost)}, nil)
	r.judge(s.Expect)
	return r
}

func TestACreepingLoadIsJudgedByEachFigure(t *testing.T) {
	s := builtin(t, "creep")
	s.Rate, s.Bursts[0].Factor = 1000, 10
	for name, c := range map[string]struct {
		model
		missed string
	}{
		"sound":        {model{capacity: 4000, whenSwamped: 4000, hangover: time.Second, changes: 1}, ""},
		"not swamped":  {model{capacity: 6000, whenSwamped: 6000}, "highest load"},
		"collapsing":   {model{capacity: 4000, whenSwamped: 3000}, "share of peak goodput"},
		"slow to mend": {model{capacity: 4000, whenSwamped: 4000, hangover: 4 * time.Second}, "normal again"},
		"restless":     {model{capacity: 4000, whenSwamped: 4000, changes: 2}, "changes of leader"},
		"forgetful":    {model{capacity: 4000, whenSwamped: 4000, leasesLost: 1}, "leases lost"},
	} {
		requireVerdict(t, name, c.run(s), c.missed)
	}
}

func TestForcedChangesAreJudgedByP99AndByTheirNumber(t *testing.T) {
	never := meter.Millis(meter.Never)
	for name, c := range map[string]struct {
		healthy, p99 float64
		changes      int
		missed       string
	}{
		"unseen":        {5, 10, 40, ""},
		"seen":          {5, 10.1, 40, "p99 over"},
		"never healthy": {700, 20, 40, "healthy p99: 700"},
		"failing":       {5, never, 40, "p99 over"},
		"refused":       {5, 5, 3, "changes of leader"},
	} {
		r := &Result{HealthyP99: c.healthy, Faults: []Disturbance{{P99: c.p99}}, LeaderChanges: c.changes}
		r.judge(builtin(t, "handovers").Expect)
		requireVerdict(t, name, r, c.missed)
	}
}
