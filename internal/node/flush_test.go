package node

import (
	"testing"
	"time"
)

// A modelDisk takes a fixed time for each flush, and a time for each byte.
type modelDisk struct {
	fixed        time.Duration
	bytesASecond float64
}

// write offers 200 MB a second for a simulated minute. It returns the rate that was taken, and the
// longest flush once the steps have had ten seconds to adapt.
func (d modelDisk) write(s *flushSteps, now *time.Time, urgent bool) (bytesASecond float64, longest time.Duration) {
	const chunkBytes, offered = 256 << 10, 200e6
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	var written, unflushed int64
	for start := *now; now.Sub(start) < time.Minute; {
		*now = now.Add(seconds(chunkBytes / offered))
		if unflushed += chunkBytes; s.due(unflushed, urgent, *now) {
			took := d.fixed + seconds(float64(unflushed)/d.bytesASecond)
			s.flushed(*now, took)
			*now, written, unflushed = now.Add(took), written+unflushed, 0
			if now.Sub(start) > 10*time.Second {
				longest = max(longest, took)
			}
		}
	}
	return float64(written) / 60, longest
}

func TestCheckpointStepsFollowTheDisk(t *testing.T) {
	healthy := modelDisk{time.Millisecond, 1e9}
	for _, c := range []struct {
		name      string
		disk      modelDisk
		urgent    bool
		leastRate float64
		longest   time.Duration
	}{
		{"stays quick", healthy, false, 120e6, 5 * time.Millisecond},
		{"has little to spare", modelDisk{time.Millisecond, 60e6}, false, 30e6, 6 * time.Millisecond},
		{"takes 300 ms to sync, and the file is urgent", modelDisk{300 * time.Millisecond, 1e9}, true, 50e6, time.Second},
	} {
		var steps flushSteps
		var now time.Time
		healthy.write(&steps, &now, false)
		if rate, longest := c.disk.write(&steps, &now, c.urgent); rate < c.leastRate || longest > c.longest {
			t.Errorf("a disk that %s took %.0f MB/s, in flushes of up to %v", c.name, rate/1e6, longest)
		}
	}
	var steps flushSteps
	if rate, _ := (modelDisk{10 * time.Millisecond, 1e9}).write(&steps, new(time.Time), false); rate < 100e6 {
		t.Errorf("a disk whose syncs have always been dear took only %.0f MB/s", rate/1e6)
	}
}
