package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

// largeWrites is about ten writes of 1 MB a second, among renewals. Each simulated byte stands for ten.
func largeWrites() load.Config {
	return load.Config{Clients: 100, Rate: 2100, Renewals: 0.95, ValueBytes: 100_000, Keys: 20, LeaseTTL: 12 * second}
}

func smallWrites() load.Config { return load.Config{Clients: 300, Rate: 10_000, ValueBytes: 1024} }

// allNarrowed cuts what every replica can send to the same rate, once they have shown that they can do far better.
func allNarrowed(name string, traffic load.Config, mbit float64, lasts time.Duration) Scenario {
	s := Scenario{Name: name, Lasts: 2*second + lasts, Machines: Quiet(), Load: traffic}
	s.Machines.OldKernel = true
	for seat := L; seat < Clients; seat++ {
		s.Faults = append(s.Faults, Fault{At: 2 * second, For: lasts, Target: Seated, Seat: seat, Kind: Bandwidth, Amount: mbit})
	}
	return s
}

func bothWays(s Scenario) Scenario {
	for _, f := range s.Faults {
		f.In = []Seat{L, A, B, C, D, Clients}
		s.Faults = append(s.Faults, f)
	}
	return s
}

func TestLeadersStopChangingWhenEveryLinkIsOverloaded(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		allNarrowed("all-narrowed-large", largeWrites(), 100, 30*second),
		bothWays(allNarrowed("all-narrowed-both-ways", largeWrites(), 200, 30*second)),
		allNarrowed("all-narrowed-small", smallWrites(), 50, 30*second),
	} {
		play(t, s, func(t *testing.T, r *Result) {
			if len(r.Changes) > 6 {
				t.Errorf("the leader changed %d times", len(r.Changes))
			}
		})
	}
}

func TestAnOverloadOfEveryLinkKeepsNoLeaderOnceTheOthersHaveMended(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		mendedButFor(Fault{Kind: Bandwidth, Amount: 50}, smallWrites(), 50),
		mendedButFor(Fault{Kind: Bandwidth, Amount: 220}, largeWrites(), 220),
		mendedButFor(Fault{Kind: Loss, Amount: 10}, largeWrites(), 100),
		mendedButFor(Fault{Kind: Quota, Amount: 0.05}, largeWrites(), 100),
		mendedButFor(Fault{Kind: Delay, Amount: 100}, largeWrites(), 100),
	} {
		play(t, s, lastVictimIsReplaced)
	}
}

func TestALimitThatIsNoLongerSharedKeepsNoLeader(t *testing.T) {
	t.Parallel()
	s := mendedButFor(Fault{Kind: Bandwidth, Amount: 130}, smallWrites(), 130)
	eachSeed(t, 2, func(uint64) Scenario { return s }, lastVictimIsReplaced)
	// The leader sends every write itself, so its link stays too narrow when its clients have left.
	s = unspread(mendedButFor(Fault{Kind: Bandwidth, Amount: 310}, smallWrites(), 310))
	eachSeed(t, 4, func(uint64) Scenario { return s }, lastVictimIsReplaced)
}

// With its clients gone, the leader's link is nearly wide enough.
func TestTheLastNarrowLinkIsLeftBehindAfterAnOverloadOfAll(t *testing.T) {
	t.Parallel()
	s := mendedButFor(Fault{Kind: Bandwidth, Amount: 130}, smallWrites(), 130)
	last := &s.Faults[len(s.Faults)-1]
	last.For = 8 * second
	s.Lasts = last.At + last.For
	eachSeed(t, 8, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		if err := lastFaultIsLeftBehind(r); err != nil {
			t.Error(err)
		}
	})
}

func lastFaultIsLeftBehind(r *Result) error {
	if took := r.Recovery(r.Faults[len(r.Faults)-1]); took > 5*second {
		return fmt.Errorf("recovery %s", text(took))
	}
	return nil
}

func lastVictimIsReplaced(t *testing.T, r *Result) {
	f := r.Faults[len(r.Faults)-1]
	if !slices.ContainsFunc(r.Moves(), func(c Change) bool { return c.At > f.At }) {
		t.Errorf("it still leads after %v", f.For)
	}
}

// mendedButFor ends six seconds of narrow links, and gives whoever then leads a fault.
func mendedButFor(f Fault, traffic load.Config, mbit float64) Scenario {
	s := allNarrowed("mended-but-"+f.String(), traffic, mbit, 6*second)
	f.At, f.For = s.Lasts, 4*second
	s.Faults, s.Lasts = append(s.Faults, f), f.At+f.For
	return s
}
