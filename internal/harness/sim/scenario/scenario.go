// Package scenario measures how five simulated replicas, on processors and links of limited
// capacity, ride out faults under load. It is where the policies for slowness, failover, routing and
// admission are tested together. Every figure is in the real cluster's terms, and the same seed
// gives the same figures on any machine.
package scenario

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
	"github.com/quarrystone/steadyhand/internal/harness/sim"
	"github.com/quarrystone/steadyhand/internal/harness/sim/cpu"
	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

const (
	ms       = time.Millisecond
	replicas = 5
	// DefaultScale leaves 600 commands in a window at full load. A constant of the replica's that is in
	// bytes or commands, and not among its Limits, sees a load that much smaller than the real one.
	DefaultScale = 10
)

// A Scenario is machines, a load and faults. Times count from the start of the load.
type Scenario struct {
	Name     string
	Seed     uint64
	Lasts    time.Duration
	Machines Machines
	Load     load.Config
	Faults   []Fault
	// HandOverEvery, if not zero, is how often an operator moves the leader, from HandOverFrom on.
	HandOverEvery, HandOverFrom time.Duration
	// Scale is as in sim.Hardware. Zero means DefaultScale.
	Scale int
	// Replicas, if not zero, makes a smaller cluster to compare with. It takes no faults.
	Replicas int
	// Standbys are further machines, which may take votes. SwapDelay, if not zero, is how long a voter must first have been slow.
	Standbys  int
	SwapDelay time.Duration
	// ZoneNames are as in sim.Config.Zones.
	ZoneNames []string
}

// Machines describes the hardware between faults. It is the same for every replica.
type Machines struct {
	// Latency is the least time one way, and Jitter the mean of an extra.
	Latency, Jitter time.Duration
	Fsync           time.Duration
	Card            nic.Card
	// DiskBytesASecond, if not zero, limits each disk.
	DiskBytesASecond float64
	// DiskStated says that the replicas are told that limit.
	DiskStated bool
	// LogUncached says that the kernel has no memory to cache the log in, so what peers fetch of it is read from the disk.
	LogUncached bool
	// DiskBytes, if not zero, is the size of each disk. The history then borrows memory, as a server's does, so only the disk limits it.
	DiskBytes int64
	// Memory, if not zero, is each replica's budget beside such a disk, in place of 16 GiB.
	Memory int64
	// Quota, if not zero, is in cores.
	Quota float64
	// Slowdown, if not zero, multiplies the time that all work takes.
	Slowdown float64
	// Pauses stop each replica on its own, and SharedPauses all at once. Steal stops single threads.
	Pauses, SharedPauses, Steal Noise
	// LinkMbit is what the replicas are told that their links can send, if anything.
	LinkMbit int64
	// OldKernel is as in sim.Hardware.
	OldKernel bool
}

// Noise is random stops of a mean length, which take up a share of the time.
type Noise struct {
	Mean  time.Duration
	Share float64
}

// A run is a scenario in progress.
type run struct {
	Result
	cluster *sim.Cluster
	rand    *rand.Rand
	began   time.Duration
	// faultyUntil says when each machine's last injected fault ends.
	faultyUntil []time.Duration
	leader      *sim.Machine
	firstSeat   *sim.Machine // who led when a seat was first named
	term        uint64
	handedOver  bool // an operator has asked for the next change
}

// Run plays the scenario. Trace, if not nil, gets the replicas' logs; with verbose, every message too.
func (s Scenario) Run(trace io.Writer, verbose bool) (*Result, error) {
	s.Scale = cmp.Or(s.Scale, DefaultScale)
	var violation error
	c := sim.New(sim.Config{
		Seed: s.Seed, Replicas: cmp.Or(s.Replicas, replicas), Spares: s.Standbys, Zones: s.ZoneNames,
		Limits: limits(s.Scale, s.Machines), Trace: trace, Verbose: verbose,
		Latency: s.Machines.Latency, Fsync: s.Machines.Fsync,
		Hardware: &sim.Hardware{Scale: s.Scale, Jitter: s.Machines.Jitter, Card: s.Machines.Card, OldKernel: s.Machines.OldKernel, StatedLink: s.Machines.LinkMbit * 1e6 / 8},
		Fail:     func(v sim.Violation) { violation = cmp.Or(violation, error(v)) },
	})
	defer c.Close()
	r := &run{cluster: c, rand: rand.New(rand.NewPCG(s.Seed, 4)), faultyUntil: make([]time.Duration, replicas+s.Standbys)}
	r.Scenario = s
	r.addNoise()
	if !c.RunUntil(time.Minute, c.Whole) {
		return nil, errors.New("the cluster did not form")
	}
	if s.Standbys > 0 {
		c.StartStandbys(s.Standbys)
		c.SetSwaps(&api.SwapRequest{DelayMs: s.SwapDelay.Milliseconds()}, func(error) {})
	}
	r.watchLeader()
	clients, err := load.New(c, s.Load, s.Scale, s.Seed)
	if err != nil {
		return nil, err
	}
	r.Sheet, r.Began, r.began = &clients.Sheet, c.Now(), c.Now()
	for i := range r.Changes {
		r.Changes[i].At -= r.began
	}
	clients.TakeCopies()
	clients.Start(s.Lasts)
	r.planFaults()
	for at := time.Duration(0); at < s.Lasts; at += time.Second {
		r.playSecond(clients)
	}
	clients.Drain()
	r.LeasesLost, r.LeasesNeglected = clients.LeasesLost(), clients.LeasesNeglected()
	return &r.Result, violation
}

// limits are the default ones, for commands that each stand for many.
func limits(scale int, m Machines) replica.Limits {
	l := replica.DefaultLimits()
	for _, bytes := range []*int{
		&l.FrontendBytes, &l.RenewalBytes, &l.BatchBytes, &l.WindowBytes, &l.BacklogBytes, &l.RetainedLogBytes, &l.FetchBytes,
		&l.CopyBytesASecond,
	} {
		*bytes /= scale
	}
	for _, bytes := range []*int64{&l.MinLogBytes, &l.MaxLogBytes, &l.HeavyLogBytesASecond, &l.HistoryBytes, &l.ModestDiskBytesASecond} {
		*bytes /= int64(scale)
	}
	l.LinkBytesASecond = cmp.Or(m.LinkMbit*1e6/8, fanout.ModestLink) / int64(scale)
	if m.DiskStated {
		l.DiskBytesASecond = int64(m.DiskBytesASecond) / int64(scale)
	}
	if m.DiskBytes > 0 {
		memory := cmp.Or(m.Memory, 16<<30)
		l.HistoryBorrows, l.StateBytes, l.CatchUpTailBytes = true, memory/2/int64(scale), int(memory)/8/scale
		return l
	}
	// With 2 GB of state a checkpoint follows a gigabyte of log, and the state here is small.
	l.MinLogBytes = l.MaxLogBytes
	return l
}

func (r *run) addNoise() {
	c, machines := r.cluster, r.Machines
	var shared []*cpu.Pauses
	if n := machines.SharedPauses; n.Share > 0 {
		shared = append(shared, cpu.NewPauses(c, r.rand.Uint64(), n.Mean, n.Share))
	}
	for _, m := range c.Machines {
		m.Cores.Quota, m.Cores.Slowdown = machines.Quota, max(machines.Slowdown, 1)
		m.DiskBytesASecond, m.LogUncached = machines.DiskBytesASecond, machines.LogUncached
		m.Disk.SetCapacity(machines.DiskBytes / int64(r.Scale))
		m.Cores.Pauses = slices.Clone(shared)
		if n := machines.Pauses; n.Share > 0 {
			m.Cores.Pauses = append(m.Cores.Pauses, cpu.NewPauses(c, r.rand.Uint64(), n.Mean, n.Share))
		}
		if n := machines.Steal; n.Share > 0 {
			m.Steal(r.rand.Uint64(), n.Mean, n.Share)
		}
	}
}

func (r *run) now() time.Duration { return r.cluster.Now() - r.began }

func (r *run) index(m *sim.Machine) int { return slices.Index(r.cluster.Machines, m) }

// playSecond lets a second pass, and records what the machines did in it.
func (r *run) playSecond(clients *load.Load) {
	var second Second
	tally := func(sign float64) {
		for i, m := range r.cluster.Machines[:len(r.cluster.Machines)-r.Standbys] {
			second.Cores[i] += sign * m.Cores.Used().Seconds()
			second.SentBytes[i] += sign * float64(m.Card.Sent)
			second.Dropped += int(sign) * m.Card.Dropped
		}
	}
	tally(-1)
	committed := r.leader.Status().Commit
	r.cluster.Run(time.Second)
	tally(+1)
	copy(second.Copies[:], clients.TakeCopies())
	slow := map[uint64]bool{}
	for _, m := range r.cluster.Machines {
		second.Behind = append(second.Behind, m.Status().Applied < committed)
		second.Troubled = second.Troubled || len(m.Status().Troubles) > 0
		second.DiskUsed = max(second.DiskUsed, m.Disk.Used()*int64(r.Scale))
		second.Pending += m.Pending() * r.Scale
		for _, peer := range m.Status().Members {
			if peer.Slow != "" {
				slow[peer.ID] = true
			}
			if peer.Via != 0 {
				second.Detours++
			}
		}
	}
	second.Leader, second.Swaps = r.index(r.leader), r.cluster.Swaps()
	if r.leader != nil {
		second.Obstacle = r.leader.Status().SwapObstacle
	}
	second.Verdicts = len(slow)
	second.InZone, clients.InZone = clients.InZone, 0
	second.HogBytes, clients.HogBytes = clients.HogBytes, 0
	r.Seconds = append(r.Seconds, second)
}

// watchLeader records each change of leader until the load ends, to within a millisecond.
func (r *run) watchLeader() {
	if len(r.Seconds) < int(r.Lasts/time.Second) {
		r.cluster.After(ms, r.watchLeader)
	}
	leader := r.cluster.Leader()
	if leader == nil || leader.Status().Term <= r.term {
		return
	}
	if r.leader != nil {
		change := Change{At: r.now(), From: r.index(r.leader), To: r.index(leader), Cause: Unprovoked}
		switch until := r.faultyUntil[change.From]; {
		case r.handedOver:
			change.Cause = Requested
		case until > 0 && change.At < until+time.Second:
			change.Cause = Provoked
		}
		r.Changes = append(r.Changes, change)
	}
	r.leader, r.term, r.handedOver = leader, leader.Status().Term, false
}
