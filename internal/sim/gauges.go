package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/health"
)

// usageEvery is how often a process looks at what it has used, as a server reads its cgroup.
const usageEvery = 200 * time.Millisecond

// gauges is what a process can learn of its own speed.
type gauges struct {
	// Without Hardware, the stopwatch runs only while entries are applied.
	stopwatch time.Duration
	timedTo   uint64 // the last entry that it covers

	usage               health.Processor
	usageAt, usedBefore time.Duration
}

// Usage is as of the last full period of usageEvery. It is zero without Hardware.
func (p *process) Usage() health.Processor {
	span := p.c.now - p.usageAt
	if p.threads == nil || span < usageEvery {
		return p.usage
	}
	used := p.Cores.Used()
	p.usage = health.Processor{Limit: p.Cores.Quota, Used: float64(used-p.usedBefore) / float64(span)}
	p.usageAt, p.usedBefore = p.c.now, used
	return p.usage
}

// Elapsed is a stopwatch which, unlike the time given to Step, goes on while entries are applied.
// On Hardware it includes any stop that falls in the middle of that.
func (p *process) Elapsed() time.Duration {
	if p.threads != nil {
		p.chargeApplying()
		return p.loopClock()
	}
	applied, _ := p.store.Applied()
	if applied > p.timedTo {
		p.stopwatch += time.Duration(float64(applied-p.timedTo) * float64(inputCost) * p.CPU)
	}
	p.timedTo = applied
	return p.stopwatch
}
