package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

// surgeOnNarrowLinks offers links of 200 Mbit/s over twice a load that fills two thirds of them, for five seconds.
func surgeOnNarrowLinks(name string, machines Machines) Scenario {
	s := Scenario{Name: name, Lasts: 12 * second, Machines: machines, Load: Mixed(30_000)}
	s.Machines.Card.BytesASecond = 25e6
	s.Load.Clients = 2000
	s.Load.Bursts = []load.Burst{{At: 2 * second, For: 5 * second, From: 2.2, To: 2.2}}
	return s
}

// This ends before the backlog's deadlines, and so judges the calls that fail in the surge itself.
func TestFewCallsFailWhileLinksAreFull(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{surgeOnNarrowLinks("surge-zones", Zones()), surgeOnNarrowLinks("surge-rack", Quiet())} {
		s.Lasts, s.Load.Keys = 9*second, 500
		play(t, s, func(t *testing.T, r *Result) {
			var miss error
			if failed := float64(r.Failed()); failed > r.Goodput(0, r.Lasts)*r.Lasts.Seconds()/1000 {
				miss = fmt.Errorf("%.0f commands failed, which is over one in a thousand", failed)
			}
			if s.Name == "surge-rack" && r.Failed() <= 700 {
				knownbug.Expect(t, "B1914", "commands failed", miss)
			} else if miss != nil {
				t.Error(miss)
			}
		})
	}
}

func TestFullLinksDrawNoVerdictAndChangeNoLeader(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{surgeOnNarrowLinks("surge-zones", Zones()), surgeOnNarrowLinks("surge-rack", Quiet())} {
		play(t, s, func(t *testing.T, r *Result) {
			var miss error
			if r.Failed() > 0 {
				miss = fmt.Errorf("%d commands failed", r.Failed())
			}
			knownbug.Expect(t, "B1914", "commands failed", miss)
			// This keeps it from getting worse.
			if most := map[string]int{"surge-zones": 3200, "surge-rack": 6200}[s.Name]; r.Failed() > most || r.LeasesLost > 0 {
				t.Errorf("%d commands failed, and %d leases were lost", r.Failed(), r.LeasesLost)
			}
			atMostUnprovoked(t, r, 0)
			for at, counts := range r.Seconds { // A verdict lasts longer than a second.
				if counts.Verdicts > 0 {
					t.Errorf("%d replicas had verdicts in second %d", counts.Verdicts, at)
				}
			}
			if least := slices.Min(r.Seconds[5].SentBytes[:]); least < 0.9*r.Machines.Card.BytesASecond {
				t.Errorf("one link sent only %.0f bytes in a second of the surge", least)
			}
		})
	}
}

// A narrow link looks well as soon as its clients have left, which in zones they do long before a verdict would have settled.
func TestALeaderWithANarrowLinkIsReplacedBeforeAFollowerSlowsToo(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "narrow-leader", Lasts: 7 * second, Machines: noisyZones(), Load: Mixed(25_000)}
	s.Load.Clients, s.Load.ValueBytes, s.Load.Keys = 750, 1800, 500
	s.Faults = []Fault{
		{At: 2 * second, For: 5 * second, Kind: Bandwidth, Amount: 100},
		{At: 4 * second, For: 3 * second, Target: Follower, Kind: Quota, Amount: 0.28},
	}
	eachSeed(t, 2, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if len(r.Changes) != 1 || r.Changes[0].At > s.Faults[0].At+200*ms {
			t.Errorf("the changes of leader were %v", r.Changes)
		}
	})
}

func TestClientsLeaveAFollowerWhoseLinkIsNarrowerThanTheOthers(t *testing.T) {
	t.Parallel()
	s := briefly(Steady("narrow-among-equals", Zones(), Mixed(20_000), Fault{Target: Follower, Kind: Bandwidth, Amount: 30}))
	s.Machines.Card.BytesASecond = 25e6
	play(t, s, func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if n := r.Seconds[3].Verdicts; n != 1 || len(r.Changes) > 0 {
			t.Errorf("there were %d verdicts, and the changes of leader were %v", n, r.Changes)
		}
	})
}
