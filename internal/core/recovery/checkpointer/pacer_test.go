package checkpointer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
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
func (d modelDisk) write(p *Pacer, now *time.Duration, urgent bool) (bytesASecond float64, longest time.Duration) {
	const chunkBytes, offered = 256 << 10, 200e6
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	var written, unflushed int64
	flushes := 0
	for start := *now; *now-start < time.Minute; {
		wait := seconds(chunkBytes / offered)
		if !urgent {
			wait += p.Rest(*now)
		}
		*now += wait
		p.Wrote(chunkBytes, true, 0, *now)
		if unflushed += chunkBytes; p.FlushDue(unflushed, urgent, *now) {
			took := d.fixed + seconds(float64(unflushed)/d.bytesASecond)
			if flushes++; flushes%2 == 0 {
				took += d.stolen
			}
			*now, written, unflushed = *now+took, written+unflushed, 0
			p.Flushed(took, d.stolen, *now)
			if *now-start > 10*time.Second {
				longest = max(longest, took)
			}
		}
	}
	return float64(written) / 60, longest
}

func TestACheckpointTakesWhatTheDiskCanSpare(t *testing.T) {
	const ms = time.Millisecond
	healthy, crowded := modelDisk{ms, 1e9, 0}, modelDisk{10 * ms, 1e9, 0}
	for _, c := range []struct {
		name        string
		disks       []modelDisk // a minute of each; the last is judged
		urgent      bool
		least, most float64 // bytes a second
		longest     time.Duration
	}{
		{"is quick", []modelDisk{healthy}, false, 120e6, 200e6, 5 * ms},
		{"has always had dear syncs", []modelDisk{crowded}, false, 100e6, 200e6, 25 * ms},
		{"has little to spare", []modelDisk{healthy, {ms, 100e6, 0}}, false, 30e6, 100e6, 7 * ms},
		{"has nothing to spare", []modelDisk{healthy, crowded}, false, 0, 2e6, 11 * ms},
		{"is quick again", []modelDisk{healthy, crowded, healthy}, false, 120e6, 200e6, 5 * ms},
		{"is quick, on a busy host", []modelDisk{healthy, {ms, 1e9, 8 * ms}}, false, 35e6, 200e6, 10 * ms},
		{"has nothing to spare, on a busy host", []modelDisk{healthy, {20 * ms, 1e9, 8 * ms}}, false, 0, 2e6, 30 * ms},
		{"stays slower", append([]modelDisk{healthy}, slices.Repeat([]modelDisk{crowded}, 6)...), false, 100e6, 200e6, 25 * ms},
		{"takes 300 ms to sync an urgent file", []modelDisk{healthy, {300 * ms, 1e9, 0}}, true, 50e6, 200e6, time.Second},
	} {
		var pacer Pacer
		var now time.Duration
		var rate float64
		var longest time.Duration
		for _, disk := range c.disks {
			rate, longest = disk.write(&pacer, &now, c.urgent)
		}
		if rate < c.least || rate > c.most || longest > c.longest {
			t.Errorf("a disk that %s took %.0f MB/s, in flushes of up to %v", c.name, rate/1e6, longest)
		}
	}
}

// A rationedDisk takes any burst at once, until the ration of a tenth of a second is used up. Then the log waits too.
type rationedDisk struct {
	disk, log float64       // bytes a second
	loopDelay time.Duration // each chunk is up to this late
}

// write returns the log's wait in each millisecond of a minute, and the checkpoint's share of what the log left.
func (d rationedDisk) write() (waits []time.Duration, share float64) {
	const ms, ration, chunkBytes = time.Millisecond, 100 * time.Millisecond, 256 << 10
	var pacer Pacer
	var paidUntil, nextChunk time.Duration
	var logged, written int64
	random := rand.New(rand.NewPCG(1, 1))
	for now := time.Duration(0); now < time.Minute; now += ms {
		write := func(bytes float64) time.Duration {
			paidUntil = max(paidUntil, now.Truncate(ration)) + time.Duration(bytes/d.disk*float64(time.Second))
			return max(paidUntil.Truncate(ration)-now, 0)
		}
		waits = append(waits, write(d.log/1000))
		logged += int64(d.log / 1000)
		if now >= nextChunk {
			pacer.Wrote(chunkBytes, true, logged, now)
			took := ms + write(chunkBytes)
			pacer.Flushed(took, d.loopDelay, now+took)
			nextChunk = now + took
			if rest := pacer.Rest(now + took); rest > 0 { // or else the next chunk is queued already
				nextChunk += rest + time.Duration(random.Float64()*float64(d.loopDelay))
			}
			written += chunkBytes
		}
	}
	return waits, float64(written) / 60 / (d.disk - d.log)
}

func TestACheckpointLeavesARationedDiskToTheLog(t *testing.T) {
	for _, d := range []rationedDisk{{125e6, 70e6, 0}, {125e6, 20e6, 0}, {60e6, 30e6, 0}, {250e6, 170e6, 0}} {
		d.check(t)
	}
}

// A busy loop excuses some lateness, so the disk's limit is passed by more before that shows.
func TestABusyReplicaSeldomSeeksTheDisksLimit(t *testing.T) {
	const loopDelay = 7 * time.Millisecond
	for _, d := range []rationedDisk{{125e6, 65e6, loopDelay}, {125e6, 20e6, loopDelay}, {60e6, 30e6, loopDelay}} {
		d.check(t)
	}
}

func (d rationedDisk) check(t *testing.T) {
	waits, share := d.write()
	slices.Sort(waits)
	p99 := waits[len(waits)*99/100]
	t.Logf("%.0f MB/s of log on %.0f: it waits %v at p99, and the checkpoint gets %.0f%% of the rest", d.log/1e6, d.disk/1e6, p99, 100*share)
	if p99 > 10*time.Millisecond || share < 0.7 {
		t.Fail()
	}
}
