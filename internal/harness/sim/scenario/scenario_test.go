package scenario

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
)

var (
	table    = flag.Bool("table", false, "print a table of the chosen scenarios")
	timeline = flag.Bool("timeline", false, "the same, and each run second by second")
	trace    = flag.Bool("logs", false, "print the replicas' logs; choose one scenario and one seed")
	messages = flag.Bool("messages", false, "the same, with every message between them")
	seeds    = flag.Int("seeds", 0, "how many seeds to run each scenario with, if not its usual number")
	first    = flag.Uint64("seed", 1, "the first seed")
	scale    = flag.Int("scale", DefaultScale, "how many real commands a simulated one stands for")
)

var rows struct {
	sync.Mutex
	all []string
}

func TestMain(m *testing.M) {
	invariant.Enabled = false // package sim checks them, and here they would double the time
	code := m.Run()
	if *table || *timeline {
		slices.Sort(rows.all)
		w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintf(w, "%s\n%s\n", Heading, strings.Join(rows.all, "\n"))
		_ = w.Flush()
	}
	os.Exit(code)
}

// eachSeed runs a scenario once for each seed, in parallel, and has check judge the results.
func eachSeed(t *testing.T, usual int, draw func(seed uint64) Scenario, check func(*testing.T, *Result)) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates many seconds of load, on one goroutine")
	}
	if *seeds > 0 {
		usual = *seeds
	}
	for seed := *first; seed < *first+uint64(usual); seed++ {
		s := draw(seed)
		s.Seed, s.Scale = seed, cmp.Or(s.Scale, *scale)
		t.Run(fmt.Sprint(s.Name, "/", seed), func(t *testing.T) {
			t.Parallel()
			var logs io.Writer
			if *trace || *messages {
				logs = os.Stdout
			}
			r, err := s.Run(logs, *messages)
			if err != nil {
				t.Fatal(err)
			}
			check(t, r)
			rows.Lock()
			defer rows.Unlock()
			rows.all = append(rows.all, r.Summary())
			if *timeline {
				fmt.Println(r.Timeline())
			} else if t.Failed() && !*table {
				t.Log(r.Timeline())
			}
		})
	}
}

func play(t *testing.T, s Scenario, check func(*testing.T, *Result)) {
	eachSeed(t, 1, func(uint64) Scenario { return s }, check)
}

// recovers requires a clean run, in which each fault is got over within the limit.
func recovers(limit time.Duration) func(*testing.T, *Result) {
	return func(t *testing.T, r *Result) {
		if r.Failed() > 0 || r.LeasesLost > 0 {
			t.Errorf("%d commands failed, and %d leases were lost", r.Failed(), r.LeasesLost)
		}
		for _, f := range r.Faults {
			if took := r.Recovery(f); took > limit {
				t.Errorf("%v: recovery %s, against a limit of %v", f, text(took), limit)
			}
		}
	}
}

func atMostUnprovoked(t *testing.T, r *Result, most int) {
	t.Helper()
	if n := r.Count(Unprovoked); n > most {
		t.Errorf("%d changes of leader followed no fault, against a limit of %d", n, most)
	}
}

// Real replicas use 1.4 to 2.0 cores at 60,000 writes a second, with a p50 of 3.6 ms and a p99 of
// 5.6. They carry 180,000, and not much over 250,000.
func TestTheModelMatchesRealReplicas(t *testing.T) {
	t.Parallel()
	short := func(name string, rate float64) Scenario {
		return Scenario{Name: name, Lasts: 3 * second, Machines: Quiet(), Load: Writes(rate)}
	}
	play(t, short("60000", 60_000), func(t *testing.T, r *Result) {
		last := r.Seconds[2]
		least, most := slices.Min(last.Cores[:]), slices.Max(last.Cores[:])
		if least < 1.2 || most > 2.3 || most != last.Cores[last.Leader] {
			t.Errorf("r%d leads, and the replicas use %.2f cores", last.Leader+1, last.Cores)
		}
		if r.Healthy(0.5) < 2500*time.Microsecond || r.Healthy(0.99) > 7*ms {
			t.Errorf("p50 is %v and p99 %v", r.Healthy(0.5), r.Healthy(0.99))
		}
	})
	play(t, short("180000", 180_000), func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(2*second, 3*second); p99 > 50*ms {
			t.Errorf("p99 is %v", p99)
		}
	})
	play(t, short("300000", 300_000), func(t *testing.T, r *Result) {
		if goodput := r.Goodput(second, 3*second); goodput > 270_000 {
			t.Errorf("goodput is %.0f", goodput)
		}
	})
}

func TestAFaultUnderSteadyLoad(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]Fault{
		"leader-disk":     {{Kind: Fsync, Amount: 300}},
		"leader-quota":    {{Kind: Quota, Amount: 0.05}},
		"leader-loss":     {{Kind: Loss, Amount: 10}},
		"leader-frozen":   {{Kind: Freeze}},
		"leader-slowdown": {{Kind: Slowdown, Amount: 5}},
		"follower-quota":  {{Target: Follower, Kind: Quota, Amount: 0.05}},
		"follower-loss":   {{Target: Follower, Kind: Loss, Amount: 10}},
		"two-slow":        {{Kind: Quota, Amount: 0.05}, {Target: Follower, Kind: Fsync, Amount: 300}},
	} {
		play(t, Steady(name, Quiet(), Writes(60_000), faults...), func(t *testing.T, r *Result) {
			recovers(500*ms)(t, r)
			if f := r.Faults[0]; f.Target == Leader && r.Seconds[f.At/second+4].Leader == r.Victims[0] {
				t.Error("the slow leader still leads after 5 s")
			}
		})
	}
}

// A real host pauses now and then, which must not delay the answer to a link that has narrowed.
func narrowedAmidPauses() Scenario {
	s := Peak("peak-bandwidth-pauses", Fault{Kind: Bandwidth, Amount: 400}, Fault{Target: Follower, Kind: Fsync, Amount: 100})
	s.Machines.Pauses = Noise{4 * ms, 0.005}
	return s
}

func replacedAtOnce(r *Result) error {
	if len(r.Changes) != 1 || r.Changes[0].At > r.Faults[0].At+75*ms {
		return fmt.Errorf("the changes of leader were %v", r.Changes)
	}
	return nil
}

func TestALeaderWhoseLinkIsALittleTooNarrowIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	expectMiss(t, "B435", "the changes of leader were", narrowedAmidPauses(), replacedAtOnce)
}

func TestALeaderWhoseLinkIsALittleTooNarrowIsReplacedInTime(t *testing.T) {
	t.Parallel()
	eachSeed(t, 4, func(uint64) Scenario { return narrowedAmidPauses() }, func(t *testing.T, r *Result) {
		recovers(2*second)(t, r)
		if len(r.Changes) != 1 || r.Changes[0].At > r.Faults[0].At+2*second {
			t.Errorf("the changes of leader were %v", r.Changes)
		}
	})
}

func TestAFaultAtPeak(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]Fault{
		"peak-quota":          {{Kind: Quota, Amount: 0.4}},
		"peak-disk":           {{Kind: Fsync, Amount: 40}, {Target: Follower, Kind: Quota, Amount: 0.6}},
		"peak-bandwidth":      {{Kind: Bandwidth, Amount: 400}, {Target: Follower, Kind: Fsync, Amount: 100}},
		"peak-quota-mild":     {{Kind: Quota, Amount: 1.2}},
		"peak-bandwidth-mild": {{Kind: Bandwidth, Amount: 1000}},
		"peak-slowdown":       {{Kind: Slowdown, Amount: 4}},
	} {
		play(t, Peak(name, faults...), recovers(second))
	}
	play(t, narrowedAmidPauses(), recovers(second))
	play(t, unspread(narrowedAmidPauses()), func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if err := replacedAtOnce(r); err != nil {
			t.Error(err)
		}
	})
	play(t, Peak("peak-alone"), func(t *testing.T, r *Result) {
		recovers(0)(t, r)
		atMostUnprovoked(t, r, 0)
	})
}

func TestABusyHost(t *testing.T) {
	t.Parallel()
	calm := Scenario{Name: "busy-host", Lasts: 20 * second, Machines: BusyHost(), Load: Mixed(60_000)}
	for _, s := range []Scenario{
		calm,
		Steady("busy-host-quota", BusyHost(), Mixed(60_000), Fault{Kind: Quota, Amount: 0.05}),
		Steady("busy-host-loss", BusyHost(), Mixed(60_000),
			Fault{Kind: Loss, Amount: 10}, Fault{Target: Follower, Kind: Fsync, Amount: 300}),
		Steady("busy-host-disk", BusyHost(), Mixed(60_000),
			Fault{Kind: Fsync, Amount: 300}, Fault{Target: Follower, Kind: Quota, Amount: 0.05}),
	} {
		play(t, s, func(t *testing.T, r *Result) {
			recovers(5*second)(t, r)
			atMostUnprovoked(t, r, 0)
		})
	}
}

func TestNoisyVMs(t *testing.T) {
	t.Parallel()
	calm := Scenario{Name: "vms", Lasts: 20 * second, Machines: NoisyVMs(), Load: Mixed(60_000)}
	faulty := calm
	faulty.Name, faulty.Lasts = "vms-faults", 30*second
	faulty.Faults = []Fault{
		{At: 4 * second, For: 6 * second, Kind: Fsync, Amount: 300},
		{At: 13 * second, For: 6 * second, Kind: Quota, Amount: 0.05},
		{At: 22 * second, For: 6 * second, Kind: Loss, Amount: 10},
	}
	for _, s := range []Scenario{calm, faulty} {
		play(t, s, func(t *testing.T, r *Result) {
			recovers(5*second)(t, r)
			atMostUnprovoked(t, r, 1)
		})
	}
}

func TestLoadThatCreepsPastSaturation(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{Creep("creep", 0, 240_000), Creep("creep-quotas", 2, 110_000)} {
		play(t, s, func(t *testing.T, r *Result) {
			atMostUnprovoked(t, r, 1)
			peak := 0.0
			for at := CreepBegins; at < CreepFalls; at += second {
				peak = max(peak, r.Goodput(at, at+second))
			}
			if top := r.Goodput(CreepTops, CreepFalls); top < 0.9*peak {
				t.Errorf("goodput at twice saturation is %.0f, against a peak of %.0f", top, peak)
			}
			if r.LeasesLost > 0 {
				t.Errorf("%d leases were lost", r.LeasesLost)
			}
			if took := r.Sheet.Recovery(2*r.Healthy(0.99), CreepEnds, r.Lasts); took > 2*second {
				t.Errorf("back to normal after the load: %s", text(took))
			}
		})
	}
}

// Every replica has the same narrow link, so no change of leader can help.
func TestLinksThatAreAllNarrow(t *testing.T) {
	t.Parallel()
	step := Scenario{Name: "narrow-step", Lasts: 5 * second, Machines: NoisyVMs(), Load: Writes(28_000)}
	creep := Creep("narrow-creep", 0, 40_000)
	creep.Machines.Card = step.Machines.Card
	for _, s := range []Scenario{step, creep, unspread(creep)} {
		play(t, s, func(t *testing.T, r *Result) { atMostUnprovoked(t, r, 1) })
	}
}

func TestAChangeOfLeaderEverySecond(t *testing.T) {
	t.Parallel()
	play(t, Handovers(), func(t *testing.T, r *Result) {
		recovers(0)(t, r)
		if n := r.Count(Requested); n != int((r.Lasts-r.HandOverFrom)/second) {
			t.Errorf("the leader moved %d times", n)
		}
		if p99 := r.Sheet.P99(r.HandOverFrom, r.Lasts); p99 > 2*r.Healthy(0.99) {
			t.Errorf("p99 is %v, against %v when healthy", p99, r.Healthy(0.99))
		}
	})
}

func TestRandomFaultsAndBursts(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, Random, recovers(5*second))
}

func TestClientsEndUpEvenlySpread(t *testing.T) {
	t.Parallel()
	s := Steady("spread", Quiet(), Writes(20_000), Fault{Kind: Freeze}, Fault{Target: Follower, Kind: Freeze})
	s.Lasts = 45 * second
	play(t, s, func(t *testing.T, r *Result) {
		during, after := r.Seconds[8], r.Seconds[len(r.Seconds)-1]
		if during.Imbalance() > 1.4 {
			t.Errorf("with two replicas frozen, the calls were spread as %d", during.Copies)
		}
		if after.Imbalance() > 1.4 || slices.Min(after.Copies[:]) < slices.Max(after.Copies[:])/2 {
			t.Errorf("long after the faults, the calls were spread as %d", after.Copies)
		}
	})
}
