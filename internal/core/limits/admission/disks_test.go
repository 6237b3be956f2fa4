package admission

import (
	"testing"
	"time"
)

// A testDisk syncs one group of bytes after another. Each group is what the window allows, or what has been offered.
type testDisk struct {
	gauge   SyncGauge
	now     time.Duration
	waiting int
	took    time.Duration
}

// run returns the gauge's latency after so long. Rates are in bytes a second.
func (d *testDisk) run(lasts, latency time.Duration, rate, offered float64) time.Duration {
	for until := d.now + lasts; d.now < until; {
		bytes := d.waiting
		d.took = latency + time.Duration(float64(bytes)/rate*float64(time.Second))
		d.now += d.took
		window := min(rate, offered) * (targetDelay + d.gauge.Latency(d.took, d.took)).Seconds()
		d.waiting = int(min(offered*d.took.Seconds(), window))
		d.gauge.Synced(bytes, d.waiting, d.took, d.now)
	}
	return d.gauge.Latency(d.took, 0)
}

func TestAFullDiskDoesNotOpenTheWindowWithoutEnd(t *testing.T) {
	for _, offered := range []float64{105e6, 300e6} {
		var d testDisk
		d.run(5*time.Second, ms, 100e6, 50e6)
		if latency := d.run(time.Minute, ms, 100e6, offered); d.took > 2*rationWait {
			t.Errorf("with %g offered, syncs take %v, of which %v passes for the disk's own", offered, d.took, latency)
		}
	}
}

func TestASlowDiskIsGivenRoomForItsWholeSync(t *testing.T) {
	var d testDisk
	d.run(5*time.Second, ms, 1e12, 50e6)
	for _, latency := range []time.Duration{80 * ms, 300 * ms, 340 * ms, 700 * ms, 1500 * ms, 200 * ms, ms} {
		if got := d.run(5*time.Second, latency, 1e12, 50e6); got != d.took {
			t.Errorf("syncs take %v, and the window allows for %v", d.took, got)
		}
	}
}
