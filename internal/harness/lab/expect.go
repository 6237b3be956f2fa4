package lab

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// A Creep is what became of a load that rose slowly past saturation, and fell again.
type Creep struct {
	PeakGoodput float64 `json:"peak_goodput_per_s"` // in any window
	Overload    float64 `json:"overload"`           // the highest load in a window, as a multiple of that
	// GoodputShare is the lowest goodput of a window whose load was at least PeakGoodput, as a share of that.
	GoodputShare float64 `json:"goodput_share"`
	// NormalUpTo is the highest load at which p99 was still within twice its healthy value, on the way
	// up. NormalAfter runs from when the load has fallen back to that until p99 is so again.
	NormalUpTo  float64 `json:"normal_up_to_per_s"`
	NormalAfter float64 `json:"normal_after"`
}

// measureCreep returns nil unless the scenario has a burst that creeps.
func (m *ruler) measureCreep(s *scenario.Scenario) *Creep {
	burst, creeps := s.Creep()
	if !creeps {
		return nil
	}
	var offered, goodput []float64
	c, window := &Creep{GoodputShare: 1}, s.Window.Duration()
	for at := burst.Start(); at+window <= burst.End(); at += window {
		seen := m.Between(at, at+window)
		offered = append(offered, perSecond(seen.Answered+seen.Failed, window))
		goodput = append(goodput, m.Goodput(at, at+window))
		c.PeakGoodput = max(c.PeakGoodput, goodput[len(goodput)-1])
	}
	for i, load := range offered {
		c.Overload = max(c.Overload, ratio(load, c.PeakGoodput))
		if load >= c.PeakGoodput {
			c.GoodputShare = min(c.GoodputShare, ratio(goodput[i], c.PeakGoodput))
		}
	}
	var normalFor time.Duration
	if m.baseline != meter.Never {
		normalFor = m.Lasted(burst.Start(), burst.Start()+burst.For.Duration()/2, 2*m.baseline)
	}
	c.NormalUpTo = math.Round(s.RateAt(burst.Start() + normalFor))
	c.NormalAfter = m.recovery(burst.End()-normalFor, m.length)
	return c
}

// ratio is a/b to three places, and 0 if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(1000*a/b) / 1000
}

func (c *Creep) print(w io.Writer) {
	fmt.Fprintf(w, "the load rose to %.2f times the peak goodput of %.0f a second, of which at least %.1f%% was kept\n",
		c.Overload, c.PeakGoodput, 100*c.GoodputShare)
	fmt.Fprintf(w, "p99 was normal up to %.0f a second, and again %s ms after the load had fallen back to that\n",
		c.NormalUpTo, millis(c.NormalAfter))
}

// An Expectation is one of the scenario's limits, and the figure that it was held against.
type Expectation struct {
	What   string  `json:"what"`
	Figure float64 `json:"figure"`
	Limit  string  `json:"limit"`
	Met    bool    `json:"met"`
}

func (e Expectation) String() string {
	return fmt.Sprintf("%s: %g, which must be %s", e.What, e.Figure, e.Limit)
}

// judge holds the figures to a scenario's limits.
func (r *Result) judge(e scenario.Expectations) {
	atLeast := func(what string, figure float64, limit *float64) {
		if limit != nil {
			r.Expected = append(r.Expected, Expectation{what, figure, fmt.Sprint("at least ", *limit), figure >= *limit})
		}
	}
	atMost := func(what string, figure float64, limit *float64) {
		if limit != nil {
			r.Expected = append(r.Expected, Expectation{what, figure, fmt.Sprint("at most ", *limit), figure <= *limit})
		}
	}
	atMost("healthy p99", r.HealthyP99, e.MaxHealthyP99)
	never := meter.Millis(meter.Never)
	for _, d := range r.Faults {
		factor := ratio(d.P99, r.HealthyP99)
		if d.Skipped != "" || d.P99 == never || r.HealthyP99 == never || r.HealthyP99 == 0 {
			factor = never
		}
		atMost(fmt.Sprintf("p99 over the healthy p99, during %s", d.What), factor, e.P99Factor)
		atMost("ms until p99 was within twice its healthy value, after "+d.What, d.Recovery, e.RecoveryWithin)
	}
	atLeast("swaps", float64(len(r.Swaps)), e.Swaps)
	atMost("swaps", float64(len(r.Swaps)), e.Swaps)
	for _, s := range r.Swaps {
		atMost("seconds until the swap of "+s.Replica, math.Round(s.After), e.SwapWithin)
		atMost("p99 over the healthy p99, during the swap of "+s.Replica, ratio(s.P99, r.HealthyP99), e.SwapP99Factor)
	}
	atLeast("changes of leader", float64(r.LeaderChanges), e.MinLeaderChanges)
	atMost("changes of leader", float64(r.LeaderChanges), e.MaxLeaderChanges)
	atMost("leases lost", float64(r.LeasesLost), e.MaxLeasesLost)
	if c := r.Creep; c != nil {
		atLeast("highest load over peak goodput (raise --rate for more)", c.Overload, e.Overload)
		atLeast("share of peak goodput kept", c.GoodputShare, e.GoodputShare)
		atMost("ms until p99 was normal again", c.NormalAfter, e.NormalWithin)
	}
}

func (r *Result) unmet() (reasons []string) {
	for _, e := range r.Expected {
		if !e.Met {
			reasons = append(reasons, e.String())
		}
	}
	return reasons
}

func printExpectations(w io.Writer, expected []Expectation) {
	for _, e := range expected {
		verdict := "MISSED"
		if e.Met {
			verdict = "met"
		}
		fmt.Fprintf(w, "%7s %v\n", verdict, e)
	}
}
