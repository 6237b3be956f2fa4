package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/wire"
)

var detectorSeeds = flag.Uint64("detector-seeds", 0, "measure the detector on this many seeds, as scripts/compare-detectors does")

// A host is the pauses of a healthy machine.
type host struct {
	name   string
	pauses []pauses
}

// Pauses come at random, gap apart. If they vary, their lengths are exponential, and a
// quarter longer on the leader, which has the most to do.
type pauses struct {
	gap, length time.Duration
	vary        bool
}

var hosts = []host{
	{"quiet", []pauses{{3 * time.Second, 5 * ms, false}, {time.Minute, 15 * ms, false}}},
	{"noisy", []pauses{{18 * ms, 1400 * time.Microsecond, true}}},
	{"noisier", []pauses{{30 * ms, 2500 * time.Microsecond, true}}},
}

// onHost returns a founded cluster whose pauses depend on the seed alone, whatever the replicas do.
func onHost(t *testing.T, h host, seed uint64) *Cluster {
	cfg := busy()
	cfg.Seed = seed
	c := founded(t, cfg)
	for _, m := range c.Machines {
		for i, p := range h.pauses {
			r := rand.New(rand.NewPCG(seed, uint64(100+10*m.index+i)))
			draw := func(mean time.Duration) time.Duration { return time.Duration(r.ExpFloat64() * float64(mean)) }
			var pause func()
			pause = func() {
				switch {
				case !p.vary:
					m.Pause(p.length)
				case c.Leader() == m:
					m.Pause(draw(p.length * 5 / 4))
				default:
					m.Pause(draw(p.length))
				}
				c.After(draw(p.gap), pause)
			}
			c.After(draw(p.gap), pause)
		}
	}
	return c
}

// condemned reports whether a majority holds m to be slow, for whatever reason.
func condemned(c *Cluster, m *Machine) bool {
	judges := 0
	for _, judge := range c.Machines {
		if judge.blames(m) != "" {
			judges++
		}
	}
	return judges > len(c.Machines)/2
}

// TestMeasureDetector prints the figures of journal/detector.md. It judges nothing.
func TestMeasureDetector(t *testing.T) {
	if *detectorSeeds == 0 {
		t.Skip("it is a measurement: ask for it with -detector-seeds")
	}
	for _, h := range hosts {
		t.Run(h.name+"/probes", func(t *testing.T) { measureProbes(t, h) })
		t.Run(h.name+"/healthy", func(t *testing.T) { measureFalseAlarms(t, h) })
		t.Run(h.name+"/faults", func(t *testing.T) { measureDetection(t, h) })
	}
}

func measureProbes(t *testing.T, h host) {
	c := onHost(t, h, 1)
	trips := map[bool][]time.Duration{}
	c.tamper = func(m *wire.Message) {
		for _, prober := range c.Machines {
			if leader := c.Leader(); m.Echo != nil && leader != nil && prober.process.boot == m.ToBoot {
				ofLeader := m.Boot == leader.process.boot
				trips[ofLeader] = append(trips[ofLeader], max(c.now, prober.pausedUntil)-time.Duration(m.Echo.SentAt))
			}
		}
	}
	c.Run(30 * time.Second)
	p99 := func(d []time.Duration) time.Duration {
		return slices.Sorted(slices.Values(d))[len(d)*99/100].Round(ms / 10)
	}
	fmt.Printf("%s: a probe's p99 is %v to a follower, %v to the leader\n", h.name, p99(trips[false]), p99(trips[true]))
}

func measureFalseAlarms(t *testing.T, h host) {
	const length = time.Minute
	var alarms, changes int
	var served time.Duration
	for seed := range *detectorSeeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			c := onHost(t, h, seed+1)
			was := make([]bool, len(c.Machines))
			for range length / (10 * ms) {
				c.Run(10 * ms)
				for i, m := range c.Machines {
					is := condemned(c, m)
					if is {
						served += 10 * ms
					}
					if is && !was[i] {
						alarms++
					}
					was[i] = is
				}
			}
			changes += c.Elections() - 1
		})
	}
	total := time.Duration(*detectorSeeds) * length
	fmt.Printf("%s, healthy for %v: %d verdicts, %d changes of leader, %.2f replicas convicted on average\n",
		h.name, total, alarms, changes, float64(served)/float64(total))
}

// measureDetection strikes the leader on odd seeds, and a follower on even ones.
func measureDetection(t *testing.T, h host) {
	const limit = 5 * time.Second
	stutter := func(lost, period time.Duration) func(*Cluster, *Machine) {
		return func(c *Cluster, m *Machine) { repeat(c, period, func() { m.Pause(lost) }) }
	}
	for _, f := range []struct {
		name  string
		start func(*Cluster, *Machine)
	}{
		{"freeze", func(_ *Cluster, m *Machine) { m.Pause(limit) }},
		{"25 ms in 425", stutter(25*ms, 425*ms)},
		{"10 ms in 100", stutter(10*ms, 100*ms)},
		{"4 ms on what it sends", func(c *Cluster, m *Machine) {
			for _, other := range c.Machines {
				c.Link(m, other).Delay = 4 * ms
			}
		}},
		{"10 ms fsync", func(_ *Cluster, m *Machine) { m.Fsync = 10 * ms }},
	} {
		var times []time.Duration
		var missed, early int
		for seed := range min(*detectorSeeds, 10) {
			t.Run(fmt.Sprint(f.name, "/", seed+1), func(t *testing.T) {
				c := onHost(t, h, seed+1)
				c.Run(3 * time.Second)
				within(t, c, limit, "an election", func() bool { return c.Leader() != nil })
				m, start := seats(c)[seed%2], c.now
				switch f.start(c, m); {
				case condemned(c, m):
					early++
				case c.RunUntil(limit, func() bool { return condemned(c, m) }):
					times = append(times, c.now-start)
				default:
					missed++
				}
			})
		}
		slices.Sort(times)
		fmt.Printf("%s, %s: %d missed, %d convicted beforehand, caught in %v\n", h.name, f.name, missed, early, times)
	}
}
