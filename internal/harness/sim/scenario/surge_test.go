package scenario

import (
	"testing"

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

func TestFullLinksDrawNoVerdictAndChangeNoLeader(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{surgeOnNarrowLinks("surge-zones", Zones()), surgeOnNarrowLinks("surge-rack", Quiet())} {
		play(t, s, func(t *testing.T, r *Result) {
			atMostUnprovoked(t, r, 0)
		})
	}
}
