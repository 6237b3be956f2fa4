package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

// A scarcity is machines with one scarce resource, and a load that is well within it.
type scarcity struct {
	name     string
	machines Machines
	traffic  load.Config
	// capacity is the most commands a second that the machines carry with no backlog. See TestTheCapacitiesAreAsStated.
	capacity float64
}

// Renewals are few in these two, since they are never held back and would pass for goodput.
func scarceProcessors() scarcity {
	s := scarcity{"processors", Quiet(), Mixed(8000), 50_000}
	s.machines.Slowdown, s.machines.Quota, s.traffic.Renewals = 8, 4.5, 0.02
	return s
}

func scarceDisks() scarcity {
	s := scarcity{"disks", Zones(), Writes(10_000), 23_000}
	s.machines.DiskBytesASecond, s.traffic.Renewals, s.traffic.LeaseTTL = 25e6, 0.02, 12*second
	return s
}

func scarceLinks() scarcity {
	s := scarcity{"links", Zones(), Mixed(30_000), 50_000}
	s.machines.Card.BytesASecond, s.traffic.Clients = 25e6, 2000
	return s
}

const overloadBegins = 3 * second

// overloaded offers a multiple of the capacity for a time. Callers whose calls fail make them again at once.
func (s scarcity) overloaded(times float64, lasts time.Duration) Scenario {
	factor := times * s.capacity / s.traffic.Rate
	s.traffic.Retries, s.traffic.Bursts = true, []load.Burst{{At: overloadBegins, For: lasts, From: factor, To: factor}}
	name := fmt.Sprintf("%s-%gx-%v", s.name, times, lasts)
	return Scenario{Name: name, Lasts: overloadBegins + lasts + 7*second, Machines: s.machines, Load: s.traffic}
}

func (s scarcity) withClients(clients int) scarcity {
	s.name, s.traffic.Clients = fmt.Sprint(s.name, "-of-", clients), clients
	return s
}

// endsWithItsCause holds an overload to the promise.
func (s scarcity) endsWithItsCause(t *testing.T, r *Result) {
	const span = 5 * second
	ends := overloadBegins + r.Load.Bursts[0].For
	for at := overloadBegins; at < ends; at += span {
		if goodput := r.Goodput(at, at+span); goodput < 0.9*s.capacity {
			t.Errorf("goodput from %v is %.0f, against a capacity of %.0f", at, goodput, s.capacity)
		}
	}
	if r.LeasesLost > 0 || r.LeasesNeglected > 0 || len(r.Changes) > 0 {
		t.Errorf("%d leases were lost and %d neglected, and the leader changed %d times", r.LeasesLost, r.LeasesNeglected, len(r.Changes))
	}
	if took := r.Sheet.Recovery(2*r.Healthy(0.99), ends, r.Lasts); took > 2*second {
		t.Errorf("p99 was within twice %v after %s", r.Healthy(0.99), text(took))
	}
}

func TestALastingOverloadEndsWithItsCause(t *testing.T) {
	t.Parallel()
	for _, s := range []scarcity{scarceProcessors(), scarceDisks(), scarceLinks()} {
		play(t, s.overloaded(3, 60*second), s.endsWithItsCause)
	}
}

// Its backlog would take 8 s to drain in order. A few busy clients have wide windows, and many quiet ones the least.
func TestASurgeEndsWithItsCause(t *testing.T) {
	t.Parallel()
	for _, s := range []scarcity{scarceLinks(), scarceLinks().withClients(50), scarceDisks().withClients(50), scarceProcessors().withClients(50)} {
		play(t, s.overloaded(1.5, 5*second), s.endsWithItsCause)
	}
}

// A fifth more than the stated capacity must build a backlog, or the tests above would ask too little.
func TestTheCapacitiesAreAsStated(t *testing.T) {
	t.Parallel()
	for _, s := range []scarcity{scarceProcessors(), scarceDisks(), scarceLinks()} {
		run := s.overloaded(1.2, 5*second)
		run.Lasts = overloadBegins + 5*second
		play(t, run, func(t *testing.T, r *Result) {
			if goodput := r.Goodput(r.Lasts-3*second, r.Lasts); goodput > 1.15*s.capacity {
				t.Errorf("goodput is %.0f, against a stated capacity of %.0f", goodput, s.capacity)
			}
		})
	}
}
