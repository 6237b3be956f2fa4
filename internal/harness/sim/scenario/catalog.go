package scenario

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

const second = time.Second

// Quiet is machines of their own on a fast network.
func Quiet() Machines {
	return Machines{Latency: 120 * time.Microsecond, Jitter: 100 * time.Microsecond, Fsync: 1100 * time.Microsecond}
}

// Zones is machines of their own with round trips of about 2.3 ms, and cards of 2 Gbit/s.
func Zones() Machines {
	m := Quiet()
	m.Latency = 1050 * time.Microsecond
	m.Card = nic.Card{BytesASecond: 250e6}
	return m
}

// BusyHost stops each replica for a tenth of the time, in pauses of 4 ms.
func BusyHost() Machines {
	m := Quiet()
	m.Pauses = Noise{4 * ms, 0.1}
	return m
}

// NoisyVMs has round trips of about 2.5 ms, cards of 160 MB/s with short queues, a host that steals
// cores, and now and then a pause of one machine or of all.
func NoisyVMs() Machines {
	return Machines{
		Latency: 750 * time.Microsecond, Jitter: 500 * time.Microsecond, Fsync: 1300 * time.Microsecond,
		Card:  nic.Card{BytesASecond: 160e6, SegmentTime: 8 * time.Microsecond, QueueSegments: 500},
		Steal: Noise{2 * ms, 0.08}, Pauses: Noise{12 * ms, 0.01}, SharedPauses: Noise{15 * ms, 0.005},
	}
}

// Writes is all puts of 1 KB, from 3,000 clients.
func Writes(rate float64) load.Config {
	return load.Config{Clients: 3000, Rate: rate, ValueBytes: 1024}
}

// Mixed is a scheduler's reads, renewals and writes, from 3,000 clients.
func Mixed(rate float64) load.Config {
	return load.Config{Clients: 3000, Rate: rate, Reads: 0.47, Renewals: 0.2, ValueBytes: 900, LeaseTTL: 12 * second}
}

// Steady has the faults begin after three healthy seconds, and last for six.
func Steady(name string, machines Machines, traffic load.Config, faults ...Fault) Scenario {
	s := Scenario{Name: name, Lasts: 9 * second, Machines: machines, Load: traffic}
	for _, f := range faults {
		f.At, f.For = 3*second, 6*second
		s.Faults = append(s.Faults, f)
	}
	return s
}

// Peak has the faults begin a second into a burst that the healthy replicas can carry.
func Peak(name string, faults ...Fault) Scenario {
	s := Scenario{Name: name, Lasts: 11 * second, Machines: Quiet(), Load: Mixed(50_000)}
	s.Load.Bursts = []load.Burst{{At: 3 * second, For: 8 * second, From: 2, To: 2}}
	for _, f := range faults {
		f.At, f.For = 4*second, 7*second
		s.Faults = append(s.Faults, f)
	}
	return s
}

// The load of Creep rises from CreepBegins, stays at its highest from CreepTops to CreepFalls, and is
// back where it began at CreepEnds.
const (
	CreepBegins = 3 * second
	CreepTops   = 13 * second
	CreepFalls  = 17 * second
	CreepEnds   = 21 * second
)

// Creep has no fault. Its load creeps from a third of what the machines can carry up to twice that, and back.
func Creep(name string, quota, saturation float64) Scenario {
	s := Scenario{Name: name, Lasts: CreepEnds + 4*second, Machines: Quiet(), Load: Mixed(saturation / 3)}
	s.Machines.Quota = quota
	s.Load.Reads, s.Load.Renewals, s.Load.LeaseTTL = 0, 0.1, 6*second
	s.Load.Bursts = []load.Burst{
		{At: CreepBegins, For: CreepTops - CreepBegins, From: 1, To: 6},
		{At: CreepTops, For: CreepFalls - CreepTops, From: 6, To: 6},
		{At: CreepFalls, For: CreepEnds - CreepFalls, From: 6, To: 1},
	}
	return s
}

// Handovers moves the leader every second, at full load.
func Handovers() Scenario {
	s := Steady("handovers", Quiet(), Writes(60_000))
	s.HandOverFrom, s.HandOverEvery = 3*second, second
	return s
}

// Random draws a load, a burst and one or two faults from all that the third promise covers: at most
// two slow replicas, and no more load than three healthy ones can carry.
func Random(seed uint64) Scenario {
	const mostRate = 110_000
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	s := Scenario{Name: "random", Seed: seed, Machines: Quiet(), Load: Mixed(1000 * d.evenly(30, 60))}
	s.Load.Clients = []int{300, 1500, 3000, 3000}[d.IntN(4)]
	s.Load.Reads, s.Load.Renewals = d.evenly(10, 50)/100, d.evenly(10, 30)/100
	s.Load.ValueBytes = int(d.evenly(400, 1100))
	s.Faults = append(s.Faults, d.fault(5*second, []Target{Leader, Leader, Leader, Follower}[d.IntN(4)]))
	if d.IntN(3) > 0 {
		// The second comes at once, or after the first has had its five seconds.
		s.Faults = append(s.Faults, d.fault([]time.Duration{5 * second, 11 * second}[d.IntN(2)], Target(d.IntN(2))))
	}
	if d.IntN(3) > 0 {
		factor := d.evenly(14, 10*min(3, mostRate/s.Load.Rate)) / 10
		burst := load.Burst{At: time.Duration(d.evenly(3, 7)) * second, For: time.Duration(d.evenly(4, 9)) * second}
		burst.From, burst.To = []float64{1, factor, factor}[d.IntN(3)], factor
		s.Load.Bursts = append(s.Load.Bursts, burst)
	}
	last := s.Faults[len(s.Faults)-1]
	s.Lasts = last.At + last.For
	return s
}

type dice struct{ *rand.Rand }

// evenly draws a whole number.
func (d dice) evenly(least, most float64) float64 { return least + float64(d.IntN(int(most-least)+1)) }

// byRatio draws a whole number that is as likely to be in one doubling as in another.
func (d dice) byRatio(least, most float64) float64 {
	return math.Round(least * math.Pow(most/least, d.Float64()))
}

func (d dice) fault(at time.Duration, target Target) Fault {
	kinds := []Kind{Fsync, Fsync, Quota, Quota, Quota, Slowdown, Slowdown, Loss, Loss, Bandwidth, Freeze}
	f := Fault{At: at, For: 9 * second, Target: target, Kind: kinds[d.IntN(len(kinds))]}
	switch f.Kind {
	case Fsync:
		f.Amount = d.byRatio(5, 1000)
	case Quota:
		f.Amount = d.byRatio(3, 120) / 100
	case Slowdown:
		f.Amount = d.byRatio(2, 50)
	case Loss:
		f.Amount = d.byRatio(1, 30)
	case Bandwidth:
		f.Amount = d.byRatio(20, 800)
	case Freeze:
	}
	if d.IntN(4) == 0 {
		f.On, f.Off = time.Duration(d.byRatio(40, 1000))*ms, time.Duration(d.byRatio(300, 3000))*ms
	}
	return f
}
