package diskowner

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	ms         = time.Millisecond
	modest     = 100e6
	chunkBytes = 256 << 10
)

// A modelDisk takes a fixed time for each flush, and a time for each byte. On a machine whose host steals
// its processors, every other flush also waits for that long, as the loop does.
type modelDisk struct {
	fixed        time.Duration
	bytesASecond float64
	stolen       time.Duration
}

// write offers 200 MB a second for a simulated minute. It returns the rate that was taken, and the
// longest flush once the steps have had ten seconds to adapt.
func (d modelDisk) write(o *Owner, now *time.Duration, demand Demand) (bytesASecond float64, longest time.Duration) {
	const offered = 200e6
	written, flushes := 0, 0
	demand.LoopDelay = d.stolen
	for start := *now; *now-start < time.Minute; {
		*now += seconds(chunkBytes / offered)
		for at := o.CheckpointReadyAt(demand, *now); at > *now; at = o.CheckpointReadyAt(demand, *now) {
			*now = at
		}
		if bytes := o.Checkpointed(chunkBytes, false, *now); bytes > 0 {
			took := d.fixed + seconds(float64(bytes)/d.bytesASecond)
			if flushes++; flushes%2 == 0 {
				took += d.stolen
			}
			*now, written = *now+took, written+bytes
			o.Flushed(bytes, took, *now)
			if *now-start > 10*time.Second {
				longest = max(longest, took)
			}
		}
	}
	return float64(written) / 60, longest
}

func TestACheckpointTakesWhatItNeedsAndTheDiskCanSpare(t *testing.T) {
	healthy, crowded := modelDisk{ms, 1e9, 0}, modelDisk{10 * ms, 1e9, 0}
	pressed, alone := Demand{Least: 150e6}, Demand{Least: math.Inf(1), Alone: true}
	for _, c := range []struct {
		name        string
		disks       []modelDisk // a minute of each; the last is judged
		demand      Demand
		least, most float64 // bytes a second
		longest     time.Duration
	}{
		{"is quick", []modelDisk{healthy}, Demand{}, 90e6, 101e6, 5 * ms},
		{"is quick, and the processor is not", []modelDisk{healthy, {ms, 1e9, 4 * ms}}, Demand{}, 29e6, 31e6, 6 * ms},
		{"is quick, and much is needed", []modelDisk{healthy}, pressed, 120e6, 200e6, 5 * ms},
		{"has always had dear syncs", []modelDisk{crowded}, pressed, 100e6, 200e6, 25 * ms},
		{"has little to spare", []modelDisk{healthy, {ms, 100e6, 0}}, Demand{}, 30e6, 100e6, 7 * ms},
		{"is quick again, and much is needed", []modelDisk{healthy, crowded, healthy}, pressed, 120e6, 200e6, 5 * ms},
		{"stays slower, and much is needed", append([]modelDisk{healthy}, slices.Repeat([]modelDisk{crowded}, 6)...), pressed, 100e6, 200e6, 25 * ms},
		{"has nothing to spare", []modelDisk{healthy, crowded}, Demand{}, 0.5e6, 2e6, 11 * ms},
		{"has nothing to spare, and some is needed", []modelDisk{healthy, crowded}, Demand{Least: 10e6}, 9e6, 11e6, 11 * ms},
		{"is quick again", []modelDisk{healthy, crowded, healthy}, Demand{}, 80e6, 101e6, 5 * ms},
		{"is quick, on a busy host", []modelDisk{healthy, {ms, 1e9, 8 * ms}}, pressed, 35e6, 200e6, 10 * ms},
		{"has nothing to spare, on a busy host", []modelDisk{healthy, {20 * ms, 1e9, 8 * ms}}, Demand{}, 0.5e6, 2e6, 30 * ms},
		{"stays slower", append([]modelDisk{healthy}, slices.Repeat([]modelDisk{crowded}, 6)...), Demand{}, 20e6, 101e6, 25 * ms},
		{"takes 300 ms to sync while the log waits", []modelDisk{healthy, {300 * ms, 1e9, 0}}, alone, 50e6, 200e6, time.Second},
	} {
		o := New(Config{Modest: modest}, 0)
		var now, longest time.Duration
		var rate float64
		for _, disk := range c.disks {
			rate, longest = disk.write(o, &now, c.demand)
		}
		if rate < c.least || rate > c.most || longest > c.longest {
			t.Errorf("a disk that %s took %.1f MB/s, in flushes of up to %v", c.name, rate/1e6, longest)
		}
	}
}

// A rationedDisk takes any burst at once, until the ration of a tenth of a second is used up. Then the log waits too.
type rationedDisk struct {
	disk, log float64       // bytes a second
	loopDelay time.Duration // each chunk is up to this late
	cfg       Config
	demand    Demand
	others    []Class // that always have work
	catchUp   float64 // its demand
}

type rationedResult struct {
	p99, longest time.Duration    // of the log's waits
	rates        [classes]float64 // bytes a second
	learnt       service.DiskRates
}

func (d rationedDisk) run() (r rationedResult) {
	const ration = 100 * ms
	d.cfg.Modest, d.demand.LoopDelay = modest, d.loopDelay
	o := New(d.cfg, 0)
	o.SetCatchUpDemand(d.catchUp)
	var waits []time.Duration
	var paidUntil, nextChunk, now time.Duration
	var queued [classes]bool
	var flushed func()
	random := rand.New(rand.NewPCG(1, 1))
	write := func(class Class, bytes int) time.Duration {
		r.rates[class] += float64(bytes) / 60
		paidUntil = max(paidUntil, now.Truncate(ration)) + seconds(float64(bytes)/d.disk)
		return max(paidUntil.Truncate(ration)-now, 0)
	}
	for ; now < time.Minute; now += ms {
		logged := int(d.log / 1000)
		waits = append(waits, write(log, logged))
		o.Logged(logged, now)
		o.Synced(logged, ms+waits[len(waits)-1], now)
		for _, class := range d.others {
			if !queued[class] {
				queued[class] = true
				o.Queue(class, chunkBytes, func() { queued[class] = false; write(class, chunkBytes) })
			}
		}
		o.Step(now)
		if now < nextChunk {
			continue
		}
		if flushed != nil {
			flushed()
			flushed = nil
		}
		if at := o.CheckpointReadyAt(d.demand, now); at > now {
			nextChunk = at + time.Duration(random.Float64()*float64(d.loopDelay))
		} else if bytes := o.Checkpointed(chunkBytes, false, now); bytes > 0 {
			took := ms + write(checkpoint, bytes)
			nextChunk, flushed = now+took, func() { o.Flushed(bytes, took, now) }
		}
	}
	slices.Sort(waits)
	r.p99, r.longest, r.learnt = waits[len(waits)*99/100], waits[len(waits)-1], o.Rates(now)
	return r
}

// check requires the checkpoint to get most of what the log leaves, or all that it asks for.
func (d rationedDisk) check(t *testing.T) {
	d.demand.Chasing = true
	r := d.run()
	share := r.rates[checkpoint] / min(d.disk-d.log, ampleShare*modest+outrun*d.log)
	t.Logf("%.0f MB/s of log on %.0f: it waits %v at p99, and the checkpoint gets %.0f%% of what it could", d.log/1e6, d.disk/1e6, r.p99, 100*share)
	if r.p99 > 10*ms || share < 0.7 {
		t.Fail()
	}
}

func TestACheckpointLeavesARationedDiskToTheLog(t *testing.T) {
	for _, d := range []rationedDisk{{disk: 125e6, log: 70e6}, {disk: 125e6, log: 20e6}, {disk: 60e6, log: 30e6}, {disk: 250e6, log: 170e6}} {
		d.check(t)
	}
}

// A busy loop excuses some lateness, so the disk's limit is passed by more before that shows.
func TestABusyReplicaSeldomSeeksTheDisksLimit(t *testing.T) {
	for _, d := range []rationedDisk{{disk: 125e6, log: 65e6}, {disk: 125e6, log: 20e6}, {disk: 60e6, log: 30e6}} {
		d.loopDelay = 7 * ms
		d.check(t)
	}
}

func TestTheLogNeverWaitsOnADiskWhoseRateIsStatedOrRememberedOrSuffices(t *testing.T) {
	remembered := rationedDisk{disk: 70e6, log: 20e6}.run().learnt
	for name, d := range map[string]rationedDisk{
		"stated":     {disk: 60e6, log: 20e6, cfg: Config{Stated: 60e6}, demand: Demand{Least: math.Inf(1)}},
		"crowded":    {disk: 125e6, log: 40e6, cfg: Config{Stated: 125e6}, demand: Demand{Least: math.Inf(1)}, others: []Class{CatchUp, Backup, Scrub}},
		"remembered": {disk: 70e6, log: 20e6, cfg: Config{Learnt: remembered}},
		"suffices":   {disk: 125e6, log: 27e6, demand: Demand{Least: 45e6}, others: []Class{Scrub}},
	} {
		if r := d.run(); r.longest > 0 || r.rates[checkpoint] < 28e6 {
			t.Errorf("%s: the log waited for %v, beside a checkpoint of %.0f MB/s", name, r.longest, r.rates[checkpoint]/1e6)
		}
	}
}

func TestClassesGetTheirFloorsAndThenTheRestInOrder(t *testing.T) {
	d := rationedDisk{disk: 125e6, log: 27e6, cfg: Config{Stated: 125e6}, demand: Demand{Least: 30e6}}
	for _, c := range []struct {
		others []Class
		want   [classes]float64 // in MB a second
	}{
		{nil, [classes]float64{log: 27, checkpoint: 77}},
		{[]Class{Scrub}, [classes]float64{log: 27, checkpoint: 76, Scrub: 1}},
		{[]Class{CatchUp, Scrub}, [classes]float64{log: 27, checkpoint: 30, CatchUp: 46, Scrub: 1}},
		{[]Class{Backup}, [classes]float64{log: 27, checkpoint: 47, Backup: 30}},
	} {
		d.others = c.others
		r := d.run()
		for class, want := range c.want {
			if got := r.rates[class] / 1e6; math.Abs(got-want) > want/8 {
				t.Errorf("beside %v, class %d got %.1f MB/s, and should have %v", c.others, class, got, want)
			}
		}
	}
}

// B2343. Backups come later in the order, but would take their own floor of what the checkpoint leaves.
func TestACatchUpGetsItsDemand(t *testing.T) {
	d := rationedDisk{disk: 125e6, log: 35e6, cfg: Config{Stated: 125e6}, others: []Class{CatchUp, Backup}, catchUp: 55e6}
	if r := d.run(); r.rates[CatchUp] < 0.95*d.catchUp || r.longest > 0 {
		t.Errorf("it got %.0f MB/s, and the log waited for %v", r.rates[CatchUp]/1e6, r.longest)
	}
}

func TestNewSpaceIsFilledOnlyOnADiskThatCanTakeTheLogTwice(t *testing.T) {
	for name, c := range map[string]struct {
		rationedDisk
		outruns bool
	}{
		"a light log":           {rationedDisk{disk: 125e6, log: 20e6}, true},
		"on a stated disk":      {rationedDisk{disk: 60e6, log: 15e6, cfg: Config{Stated: 60e6}}, true},
		"a heavy log":           {rationedDisk{disk: 125e6, log: 67e6}, false},
		"a slow disk":           {rationedDisk{disk: 40e6, log: 20e6}, false},
		"beside a hurried base": {rationedDisk{disk: 125e6, log: 20e6, cfg: Config{Stated: 125e6}, demand: Demand{Least: math.Inf(1)}}, false},
	} {
		alone := c.run()
		c.others = []Class{Fill}
		r := c.run()
		if c.outruns && r.rates[Fill] < c.log || !c.outruns && r.rates[Fill] > 2*leastShare*modest {
			t.Errorf("%s: it is filled at %.1f MB/s, beside a log of %.0f", name, r.rates[Fill]/1e6, c.log/1e6)
		}
		if r.p99 > alone.p99+5*ms {
			t.Errorf("%s: the log waits %v at p99, and %v without filling", name, r.p99, alone.p99)
		}
	}
}

// A log in new space uses up the disk's operations, which makes a checkpoint's flushes late. Only filling ends that.
func TestLateFlushesDoNotStopTheFilling(t *testing.T) {
	const logRate = 20e6
	o := New(Config{Modest: modest, Learnt: service.DiskRates{Proven: 125e6}}, 0)
	filled, queued := 0.0, false
	for now := time.Duration(0); now < time.Minute; now += ms {
		o.Logged(logRate/1000, now)
		o.Synced(logRate/1000, ms, now)
		if now%(100*ms) == 0 {
			o.Flushed(chunkBytes, ms, now)
			o.Flushed(chunkBytes, 15*ms, now)
		}
		if !queued {
			queued = true
			o.Queue(Fill, chunkBytes, func() { queued, filled = false, filled+chunkBytes })
		}
		o.Step(now)
	}
	if limit := o.Rates(time.Minute).Limit; limit > 2*logRate || filled/60 < logRate {
		t.Errorf("under a limit of %.0f MB/s, it is filled at %.1f", limit/1e6, filled/60e6)
	}
}

func TestLoadExplainsALongSyncButASlowDiskDoesNot(t *testing.T) {
	for _, logRate := range []float64{27e6, 300e6} {
		o := New(Config{Modest: modest, Learnt: service.DiskRates{Ceiling: max(modest, logRate)}}, 0)
		var now time.Duration
		for ; now < time.Minute; now += ms {
			o.Logged(int(logRate/1000), now)
			o.Synced(int(logRate/1000), ms, now)
		}
		const slowSync = 300 * ms
		if explained := o.Explains(int(logRate*slowSync.Seconds()), now); explained > slowSync/2 {
			t.Errorf("at %.0f MB/s, what gathers in a slow sync explains %v of it", logRate/1e6, explained)
		}
		if burst := o.Explains(50e6, now); logRate < modest/2 && burst != 500*ms {
			t.Errorf("a burst explains %v", burst)
		}
	}
}

func TestTheLimitsAgree(t *testing.T) {
	if mostFloors+float64(classes)*leastShare >= usablePart || ampleShare > mostFloors {
		t.Error("the floors leave the log nothing, or leave no class an ample rate")
	}
	if seconds(chunkBytes/(leastShare*modest)) >= min(cutLasts, provingPeriod) {
		t.Error("a class at its least floor would be taken for idle")
	}
}
