package lab

import (
	"math"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cluster"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
)

// rampSettling is left out of each window of a ramp, since a client takes up the new rate only
// at its next command.
const rampSettling = 2 * time.Second

// A reading is what the processes had taken at one moment of the load.
type reading struct {
	at        time.Duration
	clientCPU time.Duration
	replicas  []cluster.Usage
}

func newReading(start time.Time, replicas []cluster.Usage) reading {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail with these arguments
	return reading{time.Since(start), time.Duration(self.Utime.Nano() + self.Stime.Nano()), replicas}
}

// measureWindows cuts the run into the scenario's windows.
func (c *conductor) measureWindows(m *meter.Meter) {
	s := c.Scenario
	length := s.Window.Duration()
	for begin := time.Duration(0); length > 0 && begin < s.Seconds.Duration(); begin += length {
		from, to := max(begin, warmUp), min(begin+length, s.Seconds.Duration())
		if len(s.Ramp) > 0 {
			from = max(from, begin+rampSettling)
		}
		if from >= to {
			continue
		}
		seen := m.Between(from, to)
		w := Window{At: begin.Seconds(), Offered: perSecond(seen.Answered+seen.Failed, to-from), Goodput: m.Goodput(from, to),
			Failed: seen.Failed, P50: meter.Millis(seen.P50), P99: meter.Millis(seen.P99)}
		w.addUsage(c.readings, from, to)
		c.result.Windows = append(c.result.Windows, w)
	}
}

// addUsage uses the readings that were taken in the seconds from and to, and between them.
func (w *Window) addUsage(readings []reading, from, to time.Duration) {
	var first, last reading
	for _, r := range readings {
		if r.at < from || r.at >= to+time.Second/2 {
			continue
		}
		if last = r; first.replicas == nil {
			first = r
		}
		for _, u := range r.replicas {
			w.MemoryMiB, w.DiskMiB = max(w.MemoryMiB, u.MemoryMiB), max(w.DiskMiB, u.DiskMiB)
		}
	}
	if last.at == first.at {
		return
	}
	cores := func(cpu time.Duration) float64 { return math.Round(100*float64(cpu)/float64(last.at-first.at)) / 100 }
	var all, most time.Duration
	for i, u := range last.replicas[:min(len(first.replicas), len(last.replicas))] {
		cpu := u.CPU - first.replicas[i].CPU
		all, most = all+cpu, max(most, cpu)
	}
	w.Cores, w.BusiestCores, w.ClientCores = cores(all), cores(most), cores(last.clientCPU-first.clientCPU)
}
