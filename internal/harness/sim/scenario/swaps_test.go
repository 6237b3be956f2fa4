package scenario

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

var fullLength = flag.Bool("full-length", false, "run the scenarios of swaps with the default delay, and for up to 20 minutes each")

// swapDelay is a tenth of the default unless the flag is given, and the scenarios are shorter by as much.
func swapDelay() time.Duration {
	if *fullLength {
		return members.DefaultSwapDelay
	}
	return members.DefaultSwapDelay / 10
}

func swapsBy(r *Result, at time.Duration) *api.Swaps { return r.Seconds[at/second-1].Swaps }

func TestStandbysGiveTheSlackBack(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][2]Fault{
		{{Kind: Fsync, Amount: 50}, {Kind: Quota, Amount: 0.2}},
		{{Kind: Delay, Amount: 20}, {Kind: Freeze}},
	} {
		first, then := 3*second, 3*second+3*swapDelay()
		s := Scenario{
			Name: fmt.Sprintf("two standbys, %v and %v", kinds[0], kinds[1]), Lasts: then + swapDelay() + 3*second,
			Machines: Zones(), Load: Mixed(60_000), Standbys: 2, SwapDelay: swapDelay(),
		}
		for i := range 4 {
			f := kinds[(i+i/2)%2]
			f.At, f.Target = []time.Duration{first, then}[i/2], []Target{Leader, Follower}[i%2]
			f.For = s.Lasts - f.At
			s.Faults = append(s.Faults, f)
		}
		play(t, s, func(t *testing.T, r *Result) {
			recovers(second)(t, r)
			if early := swapsBy(r, first+swapDelay()-second); len(early.GetRecent()) > 0 {
				t.Errorf("a swap began before its time: %v", early)
			}
			var replaced []int
			for _, swap := range swapsBy(r, then).GetRecent() {
				if swap.State == api.SwapState_SWAP_STATE_FINISHED {
					replaced = append(replaced, int(swap.From)-1)
				}
			}
			if slices.Sort(replaced); !slices.Equal(replaced, slices.Sorted(slices.Values(r.Victims[:2]))) {
				t.Errorf("%v were slow, and by %v the swaps were %v", r.Victims[:2], then, swapsBy(r, then))
			}
			if all := swapsBy(r, r.Lasts); len(all.GetRecent()) != 2 {
				t.Errorf("a vote went back to a machine that is still slow: %v", all)
			}
		})
	}
}

// Each cycle has a calm, a burst that the machines can carry, and an overload of twice the delay.
func TestNoiseBurstsAndOverloadCauseNoSwap(t *testing.T) {
	t.Parallel()
	quotas, links := NoisyVMs(), Zones()
	quotas.Quota, links.Card.BytesASecond = 0.3, 8e6
	for name, machines := range map[string]Machines{"noisy machines with quotas": quotas, "narrow links": links} {
		s := Scenario{Name: name, Lasts: 8 * swapDelay(), Machines: machines, Load: Mixed(3000), Standbys: 2, SwapDelay: swapDelay()}
		if s.Load.Clients = 300; *fullLength {
			s.Lasts = 20 * time.Minute
		}
		for at := time.Duration(0); at < s.Lasts; at += 8 * swapDelay() {
			s.Load.Bursts = append(s.Load.Bursts,
				load.Burst{At: at + swapDelay(), For: swapDelay(), From: 2, To: 2},
				load.Burst{At: at + 3*swapDelay(), For: 3 * swapDelay(), From: 20, To: 20})
		}
		play(t, s, func(t *testing.T, r *Result) {
			if burst := s.Load.Bursts[1]; r.Goodput(burst.At, burst.At+burst.For) > 0.8*burst.From*s.Load.Rate {
				t.Error("the machines carried the load, so it was no overload")
			}
			if swaps := swapsBy(r, r.Lasts); len(swaps.GetRecent()) > 0 {
				t.Errorf("there were swaps: %v", swaps)
			}
		})
	}
}

// B2172 and B2173.
func TestAnOverloadHoldsNoSwapBack(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "a slow disk amid an overload", Lasts: 6 * second, Machines: Quiet(), Load: Mixed(3000), Standbys: 1, SwapDelay: 2 * second}
	s.Machines.Card.BytesASecond, s.Load.Clients = 8e6, 300
	s.Load.Bursts = []load.Burst{{At: second, For: 5 * second, From: 20, To: 20}}
	s.Faults = []Fault{{At: 2 * second, For: 4 * second, Target: Follower, Kind: Fsync, Amount: 500}}
	play(t, s, func(t *testing.T, r *Result) {
		last := r.Seconds[len(r.Seconds)-1]
		if swaps := last.Swaps.GetRecent(); len(swaps) != 1 || int(swaps[0].From)-1 != r.Victims[0] {
			t.Errorf("the obstacle is %q, and the swaps are %v", last.Obstacle, last.Swaps)
		}
		if early := r.Seconds[1].Obstacle; early != "" {
			t.Errorf("before any voter had been slow for the delay, the obstacle was %q", early)
		}
	})
}

// A burst makes calls late for under a second in every six, and the disk is slow for over four times the delay.
func TestBriefOverloadsDoNotPutASwapOffForGood(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "a slow disk amid brief overloads", Lasts: 20 * second, Machines: Quiet(), Load: Mixed(3000), Standbys: 1, SwapDelay: 4 * second}
	s.Machines.Card.BytesASecond, s.Load.Clients, s.Load.Keys = 8e6, 300, 1000
	for at := 2 * second; at < s.Lasts; at += 6 * second {
		s.Load.Bursts = append(s.Load.Bursts, load.Burst{At: at, For: 150 * ms, From: 20, To: 20})
	}
	s.Faults = []Fault{{At: 2 * second, For: 18 * second, Target: Follower, Kind: Fsync, Amount: 100}}
	play(t, s, func(t *testing.T, r *Result) {
		if swaps := swapsBy(r, r.Lasts); swaps.GetFinished() != 1 || r.Failed() > 0 {
			t.Errorf("%d commands failed, and the swaps were %v", r.Failed(), swaps)
		}
	})
}

func TestSwapsStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	const turns = 7
	turn := 3 * swapDelay()
	s := Scenario{Name: "every machine slow in turn", Lasts: turns*turn + 2*second, Machines: Quiet(), Load: Mixed(2000), Standbys: 2, SwapDelay: swapDelay()}
	s.Load.Clients = 100
	for i := range turns {
		s.Faults = append(s.Faults, Fault{At: 2*second + time.Duration(i)*turn, For: turn - second, Target: Target(i % 2), Kind: Fsync, Amount: 30})
	}
	play(t, s, func(t *testing.T, r *Result) {
		if swaps := swapsBy(r, r.Lasts); len(swaps.GetRecent()) != members.SwapBudget || swaps.Finished != members.SwapBudget || r.Failed() > 0 {
			t.Errorf("%d commands failed, and the swaps were %v", r.Failed(), swaps)
		}
	})
}
