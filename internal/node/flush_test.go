package node

import (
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
func (d modelDisk) write(s *flushSteps, now *time.Time, urgent bool) (bytesASecond float64, longest time.Duration) {
	const chunkBytes, offered = 256 << 10, 200e6
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	var written, unflushed int64
	flushes := 0
	for start := *now; now.Sub(start) < time.Minute; {
		if *now = now.Add(seconds(chunkBytes / offered)); !urgent {
			*now = now.Add(s.rest)
		}
		if unflushed += chunkBytes; s.due(unflushed, urgent, *now) {
			took := d.fixed + seconds(float64(unflushed)/d.bytesASecond)
			if flushes++; flushes%2 == 0 {
				took += d.stolen
			}
			s.flushed(*now, took, d.stolen)
			*now, written, unflushed = now.Add(took), written+unflushed, 0
			if now.Sub(start) > 10*time.Second {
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
		var steps flushSteps
		var now time.Time
		var rate float64
		var longest time.Duration
		for _, disk := range c.disks {
			rate, longest = disk.write(&steps, &now, c.urgent)
		}
		if rate < c.least || rate > c.most || longest > c.longest {
			t.Errorf("a disk that %s took %.0f MB/s, in flushes of up to %v", c.name, rate/1e6, longest)
		}
	}
}
