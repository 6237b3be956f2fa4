package routing

import (
	"slices"
	"testing"
	"time"
)

// eachFleet runs a test with many quiet clients, and with a few busy ones.
func eachFleet(t *testing.T, test func(*testing.T, *fleet)) {
	t.Run("quiet", func(t *testing.T) {
		t.Parallel()
		test(t, newFleet(600, 20))
	})
	t.Run("busy", func(t *testing.T) {
		t.Parallel()
		test(t, newFleet(4, 2500))
	})
	t.Run("busier", func(t *testing.T) {
		t.Parallel()
		test(t, newFleet(8, 2500))
	})
}

func TestAFaultGoesUnnoticed(t *testing.T) {
	const start, end = 3 * time.Second, 7 * time.Second
	frozen, starved := stopped(start, time.Hour), periodic(95*ms, 100*ms)
	for name, fault := range map[string]func(*fleet){
		"frozen":        func(f *fleet) { f.servers[0].runs = frozen },
		"frozen leader": func(f *fleet) { f.servers[0].runs, f.stall = frozen, stopped(start, start+17*ms) },
		"two frozen":    func(f *fleet) { f.servers[0].runs, f.servers[1].runs = frozen, frozen },
		"starved":       func(f *fleet) { f.servers[0].runs = starved },
		"intermittent":  func(f *fleet) { f.servers[0].runs = periodic(200*ms, time.Second) },
		"1% loss":       func(f *fleet) { f.servers[0].loss = 0.01 },
		"10% loss":      func(f *fleet) { f.servers[0].loss = 0.1 },
		"30% loss":      func(f *fleet) { f.servers[0].loss = 0.3 },
		"starved, loss": func(f *fleet) { f.servers[0].runs, f.servers[1].loss = starved, 0.1 },
		"7 ms behind":   func(f *fleet) { f.servers[0].extra = 7 * ms },
		"15 ms behind":  func(f *fleet) { f.servers[0].extra = 15 * ms },
		"100 ms behind": func(f *fleet) { f.servers[0].extra = 100 * ms },
		"two behind": func(f *fleet) {
			f.servers[0].extra, f.servers[1].extra = 100*ms, 100*ms
			f.at(start+50*ms, func() { f.verdicts = []uint64{1, 2} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(t *testing.T, f *fleet) {
				healthy := f.p99(2*time.Second, start-100*ms)
				fault(f)
				worst := f.worstP99(start-100*ms, end)
				settled := max(f.p99(start+500*ms, start+1500*ms), f.p99(start+500*ms, end))
				copies, shares, dials := f.load(start, end)
				t.Logf("p99 %v, at worst %v, settled %v; %.3f copies a call; shares %.2f; %d dials",
					healthy, worst, settled, copies, shares, dials)
				// A client whose two replicas both respond, and are equally late, has only the verdict to go by.
				if worst > 20*ms && name != "two behind" || settled > 2*healthy || copies > 1.03 {
					t.Error("the fault showed")
				}
				if rest := shares[2:]; slices.Max(rest) > 1.3*slices.Min(rest) {
					t.Error("the load is uneven")
				}
			})
		})
	}
}

func TestCallsAtAFrozenLeaderAreElsewhereBeforeItsSuccessorIsReady(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		start, end := f.now, f.now+17*ms
		f.servers[0].runs, f.stall = stopped(start, time.Hour), stopped(start, end)
		f.run(time.Second)
		caught := f.between(start, start+8*ms)
		behind := 0
		for _, call := range caught {
			if call.latency > end+5*ms-call.began {
				behind++
			}
		}
		if behind > len(caught)/20 {
			t.Errorf("%d of %d calls needed another round trip after the change of leader", behind, len(caught))
		}
	})
}

func TestSharedStallsMoveNobody(t *testing.T) {
	for _, stall := range []time.Duration{10 * ms, 17 * ms, 50 * ms, 300 * ms} {
		t.Run(stall.String(), func(t *testing.T) {
			eachFleet(t, func(t *testing.T, f *fleet) {
				f.stall = periodic(stall, time.Second)
				copies, _, dials := f.load(3*time.Second, 8*time.Second)
				suspects, connections := 0, 0
				for _, c := range f.clients {
					for _, e := range c.router.connected {
						connections++
						if e.suspect || e.state != Healthy {
							suspects++
						}
					}
				}
				t.Logf("%d of %d connections are avoided; %.3f copies a call; %d dials", suspects, connections, copies, dials)
				if suspects > connections/20 || dials > 0 || copies > 1.1 {
					t.Error("the clients reacted")
				}
			})
		})
	}
}

// Every call is late, and a quarter of the hedges go to the frozen leader. Those clients' own replicas are running.
func TestAFrozenLeaderCausesNoRushOfDials(t *testing.T) {
	f := newFleet(2000, 20)
	start := f.now
	f.servers[0].runs, f.stall = stopped(start, time.Hour), stopped(start, start+40*ms)
	before := f.dials[start/time.Second]
	f.run(40 * ms)
	if dials := f.dials[start/time.Second] - before; dials > len(f.clients)/100 {
		t.Errorf("%d of %d clients dialled during the change of leader", dials, len(f.clients))
	}
}

func TestHedgesHelpOnABusyHost(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		f.stall = f.noisy()
		for i := range f.servers {
			f.servers[i].runs = f.noisy()
		}
		const from, until = 4 * time.Second, 12 * time.Second
		p99 := f.p99(from, until)
		copies, shares, dials := f.load(from, until)
		t.Logf("p99 %v; %.3f copies a call; shares %.2f; %d dials", p99, copies, shares, dials)
		if p99 > 20*ms || copies > 1.1 || slices.Max(shares[:]) > 0.26 || dials > len(f.clients) {
			t.Error("the clients made it worse")
		}
	})
}

func TestAFaultOnABusyHostIsHidden(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		f.stall = f.noisy()
		for i := range f.servers {
			f.servers[i].runs = f.noisy()
		}
		f.run(8 * time.Second)
		start := f.now
		f.servers[0].runs = stopped(start, time.Hour)
		f.run(time.Second)
		stuck := 0
		for _, call := range f.between(start, start+500*ms) {
			if call.latency > 50*ms {
				stuck++
			}
		}
		t.Logf("%d calls took over 50 ms", stuck)
		if stuck > 2 {
			t.Error("the noise had used up the hedges")
		}
	})
}

func TestAMovingFaultDoesNotUseUpTheHedgesOfAnIdleClient(t *testing.T) {
	f := newFleet(200, 0.5)
	for i := range f.servers {
		f.servers[i].runs = func(t time.Duration) time.Duration {
			if int(t/(500*ms))%replicas == i {
				return t - t%(500*ms) + 500*ms
			}
			return t
		}
	}
	if p99 := f.p99(60*time.Second, 90*time.Second); p99 > 25*ms {
		t.Errorf("p99 is %v", p99)
	}
}

func TestABusyClientSendsItsCallsInRuns(t *testing.T) {
	f := newFleet(1, 10000)
	before := f.switches
	f.run(time.Second)
	if switches := f.switches - before; switches > 3000 {
		t.Errorf("10,000 calls changed connection %d times", switches)
	}
}

func TestOverloadIsNotAmplified(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		f.stall = func(t time.Duration) time.Duration { return t + 20*ms + f.exponential(20*ms) }
		first, _, _ := f.load(3*time.Second, 4*time.Second)
		later, _, dials := f.load(4*time.Second, 8*time.Second)
		t.Logf("%.3f copies a call in the first second, and then %.3f; %d dials", first, later, dials)
		if first > 1.3 || later > 1.1 || dials > len(f.clients)/10 {
			t.Error("the clients added to the load")
		}
	})
}

func TestClientsReturnGradually(t *testing.T) {
	for name, fault := range map[string]func(*fleet){
		"frozen": func(f *fleet) { f.servers[0].runs = stopped(3*time.Second, 7*time.Second) },
		"verdict": func(f *fleet) {
			f.verdicts = []uint64{1}
			f.at(7*time.Second, func() { f.verdicts = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachFleet(t, func(t *testing.T, f *fleet) {
				fault(f)
				var shares []float64
				for second := 6 * time.Second; second < 48*time.Second; second += time.Second {
					_, all, _ := f.load(second, second+time.Second)
					shares = append(shares, all[0])
				}
				t.Logf("its share, by the second: %.2f", shares)
				if shares[0] > 0.01 || shares[1] > 0.05 || shares[len(shares)-1] < 0.17 {
					t.Error("want none during the fault, little just after, and a fifth in the end")
				}
			})
		})
	}
}
