package scenario

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

// hogged has one client overwrite so many bytes of keys with 16 puts of 500 KB open, beside a light load with leases.
func hogged(name string, replicas int, keyBytes, diskBytes, diskRate float64) Scenario {
	s := Scenario{Name: name, Lasts: 180 * second, Scale: 100, Replicas: replicas, Machines: Quiet(), Load: Mixed(2000)}
	s.Machines.DiskBytes, s.Machines.DiskBytesASecond, s.Machines.DiskStated = int64(diskBytes), diskRate, true
	s.Machines.Memory = int64(max(4*keyBytes, 1<<30))
	s.Load.Clients, s.Load.Keys, s.Load.LeaseTTL = 1000, 50, 8*second
	s.Load.Hog = load.Hog{Open: 16, ValueBytes: 500e3, Keys: int(keyBytes / 500e3)}
	return s
}

func (s Scenario) unstated() Scenario {
	s.Name, s.Machines.DiskStated = s.Name+"-unstated", false
	return s
}

func (s Scenario) readingThePast(every time.Duration) Scenario {
	s.Name, s.Load.Hog.PastReadEvery = s.Name+"-past", every
	return s
}

// keepingValues has the hog put one key of 1 MB with ignore_value, which logs next to nothing.
func (s Scenario) keepingValues(open int) Scenario {
	s.Name, s.Load.ColdKeys = s.Name+"-ignore-value", s.Load.Hog.Keys*s.Load.Hog.ValueBytes/s.Load.ValueBytes
	s.Load.Hog = load.Hog{Open: open, Keys: 1, ValueBytes: 1e6, IgnoreValue: true}
	return s
}

// onlyTheHogWaits requires that the others hardly notice the hog, and that it is slowed but never stopped.
func onlyTheHogWaits(t *testing.T, r *Result) {
	if r.Failed() > 0 || r.LeasesLost > 0 || r.LeasesNeglected > 0 {
		t.Errorf("%d commands failed, and %d leases were lost and %d neglected", r.Failed(), r.LeasesLost, r.LeasesNeglected)
	}
	if r.Machines.DiskStated { // A rate that is not stated is found by filling the disk, which makes its log late.
		atMostUnprovoked(t, r, 0)
		if p99 := r.Sheet.P99(0, r.Lasts); p99 > 100*ms {
			t.Errorf("the others' p99 was %v", p99)
		}
	}
	const span = 5
	total, least, slowest := 0.0, r.Machines.DiskBytesASecond, time.Duration(0)
	for from := 0; from+span <= len(r.Seconds); from += span {
		rate := 0.0
		for _, s := range r.Seconds[from : from+span] {
			rate += float64(s.HogBytes) / span
		}
		total, least = total+rate*span, min(least, rate)
		slowest = max(slowest, r.Sheet.Quantile(1, time.Duration(from)*second, time.Duration(from+span)*second))
	}
	mean := total / r.Lasts.Seconds()
	t.Logf("the hog wrote %.1f MB/s, and at least %.1f; the others' slowest call took %v, and p99 was %v", mean/1e6, least/1e6, slowest, r.Sheet.P99(0, r.Lasts))
	if slowest > second || mean < r.Machines.DiskBytesASecond/5 || least < r.Machines.DiskBytesASecond/25 {
		t.Fail()
	}
}

// B2340, B2341.
func TestOneHeavyWriterIsSlowedAndStopsNobody(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		hogged("three", 3, 600e6, 4.2e9, 50e6),
		hogged("three", 3, 600e6, 4.2e9, 50e6).unstated(),
		hogged("five", 5, 250e6, 2.1e9, 45e6),
		hogged("five", 5, 250e6, 2.1e9, 45e6).unstated(),
		hogged("one-small", 1, 1e9, 5.2e9, 125e6),
		hogged("one", 1, 1e9, 8.4e9, 125e6).readingThePast(20 * second),
		hogged("one-large", 1, 1e9, 13.6e9, 125e6).unstated(),
		hogged("three-large", 3, 1e9, 40e9, 125e6).readingThePast(20 * second),
	} {
		play(t, s, onlyTheHogWaits)
	}
}

// B2342.
func TestPutsThatKeepTheirValuesFillNoDisk(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		hogged("one", 1, 100e6, 3.1e9, 125e6).keepingValues(16),
		hogged("one", 1, 100e6, 3.1e9, 125e6).keepingValues(2).readingThePast(20 * second).unstated(),
		hogged("three", 3, 100e6, 1.5e9, 125e6).keepingValues(1000),
		hogged("one-large", 1, 100e6, 40e9, 125e6).keepingValues(16).readingThePast(20 * second),
	} {
		play(t, s, onlyTheHogWaits)
	}
}
