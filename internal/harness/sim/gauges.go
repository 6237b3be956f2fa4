package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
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

	uplink   uplink.Sample
	uplinkAt time.Duration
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

// Uplink is what the kernel would say of the connections to peers. It is zero without Hardware.
func (p *process) Uplink() uplink.Sample {
	if p.threads == nil || p.clock()-p.uplink.At < linkowner.LookEvery {
		return p.uplink
	}
	before := p.uplinkAt
	p.uplinkAt = p.c.now
	p.uplink = uplink.Sample{At: p.clock(), Peers: len(p.threads.peers) - 1, Load: p.threads.link.look(p.Machine)}
	for _, lanes := range p.threads.peers {
		for _, lane := range lanes {
			p.uplink.Delivered += lane.conn.Delivered()
		}
		if lanes[wire.Log].conn.Holds(before) {
			p.uplink.Waiting++
		}
	}
	return p.uplink
}

func (p *process) setCatchUpDemand(bytesASecond float64) {
	if p.threads != nil {
		p.threads.link.owner.SetCatchUpDemand(bytesASecond * float64(p.c.rack.Scale))
	}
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
