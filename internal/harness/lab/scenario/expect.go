package scenario

import (
	"errors"
	"slices"
)

// Expectations are limits on a run's figures. A run that misses one fails. Those left out do not apply.
type Expectations struct {
	// P99Factor is the most that p99 may be over the whole of any fault, as a multiple of the healthy p99.
	P99Factor *float64 `json:"p99_factor,omitempty"`
	// MaxHealthyP99 keeps a run with a bad start from passing by comparison with it.
	MaxHealthyP99 *float64 `json:"max_healthy_p99_ms,omitempty"`

	// RecoveryWithin is the longest that p99 may take to be within twice its healthy value, after each fault.
	RecoveryWithin *float64 `json:"recovery_within_ms,omitempty"`

	// Swaps is how many voters must become standbys, each within SwapWithin of the start of a fault of its own.
	// SwapP99Factor is like P99Factor, for the two seconds around each.
	Swaps         *float64 `json:"swaps,omitempty"`
	SwapWithin    *float64 `json:"swap_within_s,omitempty"`
	SwapP99Factor *float64 `json:"swap_p99_factor,omitempty"`

	MinLeaderChanges *float64 `json:"min_leader_changes,omitempty"`
	MaxLeaderChanges *float64 `json:"max_leader_changes,omitempty"`
	MaxLeasesLost    *float64 `json:"max_leases_lost,omitempty"`

	// These are about a burst that creeps. Overload is the least that the highest load must be, as a multiple
	// of the highest goodput. GoodputShare is the least share of that goodput to be kept under any higher load.
	Overload     *float64 `json:"overload,omitempty"`
	GoodputShare *float64 `json:"goodput_share,omitempty"`
	NormalWithin *float64 `json:"normal_within_ms,omitempty"`
}

// Creep returns the burst that creeps, if there is one.
func (s *Scenario) Creep() (burst Burst, found bool) {
	i := slices.IndexFunc(s.Bursts, func(b Burst) bool { return b.Creep })
	if i < 0 {
		return Burst{}, false
	}
	return s.Bursts[i], true
}

func (s *Scenario) validateExpectations() error {
	e := s.Expect
	creep, creeps := s.Creep()
	switch {
	case creeps && (len(s.Bursts) > 1 || len(s.Ramp) > 0 || s.Window == 0 || creep.At+creep.For >= s.Seconds):
		return errors.New("a burst that creeps needs a window_s, no ramp and no other burst, and must end before the run")
	case !creeps && (e.Overload != nil || e.GoodputShare != nil || e.NormalWithin != nil):
		return errors.New("expect: overload, goodput_share and normal_within_ms need a burst that creeps")
	case e.P99Factor != nil && len(s.Faults) == 0:
		return errors.New("expect: p99_factor needs a fault")
	}
	return nil
}
