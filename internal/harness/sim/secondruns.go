package sim

import (
	"io"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// SeedWithSecondRuns gives a minority of the members a second machine each, and starts them there while their first
// processes still run. The faults cost no other disk. At the end the second machines go, and the first must serve again.
func SeedWithSecondRuns(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	cfg.Replicas, cfg.TrustDisk = min(max(cfg.Replicas, 3), 5), false
	cfg.Doubles = cfg.Replicas / 2
	return play(cfg, trace, verbose, func(c *Cluster) {
		c.RunUntil(patience, c.Whole)
		x := newChaos(c)
		x.end = c.now + 12*time.Second
		x.kinds = slices.DeleteFunc(x.kinds, func(f fault) bool {
			return !slices.Contains(harmlessFaults, f.name) && !slices.Contains([]string{"power cut", "power cut for all", "kill most"}, f.name)
		})
		for range 1 + len(x.kinds)/3 {
			x.kinds = append(x.kinds, fault{"second run", (*chaos).changeRuns})
		}
		x.run()
		for _, m := range c.doubles() {
			m.PowerOff()
		}
		c.Finish()
	})
}

func (c *Cluster) doubles() []*Machine { return c.Machines[len(c.Machines)-c.cfg.Doubles:] }

// pairWith makes one of the doubles a second machine for m's member.
func (m *Machine) pairWith(double *Machine) {
	double.id, double.name, double.double, m.double = m.id, m.name, m, double
}

func (c *Cluster) setCuts(cut func(from, to *Machine) bool) {
	for _, from := range c.Machines {
		for _, to := range c.Machines {
			c.Link(from, to).Cut = cut(from, to)
		}
	}
}

// reachedFrom returns the machine that gets a message for m's member. As in package peer, the
// connections that another process has made serve when the one at the member's address does not answer.
func (m *Machine) reachedFrom(sender *Machine) *Machine {
	if m == nil || m.double == nil {
		return m
	}
	if m.moved {
		m = m.double
	}
	if m.process == nil || m.c.Link(sender, m).Cut {
		return m.double
	}
	return m
}

// changeRuns cuts a member's process off, so that its other machine can take over. Once that serves, the network splits between the two.
func (x *chaos) changeRuns(_ *Machine, _ time.Duration) {
	i := x.rand.IntN(x.cfg.Doubles)
	first, second := x.Machines[i], x.doubles()[i]
	first.pairWith(second)
	first.moved = x.chance(0.5)
	if second.Status().Applied > first.Status().Applied {
		first, second = second, first
	}
	if second.process == nil && x.chance(0.7) {
		second.Replace(pick(x.rand, vfs.NewMem(), first.copyDisk(first.Disk)))
		second.chainless = append(second.chainless, first.chainless...)
	}
	second.Start()
	if x.chance(0.3) { // so that it is cut off with only its record's word
		x.killMost(nil, time.Millisecond)
		x.RunUntil(time.Second, func() bool { return first.process != nil && first.process.witness.resumed })
	}
	x.setCuts(func(from, to *Machine) bool { return (from == first || to == first) && x.chance(0.9) })
	committed := uint64(len(x.ledger.committed))
	if x.RunUntil(3*time.Second, func() bool { return second.Status().Serving && second.Status().Applied > committed }) {
		x.Reached["a second run took over"]++
	}
	x.Run(pick(x.rand, 0, 0, x.upTo(time.Second)))
	sides := x.rand.Uint64()&^(1<<first.index) | 1<<second.index
	x.setCuts(func(from, to *Machine) bool { return sides>>from.index&1 != sides>>to.index&1 })
	x.trace("--", "machine %d took over from %d, and the sides are %b", second.index, first.index, sides&(1<<len(x.Machines)-1))
	if witness := pick(x.rand, x.Members()...); x.chance(0.5) {
		witness.Kill()
		witness.Start()
	}
	x.Run(x.upTo(4 * time.Second))
	x.setCuts(func(_, _ *Machine) bool { return false })
}
