package health

import (
	"slices"
	"time"
)

// Delay cannot tell a busy replica from a slow one, and the leader is always the busiest. So each
// replica also reports its capacity. One that has as much as its peers is merely busy when it is
// late: another would do no better, and the cure is to admit less work.
//
// A replica's own word must not shield it, so each allowance here has a limit.

const (
	// QuotaPeriod is the longest that a CPU quota stops a process, with the kernel's usual setting.
	QuotaPeriod = 100 * ms
	// maxTurnAllowance bounds the delay that a replica's own long turns can explain.
	maxTurnAllowance = 20 * ms
	// Two machines count as equals unless one has this many times the other's capacity.
	capacityRatio = 1.5
)

// A Processor is what the operating system says of a replica's processors. Zero means unknown.
type Processor struct {
	// Limit is the process's CPU quota in cores, or zero if it has none.
	Limit float64
	// Used is how many cores it has lately used.
	Used float64
}

// Capacity is a replica's evidence that it is busy rather than slow.
type Capacity struct {
	Processor
	// Turn is how long an event has lately had to wait for its loop, on average.
	Turn time.Duration
	// Cost is the time that it takes to apply one command. Every replica applies the same ones, so
	// this compares directly, and shows a processor that is slow although the kernel sees nothing.
	Cost time.Duration
}

// An allowance is the delay that load explains.
type allowance struct {
	reply   time.Duration // of answers to probes, and of applying
	silence time.Duration
}

// allowanceFor compares a replica's capacity with a quorum's.
func allowanceFor(c, usual Capacity) (a allowance) {
	// A leader also answers more clients and shares its caches with more work, hence the wider ratio.
	if usual.Cost > 0 && float64(c.Cost) > 2*capacityRatio*float64(usual.Cost) {
		return allowance{}
	}
	a.reply = min(2*c.Turn, maxTurnAllowance)
	// Use comes in bursts, so a process meets its quota well before its average does.
	nearQuota := c.Limit > 0 && c.Used >= c.Limit/2
	if nearQuota && usual.Limit > 0 && usual.Limit < capacityRatio*c.Limit {
		a.silence = QuotaPeriod
		a.reply += QuotaPeriod
	}
	return a
}

// usualCapacity returns the quota and the cost that a quorum has, or betters.
func (d *Detector) usualCapacity() (usual Capacity) {
	usual.Cost = d.usual(func(m *member) time.Duration { return m.testimony.Cost })
	limits := make([]float64, 0, 8)
	for _, m := range d.members {
		if limit := m.testimony.Limit; limit > 0 {
			limits = append(limits, limit)
		}
	}
	slices.Sort(limits)
	if i := len(d.members) - d.quorum; i >= 0 && i < len(limits) {
		usual.Limit = limits[i]
	}
	return usual
}

const (
	// meterWindow is the time over which a Meter sums up.
	meterWindow = 100 * ms
	// The cost is the median of costSamples, each of at least commandsASample.
	commandsASample = 16
	costSamples     = 31
)

// A Meter measures a replica's own loop. The zero value is ready for use.
type Meter struct {
	windowStart time.Duration
	waited      float64 // the sum of the squares of this window's delays
	turn, cost  time.Duration

	worst      recentMax
	costs      [costSamples]time.Duration
	costsTaken int
	commands   int // of the sample being taken
	took       time.Duration
}

// Late records that the loop ran so much later than it had asked to.
func (m *Meter) Late(by, now time.Duration) {
	// An event is as likely to arrive at any moment, so a delay counts in proportion to its length.
	m.waited += float64(by) * float64(by)
	m.worst.observe(by, 5*meterWindow, now)
}

// Applied records the time that some commands took to apply.
func (m *Meter) Applied(commands int, took time.Duration) {
	if commands == 0 {
		return
	}
	m.commands += commands
	m.took += took
	if m.commands >= commandsASample {
		m.costs[m.costsTaken%costSamples] = m.took / time.Duration(m.commands)
		m.costsTaken++
		m.commands, m.took = 0, 0
	}
}

// Worst is the longest that the loop has been late in about the last second.
func (m *Meter) Worst(now time.Duration) time.Duration { return m.worst.value(5*meterWindow, now) }

// Capacity returns the figures of the last whole window. The cost is a median, so that being
// stopped in the middle of a batch does not pass for a slow processor.
func (m *Meter) Capacity(p Processor, now time.Duration) Capacity {
	if elapsed := now - m.windowStart; elapsed >= meterWindow {
		m.turn = time.Duration(m.waited / float64(elapsed))
		m.windowStart = now
		m.waited = 0
		sorted := m.costs
		slices.Sort(sorted[:])
		m.cost = sorted[costSamples/2]
	}
	return Capacity{Processor: p, Turn: m.turn, Cost: m.cost}
}
