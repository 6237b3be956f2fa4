package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A fault strikes m, or the cluster, and is over by itself after about d.
type fault struct {
	name   string
	strike func(x *chaos, m *Machine, d time.Duration)
}

var faults = []fault{
	{"power cut", func(_ *chaos, m *Machine, d time.Duration) { m.PowerOff(); m.StartAfter(d) }},
	{"kill", func(_ *chaos, m *Machine, d time.Duration) { m.Kill(); m.StartAfter(d) }},
	{"graceful stop", func(_ *chaos, m *Machine, d time.Duration) { m.Stop(func() { m.StartAfter(d) }) }},
	{"power cut on cue", func(x *chaos, m *Machine, _ time.Duration) { m.Disk.CrashAt(1 + x.rand.IntN(40)) }},
	{"power cut for all", (*chaos).blackout},
	{"wipe", (*chaos).wipe},
	{"rollback", (*chaos).rollBack},
	{"bit flip", (*chaos).flipBit},
	{"loss of a whole minority", (*chaos).loseMinority},
	{"failed fsync", func(_ *chaos, m *Machine, _ time.Duration) { m.Disk.FailNextSync() }},
	{"full disk", (*chaos).fillDisk},
	{"hung disk", func(_ *chaos, m *Machine, d time.Duration) { m.HangDisk(d) }},
	{"hung log", func(x *chaos, m *Machine, d time.Duration) { m.logHungUntil = x.now + d }},
	{"hung checkpoint", func(x *chaos, m *Machine, d time.Duration) { m.filesHungUntil = x.now + d }},
	{"slow disk", (*chaos).slowDisk},
	{"slow processor", (*chaos).slowProcessor},
	{"pause", func(_ *chaos, m *Machine, d time.Duration) { m.Pause(d) }},
	{"isolation", func(x *chaos, m *Machine, d time.Duration) {
		x.sever(d, func(from, to *Machine) bool { return from == m || to == m })
	}},
	{"partition", (*chaos).partition},
	{"one-way partition", (*chaos).oneWay},
	{"partial partition", func(x *chaos, _ *Machine, d time.Duration) {
		x.sever(d, func(_, _ *Machine) bool { return x.chance(0.3) })
	}},
	{"slow network", (*chaos).slowNetwork},
	{"clock jump", (*chaos).jumpClock},
}

// chaos strikes a cluster at random. Each run has only some kinds of fault, so that those
// come often enough to meet each other.
type chaos struct {
	*Cluster
	kinds    []fault
	meanGap  time.Duration
	end      time.Duration
	backups  [][]*vfs.Mem // by machine
	nextJump time.Duration
	// onlySwaps says that the members change in no other way, so that standbys may lose their disks freely.
	onlySwaps bool
}

func newChaos(c *Cluster) *chaos {
	x := &chaos{
		Cluster: c, backups: make([][]*vfs.Mem, len(c.Machines)),
		meanGap: pick(c.rand, 100*time.Millisecond, 300*time.Millisecond, time.Second),
		end:     pick(c.rand, 3*time.Second, 5*time.Second, 10*time.Second),
	}
	for _, i := range c.rand.Perm(len(faults))[:pick(c.rand, 2, 4, 8, len(faults))] {
		x.kinds = append(x.kinds, faults[i])
	}
	if c.cfg.Records {
		x.kinds = append(x.kinds, recordFaults[c.rand.IntN(len(recordFaults)+1):]...)
	}
	if c.cfg.StateDelay > 0 && c.chance(0.5) {
		x.kinds = append(x.kinds, stateStall)
	}
	return x
}

func (x *chaos) run() {
	if x.chance(0.8) { // or else the faults meet the founding
		x.RunUntil(time.Second, x.Whole)
	}
	if x.cfg.Spares > 0 && !x.onlySwaps && x.cfg.Replicas > 1 && x.cfg.Seed%10 == 1 && x.Whole() {
		x.removeWhileVotersAreAway()
	}
	if x.cfg.Spares > 0 && !x.onlySwaps {
		x.changeMembers(pick(x.rand, 100*time.Millisecond, 400*time.Millisecond), pick(x.rand, 1, 3, 3, 3))
	}
	for eagerness := pick(x.rand, 0.1, 0.4, 0.8); x.now < x.end; {
		// Delicate moments are short, so some faults lie in wait for one.
		pounce := x.chance(eagerness)
		x.eventful = nil
		x.RunUntil(x.gap(x.meanGap), func() bool { return x.now >= x.end || pounce && x.eventful != nil })
		switch leader := x.Leader(); {
		case x.now >= x.end:
		case pounce && x.eventful != nil && x.chance(0.7):
			x.strike(x.eventful)
		case leader != nil && x.chance(0.4):
			x.strike(leader)
		default:
			x.strike(pick(x.rand, x.Machines...))
		}
	}
	x.trace("--", "the faults end")
	for _, m := range x.Machines {
		m.Disk.CrashAt(0)
	}
}

func (x *chaos) strike(m *Machine) {
	f := pick(x.rand, x.kinds...)
	d := min(x.upTo(pick(x.rand, 20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond, 5*time.Second)), x.end-x.now)
	x.trace("--", "%s: %s, for %v", f.name, m.name, d)
	x.Reached["fault: "+f.name]++
	f.strike(x, m, d)

	m = pick(x.rand, x.Machines...)
	x.backups[m.index] = append(x.backups[m.index], m.copyDisk(m.Disk))
}

func (x *chaos) blackout(_ *Machine, d time.Duration) {
	for _, m := range x.Machines {
		m.PowerOff()
		m.StartAfter(x.upTo(d / 4))
	}
}

// mayLose reports whether m's disk can be lost with no more than a minority lost at once.
func (x *chaos) mayLose(m *Machine) bool {
	if x.onlySwaps {
		return x.minorityOfVotersLost(m) && x.anotherFounderHasItsDisk(m)
	}
	return m.id != 0 && x.minorityLost(m, x.operator.removals)
}

func (x *chaos) wipe(m *Machine, d time.Duration) {
	if x.mayLose(m) {
		x.Reached["disk wiped"]++
		m.Replace(vfs.NewMem())
		m.StartAfter(d / 4)
	}
}

func (x *chaos) rollBack(m *Machine, d time.Duration) {
	if backups := x.backups[m.index]; len(backups) > 0 && x.mayLose(m) && !x.cfg.TrustDisk {
		x.Reached["disk rolled back"]++
		m.Replace(m.copyDisk(pick(x.rand, backups...)))
		m.StartAfter(d / 4)
	}
}

// flipBit waits for the founding. Before it the other disks are empty, and one damaged disk
// among empty ones looks just like a cluster that has lost a majority, which needs an operator.
func (x *chaos) flipBit(m *Machine, d time.Duration) {
	if x.mayLose(m) && x.Elections() > 0 {
		m.FlipBit()
		m.StartAfter(d / 4)
	}
}

func (x *chaos) loseMinority(m *Machine, d time.Duration) {
	for i := range x.Machines {
		pick(x.rand, x.wipe, x.rollBack, x.rollBack)(x.Machines[(m.index+i)%len(x.Machines)], x.upTo(d))
	}
}

func (x *chaos) fillDisk(m *Machine, d time.Duration) {
	full := m.Disk
	full.SetCapacity(max(1, full.Used()+int64(x.rand.IntN(4096))-2048))
	x.After(d, func() { full.SetCapacity(0) })
}

func (x *chaos) slowDisk(m *Machine, d time.Duration) {
	m.Fsync = x.upTo(pick(x.rand, 30*time.Millisecond, 400*time.Millisecond))
	x.After(d, func() { m.Fsync = x.cfg.Fsync })
}

func (x *chaos) slowProcessor(m *Machine, d time.Duration) {
	m.CPU = pick(x.rand, 30.0, 300, 3000)
	x.After(d, func() { m.CPU = 1 })
}

// sever cuts the chosen links, or else freezes them, so that their messages arrive late.
func (x *chaos) sever(d time.Duration, chosen func(from, to *Machine) bool) {
	freeze := x.chance(0.3)
	for _, from := range x.Machines {
		for _, to := range x.Machines {
			switch l := x.Link(from, to); {
			case from == to || !chosen(from, to):
			case freeze:
				l.FrozenUntil = x.now + d
			default:
				l.Cut = true
				x.After(d, func() { l.Cut = false })
			}
		}
	}
}

func (x *chaos) partition(_ *Machine, d time.Duration) {
	sides := x.rand.Uint64()
	x.sever(d, func(from, to *Machine) bool { return sides>>from.index&1 != sides>>to.index&1 })
}

func (x *chaos) oneWay(m *Machine, d time.Duration) {
	mute := x.chance(0.5)
	x.sever(d, func(from, to *Machine) bool { return mute && from == m || !mute && to == m })
}

func (x *chaos) slowNetwork(m *Machine, d time.Duration) {
	delay, loss := x.upTo(pick(x.rand, 0, 100*time.Millisecond)), pick(x.rand, 0, 0.02, 0.3)
	for _, l := range x.Links(m) {
		l.Delay, l.PacketLoss = delay, loss
		x.After(d, func() { l.Delay, l.PacketLoss = 0, 0 })
	}
}

// jumpClock keeps within what leases assume: that during one, the clocks gain no more than
// half a second between them. A jump of any size counts for that much.
func (x *chaos) jumpClock(m *Machine, _ time.Duration) {
	if x.cfg.Load.LeaseHolders == 0 || x.cfg.Drift == 0 && x.now >= x.nextJump {
		x.nextJump = x.now + (leaseSeconds+1)*time.Second
		x.Reached["clock jumped"]++
		m.JumpClock(x.upTo(pick(x.rand, time.Second, time.Hour)))
	}
}
