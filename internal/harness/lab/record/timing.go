package record

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// A Timing is what one generator measured.
type Timing struct {
	Scenario   *scenario.Scenario // the whole of it
	Start      time.Time
	Latencies  [][]uint32 // see meter.Meter.Latencies
	Stats      load.Stats
	Unfinished string // why the read-back could not be done
}

// Merged is what all the generators of an experiment measured.
type Merged struct {
	Scenario   *scenario.Scenario
	Meter      meter.Meter
	Stats      load.Stats
	Unfinished string
	// Changes are the writes to watched keys that were sent during the load, in order.
	Changes []Change
}

// A Change is how one write travelled to its watchers.
type Change struct {
	At    time.Duration // when it was sent, since the load began
	Reach time.Duration // from then until 99% of its events had arrived
}

// Merge joins the timings of files that Check has accepted. No latency is rounded or dropped, so
// a percentile is that of all commands, and not an average of the parts'.
func Merge(paths []string, clocks Clocks) (*Merged, error) {
	headers, err := readHeaders(paths)
	if err != nil {
		return nil, err
	}
	m := &Merged{Stats: load.Stats{Failures: map[string]int{}}}
	sent, arrived := map[uint64]time.Duration{}, map[uint64][]time.Duration{}
	var start time.Duration
	for i, path := range paths {
		part := headers[i].Part
		_, t, err := read(path, func(o checker.Op) bool {
			if o.Kind == checker.WatchEvent {
				arrived[o.Value] = append(arrived[o.Value], clocks.estimate(part, o.Done))
			} else if o.Kind == checker.Put && load.Watched(o.Key) {
				sent[o.Value] = clocks.estimate(part, o.Sent)
			}
			return true
		})
		if err != nil {
			return nil, err
		} else if t == nil {
			return nil, fmt.Errorf("%s has no timings", path)
		}
		m.Scenario, start = t.Scenario, time.Duration(t.Start.UnixNano())
		m.Meter.Merge(t.Latencies)
		m.Stats.Retries += t.Stats.Retries
		m.Stats.LeasesLost += t.Stats.LeasesLost
		for text, n := range t.Stats.Failures {
			m.Stats.Failures[text] += n
		}
		if t.Unfinished != "" {
			m.Unfinished = path + ": " + t.Unfinished
		}
	}
	for value, times := range arrived {
		if at, ok := sent[value]; ok && at >= start && at-start < m.Scenario.Seconds.Duration() {
			slices.Sort(times)
			m.Changes = append(m.Changes, Change{at - start, times[(len(times)*99+99)/100-1] - at})
		}
	}
	slices.SortFunc(m.Changes, func(a, b Change) int { return int(a.At - b.At) })
	return m, nil
}
