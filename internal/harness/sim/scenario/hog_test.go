package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
		atMostUnprovoked(t, r, 1) // Writers go by a quorum's disks, so a leader whose file is the last to end may have to hand over.
		if p99 := r.Sheet.P99(0, r.Lasts); p99 > 100*ms {
			t.Errorf("the others' p99 was %v", p99)
		}
	} else {
		atMostUnprovoked(t, r, 2)
	}
	for i, s := range r.Seconds { // The manual says that no replica needs more than three bases, twice the history and 9 GB.
		if s.DiskUsed > 2*r.Machines.Memory+9e9 {
			t.Fatalf("in second %d a folder had %d MB", i, s.DiskUsed/1e6)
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
	var late error
	if slowest > second {
		late = fmt.Errorf("another client's call took %v", slowest)
	}
	if r.Name == "five-unstated" && r.Seed == 1 && slowest < 3*second { // Three seeds of six show it.
		knownbug.Expect(t, "B2401", "call took", late)
	} else if late != nil {
		t.Error(late)
	}
	if mean < r.Machines.DiskBytesASecond/5 || least < r.Machines.DiskBytesASecond/25 {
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
		play(t, s, func(t *testing.T, r *Result) {
			onlyTheHogWaits(t, r)
			troubled := slices.IndexFunc(r.Seconds, func(s Second) bool { return s.Troubled })
			halved := slices.IndexFunc(r.Seconds, func(s Second) bool { return float64(s.HogBytes) < r.Machines.DiskBytesASecond/2 })
			if troubled < 0 || halved >= 0 && halved < troubled {
				t.Errorf("the hog had under half of the disk in second %d, and status first told of trouble in second %d", halved, troubled)
			}
		})
	}
}

func TestAFloodOfSlowDisksWhoseRateIsNotStatedKeepsItsLeader(t *testing.T) {
	t.Parallel()
	play(t, hogged("five", 5, 250e6, 2.1e9, 25e6).unstated(), func(t *testing.T, r *Result) {
		if r.Failed() > 0 || r.LeasesLost > 0 {
			t.Errorf("%d commands failed, and %d leases were lost", r.Failed(), r.LeasesLost)
		}
		var miss error
		if n := r.Count(Unprovoked); n > 1 {
			miss = fmt.Errorf("the leader changed %d times", n)
		}
		knownbug.Expect(t, "B2401", "leader changed", miss)
	})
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

// steadily has the hog want only so many bytes a second, in small puts.
func (s Scenario) steadily(bytesASecond float64) Scenario {
	hog := &s.Load.Hog
	hog.Open, hog.Keys, hog.ValueBytes, hog.BytesASecond = 16, hog.Keys*5, hog.ValueBytes/5, bytesASecond
	return s
}

// skewed is the main job's worst traffic: 60,000 puts of 1 KB a second, of which about a tenth go to keys that are seldom written.
func skewed(name string, diskBytes float64) Scenario {
	s := hogged(name, 1, 2.1e9, diskBytes, 125e6).steadily(62e6)
	s.Lasts, s.Load.ColdKeys, s.Load.Hog.Keys, s.Load.Hog.Zipf = 300*second, 1_500_000, 8000, 1.01
	s.Load.Hog.Open = 64
	return s
}

// B2341.
func TestASteadyLoadWithinTheDocumentedSizesIsNotSlowed(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		hogged("even", 3, 250e6, 2.1e9, 45e6).steadily(20e6),
		hogged("even-large", 1, 1e9, 7.3e9, 125e6).steadily(58e6),
		skewed("skewed", 25.8e9),
		skewed("skewed-small", 12.9e9),
		skewed("skewed-small", 12.9e9).unstated(),
	} {
		play(t, s, func(t *testing.T, r *Result) {
			onlyTheHogWaits(t, r)
			isNotSlowed(t, r)
		})
	}
}

// Their own checkpoints cannot end in time, so they ask for the least rate.
func TestAMinorityOfSlowDisksSlowsNoWriter(t *testing.T) {
	t.Parallel()
	s := hogged("two-slow", 0, 250e6, 2.1e9, 45e6).steadily(15e6)
	s.Lasts = 120 * second
	for _, target := range []Target{Leader, Follower} {
		s.Faults = append(s.Faults, Fault{At: 10 * second, For: s.Lasts, Target: target, Kind: Throughput, Amount: 24})
	}
	play(t, s, func(t *testing.T, r *Result) {
		clean(t, r)
		isNotSlowed(t, r)
	})
}

func isNotSlowed(t *testing.T, r *Result) {
	slowed := 0
	for _, s := range r.Seconds {
		if float64(s.HogBytes) < 0.95*r.Load.Hog.BytesASecond {
			slowed++
		}
	}
	if slowed > 1 {
		t.Errorf("the writer was slowed for %d s", slowed)
	}
}
