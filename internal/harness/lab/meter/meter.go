// Package meter turns the latencies of an open-loop load into figures. Latency runs from when
// a command was due, so a client that has fallen behind hides nothing, and a command that
// failed counts as infinitely slow. Every latency is kept, in four bytes.
package meter

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Never is the latency of a command that failed, and the recovery that did not come.
	Never = time.Duration(math.MaxInt64)
	// Stall is the p99 above which a scheduler notices.
	Stall = 25 * time.Millisecond

	slotLength   = 10 * time.Millisecond // the resolution of times given to a Meter
	failed       = math.MaxUint32
	recoveryStep = 50 * time.Millisecond
	stallWindow  = 100 * time.Millisecond
)

// A Meter collects latencies. Any goroutine may use it.
type Meter struct {
	mu     sync.Mutex
	slots  [][]uint32 // microseconds, by when the command was due
	recent []uint32
	// answers counts commands by when they were answered.
	answers []int
}

// Add notes one command.
func (m *Meter) Add(due, latency time.Duration) {
	micros := uint32(min(latency.Microseconds(), failed))
	m.mu.Lock()
	defer m.mu.Unlock()
	i := int(due / slotLength)
	for len(m.slots) <= i {
		m.slots = append(m.slots, nil)
	}
	m.slots[i] = append(m.slots[i], micros)
	m.recent = append(m.recent, micros)
	if latency != Never {
		i = int((due + latency) / slotLength)
		for len(m.answers) <= i {
			m.answers = append(m.answers, 0)
		}
		m.answers[i]++
	}
}

// A Summary describes a set of commands.
type Summary struct {
	Answered, Failed int
	P50, P99, P999   time.Duration
}

func summarize(all []uint32) Summary {
	if len(all) == 0 {
		return Summary{}
	}
	slices.Sort(all)
	quantile := func(q float64) time.Duration {
		if micros := all[int(q*float64(len(all)-1))]; micros != failed {
			return time.Duration(micros) * time.Microsecond
		}
		return Never
	}
	answered, _ := slices.BinarySearch(all, failed)
	return Summary{answered, len(all) - answered, quantile(.5), quantile(.99), quantile(.999)}
}

// Recent describes the commands that ended since it was last called.
func (m *Meter) Recent() Summary {
	m.mu.Lock()
	recent := m.recent
	m.recent = make([]uint32, 0, len(recent))
	m.mu.Unlock()
	return summarize(recent)
}

// The methods below are for when the load has ended.

func (m *Meter) window(from, to time.Duration) [][]uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	end := min(int(to/slotLength), len(m.slots))
	return m.slots[min(int(from/slotLength), end):end]
}

// Latencies returns all that was added, for Merge.
func (m *Meter) Latencies() [][]uint32 { return m.window(0, Never) }

// Merge adds the latencies of another meter that had the same time zero.
func (m *Meter) Merge(latencies [][]uint32) {
	for i, slot := range latencies {
		for _, micros := range slot {
			latency := time.Duration(micros) * time.Microsecond
			if micros == failed {
				latency = Never
			}
			m.Add(time.Duration(i)*slotLength, latency)
		}
		m.recent = m.recent[:0]
	}
}

// Between describes the commands that were due in [from, to).
func (m *Meter) Between(from, to time.Duration) Summary {
	return summarize(slices.Concat(m.window(from, to)...))
}

// Goodput is how many answers a second arrived in [from, to), whenever they were due.
func (m *Meter) Goodput(from, to time.Duration) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := 0
	for i := int(from / slotLength); i < min(int(to/slotLength), len(m.answers)); i++ {
		n += m.answers[i]
	}
	return math.Round(float64(n) / max(to-from, slotLength).Seconds())
}

// excess is positive if the p99 of [from, to) is above limit. It adds up over adjacent spans.
func (m *Meter) excess(from, to, limit time.Duration) (n int) {
	for _, slot := range m.window(from, to) {
		n -= len(slot)
		for _, micros := range slot {
			if micros == failed || int64(micros) > limit.Microseconds() {
				n += 100
			}
		}
	}
	return n
}

// Recovery is how long after onset p99 is within limit, both over the next second and over
// all the time left until end.
func (m *Meter) Recovery(onset, end, limit time.Duration) time.Duration {
	rest := m.excess(onset, end, limit)
	for at := onset; at == onset || at+time.Second <= end; at += recoveryStep {
		if rest <= 0 && m.excess(at, at+time.Second, limit) <= 0 {
			return at - onset
		}
		rest -= m.excess(at, at+recoveryStep, limit)
	}
	return Never
}

// Lasted mirrors Recovery. It is the longest time after start, up to end, for which p99 was within
// limit, both over its last second and over the whole of it.
func (m *Meter) Lasted(start, end, limit time.Duration) time.Duration {
	whole := m.excess(start, end, limit)
	for at := end; at-time.Second >= start; at -= recoveryStep {
		if whole <= 0 && m.excess(at-time.Second, at, limit) <= 0 {
			return at - start
		}
		whole -= m.excess(at-recoveryStep, at, limit)
	}
	return 0
}

// Stalled is the total length of the 100 ms windows in [from, to) whose p99 is above Stall.
func (m *Meter) Stalled(from, to time.Duration) (total time.Duration) {
	for at := from; at < to; at += stallWindow {
		if m.excess(at, at+stallWindow, Stall) > 0 {
			total += stallWindow
		}
	}
	return total
}

// Millis converts a figure for a report, where 1e9 means Never.
func Millis(d time.Duration) float64 {
	if d == Never {
		return 1e9
	}
	return float64(d.Microseconds()/10) / 100
}
