package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

// Delay cannot tell a busy replica from a slow one, and the leader is always the busiest. So each
// replica also reports its capacity, which does not depend on load. One that has less than its peers
// is slow. One that has as much is merely busy when it runs out: another would do no better, and
// the cure is to admit less work.

const (
	// QuotaPeriod is the longest that a CPU quota stops a process, with the kernel's usual setting.
	QuotaPeriod = 100 * ms
	// Two quotas count as equal unless one is this many times the other.
	quotaRatio = 1.5
	// A process that leaves under this much of a core unused has to wait for one, since the kernel's
	// work on its packets is not counted as its own.
	leastSpare = 0.5
	// A process is saturated when it uses this share of its quota or of its cores.
	saturatedShare = 0.9
	// Its word for that counts towards a quorum for longer than Freshness, since it is then late with everything.
	// Nor does its next word undo that: the kernel lets a process overdraw a small quota, and then stops it for whole periods.
	saturationLasts = 2 * time.Second
	// A processor is slow once it takes this many times as long as a quorum's. Healthy machines
	// can differ by two, and so can one machine, with the number of clients that it answers.
	costRatio = 3
)

// A Processor is what the operating system says of a replica's processors. Zero means unknown.
type Processor struct {
	// Limit is the process's CPU quota in cores, or zero if it has none.
	Limit float64
	// Used is how many cores it has lately used.
	Used float64
	// Cores is how many it may run on.
	Cores float64
}

// HasRoom reports whether two fifths of the processors' time is known to be unused. With less, a thread that is woken often waits for a core.
func (p Processor) HasRoom() bool {
	const mostUsed = 0.6
	return p.Used < mostUsed*min(cmp.Or(p.Limit, p.Cores), p.Cores)
}

// Capacity is what a replica says of its own processors and link.
type Capacity struct {
	Processor
	// Cost is the time that it takes to apply one command. Every replica applies the same ones, so
	// this compares directly, and shows a processor that is slow although the kernel sees nothing.
	Cost time.Duration
	Link uplink.Figures
}

// throttling is the delay that a replica's quota or its few cores explain, if the others have no more. It is never
// over one period, so that a replica's own word cannot shield it for long.
func throttling(c, usual Capacity) time.Duration {
	// Use comes in bursts, so a process meets its quota well before its average does.
	nearQuota := c.Limit > 0 && c.Used >= c.Limit/2
	sharedQuota := usual.Limit > 0 && usual.Limit < quotaRatio*c.Limit
	outOfCores := c.Cores > 0 && c.Cores-c.Used < leastSpare
	sharedCores := usual.Cores > 0 && usual.Cores < quotaRatio*c.Cores
	if nearQuota && sharedQuota || outOfCores && sharedCores {
		return QuotaPeriod
	}
	return 0
}

// HasLowerCapacity reports whether id has a smaller quota than a quorum has, or a link that proved narrow when it led.
// That may be enough for a follower, which then has no verdict, and still too little for a leader.
func (d *Detector) HasLowerCapacity(id uint64) bool {
	return d.HasLowerQuota(id) || d.foundNarrow(id) || d.Narrow(id)
}

// Starved reports whether id says that it has used up a quota that is smaller than a quorum's.
func (d *Detector) Starved(id uint64) bool {
	return d.HasLowerQuota(id) && d.member(id).report.usedUp()
}

// HasLowerQuota reports whether id has a smaller CPU quota than a quorum has.
func (d *Detector) HasLowerQuota(id uint64) bool {
	quota := d.member(id).report.Limit
	usual := d.usualBound(func(p Processor) float64 { return p.Limit })
	return quota > 0 && (usual == 0 || usual >= quotaRatio*quota)
}

// usedUp reports whether the process uses nearly all the processor time that it may.
func (p Processor) usedUp() bool {
	atQuota := p.Limit > 0 && p.Used >= saturatedShare*p.Limit
	atCores := p.Cores > 0 && p.Used >= saturatedShare*p.Cores
	return atQuota || atCores
}

// Saturated reports whether the load uses up a member's processors. If those are worse than a quorum's
// they may be used up at any load, and that shows nothing about the cluster.
func (d *Detector) Saturated(id uint64) bool {
	m := d.member(id)
	return m.report.usedUp() && !d.worseProcessor(m)
}

func (d *Detector) worseProcessor(m *member) bool {
	return m.cost.tripped(d.updated) || d.HasLowerQuota(m.id)
}

func (d *Detector) noteSaturation(m *member, now time.Duration) {
	switch {
	case !m.report.usedUp():
	case d.worseProcessor(m):
		m.saturatedUntil = 0
	default:
		m.saturatedUntil = now + saturationLasts
	}
}

// MostSaturated reports whether a quorum has lately been, with this replica among it.
func (d *Detector) MostSaturated() bool {
	saturated := 0
	for _, m := range d.members {
		if d.updated < m.saturatedUntil {
			saturated++
		}
	}
	return saturated >= d.quorum && d.updated < d.self.saturatedUntil
}

// usualCapacity returns the quota, the cores and the cost that a quorum has, or betters.
func (d *Detector) usualCapacity() (usual Capacity) {
	usual.Cost = d.usual(func(m *member) time.Duration { return m.report.Cost })
	usual.Limit = d.usualBound(func(p Processor) float64 { return p.Limit })
	usual.Cores = d.usualBound(func(p Processor) float64 { return p.Cores })
	return usual
}

// usualBound returns the greatest bound that a quorum has, or betters. Zero means none.
func (d *Detector) usualBound(of func(Processor) float64) float64 {
	bounds := make([]float64, 0, 8)
	for _, m := range d.members {
		if bound := of(m.report.Processor); bound > 0 {
			bounds = append(bounds, bound)
		}
	}
	slices.Sort(bounds)
	if i := len(d.members) - d.quorum; i >= 0 && i < len(bounds) {
		return bounds[i]
	}
	return 0
}

const (
	// lateWindow is how long, at least, a delay of the loop is reported.
	lateWindow = 500 * ms
	// The cost is the median of costSamples, each of at least commandsASample.
	commandsASample = 16
	costSamples     = 31
	// costLasts is how long a cost may take to measure, and how long it holds. Replicas compare only
	// while they time much the same commands.
	costLasts = 3 * time.Second
)

// A Meter measures a replica's own loop. The zero value is ready for use.
type Meter struct {
	cost       time.Duration
	costUntil  time.Duration
	costsFrom  time.Duration // when the samples in hand were begun
	worst      recentMax
	costs      [costSamples]time.Duration
	costsTaken int
	commands   int // of the sample being taken
	took       time.Duration
}

// Late records that the loop ran so much later than it had asked to.
func (m *Meter) Late(by, now time.Duration) {
	m.worst.observe(by, lateWindow, now)
}

// Applied records the time that some commands took to apply.
func (m *Meter) Applied(commands int, took, now time.Duration) {
	if commands == 0 {
		return
	}
	if now-m.costsFrom > costLasts {
		m.costsFrom, m.costsTaken, m.commands, m.took = now, 0, 0, 0
	}
	m.commands += commands
	m.took += took
	if m.commands >= commandsASample {
		m.costs[m.costsTaken%costSamples] = m.took / time.Duration(m.commands)
		m.costsTaken++
		m.commands, m.took = 0, 0
		if m.costsTaken%costSamples == 0 {
			slices.Sort(m.costs[:])
			m.cost, m.costUntil, m.costsFrom = m.costs[costSamples/2], now+costLasts, now
		}
	}
}

// Worst is the longest that the loop has been late in about the last second.
func (m *Meter) Worst(now time.Duration) time.Duration { return m.worst.value(lateWindow, now) }

// Cost is the time that it has lately taken to apply a command. It is a median, so that being stopped
// in the middle of a batch does not pass for a slow processor. It is zero if too few have come lately to tell.
func (m *Meter) Cost(now time.Duration) time.Duration {
	if now >= m.costUntil {
		return 0
	}
	return m.cost
}
