package health

import (
	"testing"
	"time"
)

func TestALateReplicaIsBusyOnlyIfItHasItsPeersCapacity(t *testing.T) {
	const cost = 2 * time.Microsecond
	quota := func(limit, used float64) Capacity { return Capacity{Processor: Processor{limit, used, 8}, Cost: cost} }
	cores := func(n, used float64) Capacity { return Capacity{Processor: Processor{0, used, n}, Cost: cost} }
	for name, c := range map[string]struct {
		peers, late Capacity
		reply       time.Duration
		stops       time.Duration // in every QuotaPeriod
		slow        bool
	}{
		"slow cores":                       {Capacity{Cost: cost}, Capacity{Cost: 5 * cost}, 3 * ms, 0, true},
		"slow cores that delay nobody":     {Capacity{Cost: cost}, Capacity{Cost: 5 * cost}, ms, 0, false},
		"the same delay at the usual cost": {Capacity{Cost: cost}, Capacity{Cost: cost}, 3 * ms, 0, false},
		"at the quota that all have":       {quota(2, 1), quota(2, 2), ms, 60 * ms, false},
		"at a smaller quota":               {quota(2, 1), quota(1, 1), ms, 60 * ms, true},
		"the only one with a quota":        {quota(0, 1), quota(2, 2), ms, 60 * ms, true},
		"out of the cores that all have":   {cores(2, 1), cores(2, 1.9), ms, 60 * ms, false},
		"out of fewer cores":               {cores(2, 1), cores(1, 1), ms, 60 * ms, true},
		"stopped with cores to spare":      {cores(2, 1), cores(2, 1.3), ms, 60 * ms, true},
		"stopped far below that quota":     {quota(2, 1), quota(2, 0.5), ms, 60 * ms, true},
	} {
		disks := []time.Duration{ms, 4 * ms}
		if !c.slow && c.reply > ms {
			disks = disks[1:] // with quick disks, the delay doubles a write and is a fault by itself
		}
		for _, disk := range disks {
			t.Run(name+", syncs of "+disk.String(), func(t *testing.T) {
				w := newWorld(machine{reply: ms, disk: disk, capacity: c.peers})
				w.machines[4].capacity = c.late
				w.run(10 * ms)
				w.machines[4].reply = c.reply
				for range 20 {
					w.machines[4].frozen = true
					w.run(c.stops)
					w.machines[4].frozen = false
					w.detectors[4].Paused(c.stops, w.now)
					w.run(QuotaPeriod - c.stops)
				}
				if slow := w.detectors[0].Slow(4); slow != c.slow {
					t.Errorf("slow: %v %s", slow, w.detectors[0].Verdict(4).Evidence())
				}
			})
		}
	}
}

func TestOnlyPausesThatMostReplicasMakeAreNoise(t *testing.T) {
	for pausing, want := range map[int]bool{2: false, 3: true} {
		w := newWorld(fast)
		for i := range pausing {
			w.machines[4-i].frozen = true
			w.run(40 * ms)
			w.machines[4-i].frozen = false
			w.run(100 * ms)
		}
		if noise := w.detectors[0].NormalPause(w.now); (noise > 30*ms) != want {
			t.Errorf("after %d replicas paused, the noise is %v", pausing, noise)
		}
		w.run(2 * normalPauseWindow)
		if noise := w.detectors[0].NormalPause(w.now); noise > ms {
			t.Errorf("long afterwards, the noise is %v", noise)
		}
	}
}

func TestABacklogThatDrainsIsNoFault(t *testing.T) {
	w := newWorld(fast)
	for range 10 {
		w.machines[4].reply = 40 * ms
		w.run(20 * ms)
		w.machines[4].reply = ms
		w.run(200 * ms)
	}
	if len(w.convicted) > 0 {
		t.Errorf("convicted %v", w.everConvicted())
	}
}

func TestOnlyAQuorumsDistanceEarnsLeeway(t *testing.T) {
	for far, want := range map[int]time.Duration{0: 0, 2: 0, 3: maxAllowance} {
		d := NewDetector(0, []uint64{0, 1, 2, 3, 4}, 0)
		for id := 1; id < 5; id++ {
			roundTrip := nearRoundTrip / 2
			if id <= far {
				roundTrip = 3 * ms
			}
			d.Echoed(uint64(id), time.Second, time.Second+roundTrip)
		}
		if d.DistanceAllowance() != want {
			t.Errorf("with %d far away, the leeway is %v", far, d.DistanceAllowance())
		}
	}
}

func TestAWaitForAProcessorIsNotTheDisksFault(t *testing.T) {
	for loopDelay, want := range map[time.Duration]bool{0: true, 12 * ms: false} {
		d := NewDetector(0, []uint64{0, 1, 2}, 0)
		for now := ms; now < 3*time.Second; now += ms {
			d.Received(1, now)
			d.Received(2, now)
			d.Heard(1, Report{DiskDelay: ms}, 0, now)
			d.Heard(2, Report{DiskDelay: 13 * ms, LoopDelay: loopDelay}, 0, now)
			d.Update(Report{DiskDelay: ms}, now)
		}
		if accused := len(d.Accusations()) > 0; accused != want {
			t.Errorf("with its loop %v late, the accusations are %v", loopDelay, d.Accusations())
		}
	}
}

func TestACostIsForgottenWhenWritesStop(t *testing.T) {
	var m Meter
	var now time.Duration
	apply := func(commands int, each, every time.Duration) {
		for range commands {
			now += every
			m.Applied(1, each, now)
		}
	}
	if apply(900, ms, ms); m.Cost(now) != ms {
		t.Errorf("under load the cost is %v", m.Cost(now))
	}
	if apply(10, time.Microsecond, time.Second); m.Cost(now) != 0 {
		t.Errorf("ten seconds later it is still %v", m.Cost(now))
	}
	if apply(commandsASample*costSamples+10, time.Microsecond, ms); m.Cost(now) != time.Microsecond {
		t.Errorf("with old samples among the new, it is %v", m.Cost(now))
	}
}

func TestSlowReplicasAreNoEvidenceOfSaturation(t *testing.T) {
	usual := fast
	usual.capacity = Capacity{Processor: Processor{Cores: 4, Used: 2}, Cost: 2 * time.Microsecond}
	for name, sick := range map[string]Capacity{
		"small quota":    {Processor: Processor{Cores: 4, Limit: 0.05, Used: 0.05}, Cost: 2 * time.Microsecond},
		"slow processor": {Processor: Processor{Cores: 4, Used: 4}, Cost: 40 * time.Microsecond},
	} {
		w := newWorld(usual)
		w.machines[0].capacity.Used = 4
		w.machines[3].capacity, w.machines[4].capacity = sick, sick
		w.run(200 * ms)
		if d := w.detectors[0]; d.MostSaturated() || d.Saturated(3) || !d.Saturated(0) {
			t.Errorf("%s: saturated are most %v, the slow one %v, the busy one %v", name, d.MostSaturated(), d.Saturated(3), d.Saturated(0))
		}
	}
}

func TestTheSlowestOfManyBusyDisksIsNotGrosslySlow(t *testing.T) {
	for usual, want := range map[time.Duration]bool{ms: true, 54 * ms: false} {
		w := newWorld(machine{reply: ms, disk: usual})
		w.machines[4].disk = 202 * ms
		w.run(2 * time.Second)
		if d := w.detectors[0]; !d.Slow(4) || d.Gross(4, w.now) != want {
			t.Errorf("beside syncs of %v: slow %v, grossly %v", usual, d.Slow(4), d.Gross(4, w.now))
		}
	}
}

// B1821: in an overload each disk's syncs are long and short by turns, and three were sometimes short together.
func TestFullDisksThatFallBehindByTurnsAreNotSlow(t *testing.T) {
	full := machine{reply: ms, disk: 300 * ms}
	w := newWorld(full)
	w.machines[0], w.machines[1], w.machines[2] = fast, fast, fast
	if w.run(600 * ms); len(w.convicted) > 0 {
		t.Errorf("%v were convicted", w.convicted)
	}
	if w.run(3 * time.Second); len(w.convicted) != 2 {
		t.Errorf("once the others had mended for good, %v were convicted", w.convicted)
	}
}

func TestAProcessorHasRoomOnlyIfThatIsKnown(t *testing.T) {
	for p, want := range map[Processor]bool{
		{}:                               false,
		{Used: 1.7, Cores: 3}:            true,
		{Used: 1.9, Cores: 3}:            false,
		{Limit: 2, Used: 1.5, Cores: 32}: false,
		{Limit: 8, Used: 1.5, Cores: 2}:  false,
	} {
		if p.HasRoom() != want {
			t.Errorf("of %+v, it says %v", p, !want)
		}
	}
}
