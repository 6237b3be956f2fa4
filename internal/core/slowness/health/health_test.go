package health

import (
	"maps"
	"slices"
	"testing"
	"time"
)

const replicas = 5

// A machine is how one replica behaves. Its reply time applies to both ends of its links.
type machine struct {
	reply, disk, loop, lag time.Duration
	frozen                 bool
	capacity               Capacity
	slanders               []Accusation // said instead of its real accusations
}

func (m machine) report() Report {
	return Report{DiskDelay: m.disk, LoopDelay: m.loop, Interval: 5 * ms, Capacity: m.capacity}
}

// A world steps five detectors, numbered from 0, a millisecond at a time.
type world struct {
	now       time.Duration
	machines  [replicas]machine
	detectors [replicas]*Detector
	echoes    []echo
	convicted map[uint64]bool // ever, by anyone
}

type echo struct {
	prober, target uint64
	sentAt, due    time.Duration
}

func newWorld(usual machine) *world {
	w := &world{convicted: map[uint64]bool{}}
	for i := range w.machines {
		w.machines[i], w.detectors[i] = usual, NewDetector(uint64(i), []uint64{0, 1, 2, 3, 4}, 0)
	}
	w.run(time.Second)
	return w
}

var fast = machine{reply: ms, disk: ms}

func (w *world) run(length time.Duration) {
	for end := w.now + length; w.now < end; w.now += ms {
		w.echoes = slices.DeleteFunc(w.echoes, func(e echo) bool {
			if e.due <= w.now {
				w.detectors[e.prober].Echoed(e.target, e.sentAt, w.now)
			}
			return e.due <= w.now
		})
		for i, m := range w.machines {
			if m.frozen {
				continue
			}
			w.detectors[i].Update(m.report(), w.now)
			for _, id := range w.detectors[i].SlowMembers() {
				w.convicted[id] = true
			}
			if w.now%(5*ms) == 0 {
				w.report(uint64(i))
			}
		}
	}
}

func (w *world) report(from uint64) {
	m, d := w.machines[from], w.detectors[from]
	said := m.report()
	said.Accusations, said.SlowMembers = slices.Clone(d.Accusations()), d.SlowMembers()
	if m.slanders != nil {
		said.Accusations = m.slanders
	}
	for to := range uint64(replicas) {
		if to == from {
			continue
		}
		if d.Probed(to, w.now); !w.machines[to].frozen {
			w.detectors[to].Received(from, w.now)
			w.detectors[to].Heard(from, said, max(0, m.lag-w.machines[to].lag), w.now) // lag is behind the observer
			w.echoes = append(w.echoes, echo{from, to, w.now, w.now + max(m.reply, w.machines[to].reply)})
		}
	}
}

// timeUntil runs until replica 0 holds that id is slow, or that it is not.
func (w *world) timeUntil(t *testing.T, id uint64, slow bool) time.Duration {
	t.Helper()
	start := w.now
	for w.detectors[0].Slow(id) != slow {
		if w.run(ms); w.now-start > 2*maxProbation {
			t.Fatalf("Slow(%d) never became %v", id, slow)
		}
	}
	return w.now - start
}

func (w *world) everConvicted() []uint64 { return slices.Sorted(maps.Keys(w.convicted)) }

func TestAVerdictNamesTheReplicaAndTheResource(t *testing.T) {
	for name, c := range map[string]struct {
		sick machine
		want Resource
	}{
		"hung disk":         {machine{reply: ms, disk: 5 * time.Second}, Disk},
		"mildly slow disk":  {machine{reply: ms, disk: 20 * ms}, Disk},
		"starved":           {machine{reply: 80 * ms, disk: ms, loop: 80 * ms}, CPU},
		"slow link":         {machine{reply: 80 * ms, disk: ms}, Network},
		"mildly slow link":  {machine{reply: 15 * ms, disk: ms}, Network},
		"lagging but alive": {machine{reply: ms, disk: ms, lag: time.Second}, Behind},
		"frozen":            {machine{frozen: true}, Silent},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(fast)
			w.machines[3], w.machines[4] = c.sick, c.sick
			w.run(3 * time.Second)
			for _, d := range w.detectors[:3] {
				if v := d.Verdict(4); v.Resource != c.want || v.Delay <= v.Usual || v.Evidence() == "" || !d.Accused(4) {
					t.Errorf("the verdict is %q: %s", v.Resource, v.Evidence())
				}
			}
			if got := w.everConvicted(); !slices.Equal(got, []uint64{3, 4}) {
				t.Errorf("convicted %v", got)
			}
		})
	}
}

func TestNobodyIsSlowWhenAMajorityIs(t *testing.T) {
	dreadful := machine{reply: 100 * ms, disk: time.Second, loop: 50 * ms, lag: time.Second}
	w := newWorld(fast)
	w.machines[0], w.machines[1], w.machines[2] = dreadful, dreadful, dreadful
	if w.run(5 * time.Second); len(w.convicted) > 0 {
		t.Errorf("convicted %v", w.everConvicted())
	}
}

func TestOnlyAMajorityConvictsAndOnlyAMinorityIsConvicted(t *testing.T) {
	var everyone []Accusation
	for id := range uint64(replicas) {
		everyone = append(everyone, Accusation{Member: id, Resource: Disk, Delay: time.Second, Usual: ms})
	}
	w := newWorld(fast)
	w.machines[3].slanders, w.machines[4].slanders = everyone, everyone
	if w.run(time.Second); len(w.convicted) > 0 {
		t.Errorf("two accusers convicted %v", w.everConvicted())
	}
	w.machines[2].slanders = everyone
	if w.run(time.Second); len(w.detectors[0].SlowMembers()) != replicas/2 {
		t.Errorf("three accusers convicted %v", w.detectors[0].SlowMembers())
	}
}

func TestBriefHiccupsAreForgivenAndFrequentOnesAreNot(t *testing.T) {
	for every, want := range map[time.Duration][]uint64{5 * time.Second: nil, 100 * ms: {4}} {
		w := newWorld(fast)
		for range 20 {
			w.machines[4].frozen = true
			w.run(15 * ms)
			w.machines[4].frozen = false
			w.run(every)
		}
		if got := w.everConvicted(); !slices.Equal(got, want) {
			t.Errorf("a hiccup every %v convicted %v", every, got)
		}
	}
}

func TestASmallDelayIsCaughtInLongOrFrequentSpells(t *testing.T) {
	for _, c := range []struct {
		spell, gap time.Duration
		want       []uint64
	}{
		{500 * ms, time.Second, []uint64{4}},
		{100 * ms, 200 * ms, []uint64{4}},
		{100 * ms, 5 * time.Second, nil},
		{20 * ms, 200 * ms, nil},
	} {
		w := newWorld(fast)
		for range 10 {
			w.machines[4].reply = 6 * ms
			w.run(c.spell)
			w.machines[4].reply = ms
			w.run(c.gap)
		}
		if got := w.everConvicted(); !slices.Equal(got, c.want) {
			t.Errorf("spells of %v, %v apart, convicted %v", c.spell, c.gap, got)
		}
	}
}

func TestProbationGrowsWithRelapsesAndIsForgotten(t *testing.T) {
	w := newWorld(fast)
	episode := func() time.Duration {
		w.machines[4].disk = time.Second
		w.timeUntil(t, 4, true)
		w.run(100 * ms)
		w.machines[4].disk = ms
		served := w.timeUntil(t, 4, false)
		w.run(time.Second)
		return served
	}
	first, second, third := episode(), episode(), episode()
	w.run(relapseWindow)
	later := episode()
	if first < firstProbation || second < 2*firstProbation || third < 4*firstProbation || later >= 2*firstProbation {
		t.Errorf("served %v, %v and %v, and much later %v", first, second, third, later)
	}
}

func TestARestartClearsTheVerdict(t *testing.T) {
	w := newWorld(fast)
	w.machines[4].frozen = true
	w.timeUntil(t, 4, true)
	if w.detectors[0].Restarted(4, w.now); w.detectors[0].Slow(4) {
		t.Error("the verdict outlived the run")
	}
}

func TestAnObserverDoesNotBlameOthersForItsOwnPause(t *testing.T) {
	for _, paused := range []bool{false, true} {
		d := NewDetector(0, []uint64{0, 1, 2}, 0)
		d.Heard(1, fast.report(), 0, 0)
		d.Heard(2, fast.report(), 0, 0)
		d.Probed(1, 0)
		if paused {
			d.Paused(200*ms, 200*ms)
		}
		d.Received(2, 201*ms)
		if d.Update(fast.report(), 201*ms); (len(d.Accusations()) == 0) != paused {
			t.Errorf("paused: %v; accusations: %v", paused, d.Accusations())
		}
	}
}

func TestOnlyPausesThatKeepComingAreLasting(t *testing.T) {
	for every, want := range map[time.Duration]bool{time.Second: true, 1500 * ms: false} {
		w := newWorld(fast)
		for range 4 {
			w.machines[4].frozen = true
			w.run(60 * ms)
			w.machines[4].frozen = false
			w.run(every - 60*ms)
		}
		if d := w.detectors[0]; !d.Slow(4) || d.Lasting(4) != want {
			t.Errorf("after four pauses %v apart, slow: %v, and lastingly: %v", every, d.Slow(4), d.Lasting(4))
		}
	}
}

func TestOnlySlownessThatGoesOnIsLasting(t *testing.T) {
	for length, want := range map[time.Duration]bool{120 * ms: false, 1500 * ms: true} {
		w := newWorld(fast)
		w.machines[4].reply = 80 * ms
		w.run(length)
		w.machines[4].reply = ms
		w.run(time.Second)
		if d := w.detectors[4]; !d.Slow(4) || d.Lasting(4) != want {
			t.Errorf("after %v of slowness, the replica holds itself slow: %v, and lastingly: %v", length, d.Slow(4), d.Lasting(4))
		}
	}
}

// A moment's slowness need not draw a verdict, and must never send clients away.
func TestAMomentsSlownessIsNeverLasting(t *testing.T) {
	w := newWorld(fast)
	w.machines[4].reply = 80 * ms
	for elapsed := ms; elapsed < time.Second+60*ms; elapsed += ms {
		w.run(ms)
		if elapsed == 60*ms {
			w.machines[4].reply = ms
		}
		if w.detectors[4].Lasting(4) {
			t.Fatalf("after %v, the replica holds itself lastingly slow", elapsed)
		}
	}
}

func TestDistanceIsNoFault(t *testing.T) {
	near, far := machine{reply: ms, disk: ms}, machine{reply: 3 * ms, disk: ms}
	// A leader's own traffic can do that to a virtual machine's link.
	doubled := fast
	doubled.reply *= 2
	type cluster = [replicas]machine
	for name, c := range map[string]struct{ before, after cluster }{
		"two were always far": {cluster{near, near, near, far, far}, cluster{near, near, near, far, far}},
		"three get slower":    {cluster{near, near, near, near, near}, cluster{near, near, far, far, far}},
		"all get slower":      {cluster{near, near, near, near, near}, cluster{far, far, far, far, far}},
		"a slow link doubles": {cluster{fast, fast, fast, fast, fast}, cluster{doubled, fast, fast, fast, fast}},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{machines: c.before, convicted: map[uint64]bool{}}
			for i := range w.detectors {
				w.detectors[i] = NewDetector(uint64(i), []uint64{0, 1, 2, 3, 4}, 0)
			}
			w.run(time.Second)
			w.machines = c.after
			w.run(5 * time.Second)
			if len(w.convicted) > 0 {
				t.Errorf("convicted %v", w.everConvicted())
			}
		})
	}
}

// On machines that all pause, a somewhat longer pause is no fault, nor is the backlog that it leaves.
func TestWhatFollowsANormalPauseIsNoFault(t *testing.T) {
	for name, c := range map[string]struct {
		sick  machine
		lasts time.Duration
	}{
		"a longer pause": {machine{frozen: true}, 50 * ms},
		"a backlog":      {machine{reply: 30 * ms, disk: ms}, 150 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			for _, noisy := range []bool{false, true} {
				w := newWorld(fast)
				for i := range w.machines {
					w.machines[i].frozen = noisy
					w.run(25 * ms)
					w.machines[i].frozen = false
					w.run(100 * ms)
				}
				w.machines[1] = c.sick
				w.run(c.lasts)
				w.machines[1] = fast
				w.run(100 * ms)
				if convicted := w.everConvicted(); (len(convicted) == 0) != noisy {
					t.Errorf("with noise %v, %v were convicted", noisy, convicted)
				}
			}
		})
	}
}

func TestAQuorumStaysSaturatedThroughALowSample(t *testing.T) {
	busy := fast
	busy.capacity.Processor = Processor{Limit: 1, Used: 1}
	w := newWorld(busy)
	w.run(time.Second)
	for i := range w.machines {
		w.machines[i].capacity.Used = 0.5
	}
	if w.run(4 * QuotaPeriod); !w.detectors[0].MostSaturated() {
		t.Error("a moment's low use ended it")
	}
	if w.run(saturationLasts); w.detectors[0].MostSaturated() {
		t.Error("it has not ended")
	}
}

func TestOnlyRecentWordCountsTowardsASaturatedQuorum(t *testing.T) {
	busy := fast
	busy.capacity.Processor = Processor{Limit: 1, Used: 1}
	w := newWorld(busy)
	w.machines[1], w.machines[2], w.machines[3].frozen = fast, fast, true
	if w.run(time.Second); !w.detectors[0].MostSaturated() {
		t.Error("three of five are saturated, though one is late")
	}
	if w.run(2 * time.Second); w.detectors[0].MostSaturated() {
		t.Error("a member that has long been silent still counts")
	}
}
