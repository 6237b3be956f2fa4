package sim

import "time"

// usageEvery is how often a process looks at what it has used, as a server reads its cgroup.
const usageEvery = 100 * time.Millisecond

// gauges is what a process can learn of its own speed.
type gauges struct {
	// Without Hardware, the stopwatch runs only while entries are applied.
	stopwatch time.Duration
	timedTo   uint64 // the last entry that it covers

	usage                  Usage
	usageAt                time.Duration
	usedBefore, busyBefore time.Duration
}

// Usage is what the kernel and the loop's own clock say about a process, lately.
type Usage struct {
	// Limit is its quota in cores, or zero, and Used the cores that it used. Steal and slow cores do
	// not show in Limit. Both are zero without Hardware.
	Limit, Used float64
	// LoopBusy is the share of the time in which the loop was in the middle of its work.
	LoopBusy float64
}

// Usage is as of the last full period of usageEvery.
func (p *process) Usage() Usage {
	span := p.c.now - p.usageAt
	if p.threads == nil || span < usageEvery {
		return p.usage
	}
	used, busy := p.Cores.Used(), p.threads.loop.Busy()
	p.usage = Usage{
		Limit:    p.Cores.Quota,
		Used:     float64(used-p.usedBefore) / float64(span),
		LoopBusy: min(1, float64(busy-p.busyBefore)/float64(span)),
	}
	p.usageAt, p.usedBefore, p.busyBefore = p.c.now, used, busy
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
