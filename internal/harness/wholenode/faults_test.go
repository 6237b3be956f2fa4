package wholenode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/wholenode/memnet"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	ms     = time.Millisecond
	relays = 2
	rounds = 6
)

// A shape is what a seed fixes for a whole run.
type shape struct {
	// In a mild run, a majority of the replicas and one relay are always sound, and all recover between rounds of faults.
	// Clients that can reach those must then lose no lease, and Steadyhand's must fail no call.
	// Other runs have any faults at once, and promise only right answers and recovery at the end.
	Mild              bool
	Replicas          int
	Latency, SyncTime time.Duration
	WindowBytes       int
	ShortLog          bool
	TLS, Users        bool
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func drawShape(r *rand.Rand) shape {
	return shape{
		Mild: r.IntN(3) == 0, Replicas: pick(r, 3, 5), Latency: pick(r, ms/10, ms/10, ms), SyncTime: pick(r, ms/5, 2*ms),
		WindowBytes: pick(r, 128<<10, 4<<20), ShortLog: r.IntN(3) > 0, TLS: r.IntN(4) == 0, Users: r.IntN(3) == 0,
	}
}

// A fault begins to afflict a machine, and returns how to mend it. It draws its details from r.
type fault struct {
	name  string
	begin func(c *cluster, m *machine, r *rand.Rand) (mend func())
}

// A step is one fault of a round.
type step struct {
	fault
	after  time.Duration // the previous step
	target int           // among the servers, counted so that the replica that leads at the start of the round is 0
	seed   uint64
}

// A round begins some faults, holds them, and then mends them in the same order.
type round struct {
	steps      []step
	hold, rest time.Duration
}

var (
	// processFaults and networkFaults suit any server.
	processFaults = []fault{
		{"kill", down((*cluster).kill)},
		{"power cut", down((*cluster).powerOff)},
		{"stop", down((*cluster).stop)},
		{"kill and restart", func(c *cluster, m *machine, _ *rand.Rand) func() {
			c.kill(m)
			c.start(m)
			return func() {}
		}},
	}
	networkFaults = []fault{
		{"cut off", spoil(touching, cut)},
		{"cut off from the replicas", spoil(toReplicas, cut)},
		{"deaf", spoil(inbound, cut)},
		{"mute", spoil(outbound, cut)},
		{"one link cut", spoil(oneLink, cut)},
		{"late packets", spoil(touching, late)},
		{"late packets from the replicas", spoil(toReplicas, late)},
		{"narrow link", spoil(outbound, narrow)},
		{"stalled output", stall(outbound)},
		{"stalled input", stall(inbound)},
		{"resets", resets},
	}
	diskFaults = []fault{
		{"slow disk", slowDisk},
		{"slow disk", slowDisk},
		{"full disk", fullDisk},
		{"failed sync", failedSync},
		{"empty disk", loseDisk(false)},
		{"old disk", loseDisk(true)},
	}
	// clusterFaults ignore their machine, and are not for mild runs.
	clusterFaults = []fault{
		{"power cut of all replicas", allDown((*cluster).powerOff)},
		{"power cut of all replicas", allDown((*cluster).powerOff)},
		{"kill of all replicas", allDown((*cluster).kill)},
		{"partition, clients included", partition},
		{"resets everywhere", func(c *cluster, _ *machine, r *rand.Rand) func() { return resetOften(c, everywhere, r) }},
		{"stalls everywhere", stall(func(*cluster, *machine, *rand.Rand) memnet.Match { return everywhere })},
	}
)

// drawRounds aims about a third of the replicas' faults at the leader.
func drawRounds(r *rand.Rand, s shape) (plan []round) {
	for range rounds {
		next := round{hold: pick(r, 50*ms, 500*ms, 2*time.Second, 5*time.Second), rest: pick(r, 0, 200*ms, 2*time.Second)}
		add := func(target int, kinds ...[]fault) {
			next.steps = append(next.steps, step{pick(r, pick(r, kinds...)...), pick(r, 0, 20*ms, 300*ms, time.Second), target, r.Uint64()})
		}
		victims, most := r.Perm(s.Replicas), s.Replicas
		if i := slices.Index(victims, 0); r.IntN(3) == 0 {
			victims[0], victims[i] = 0, victims[0]
		}
		if s.Mild {
			most = s.Replicas / 2
			next.hold *= 3 // which can outlast a lease
		}
		for _, victim := range victims[:1+r.IntN(min(most, 3))] {
			add(victim, processFaults, networkFaults, networkFaults, diskFaults)
		}
		if r.IntN(2) == 0 {
			add(s.Replicas+r.IntN(relays), processFaults, networkFaults)
		}
		if !s.Mild && r.IntN(2) == 0 {
			add(0, clusterFaults)
		}
		r.Shuffle(len(next.steps), func(i, j int) { next.steps[i], next.steps[j] = next.steps[j], next.steps[i] })
		plan = append(plan, next)
	}
	return plan
}

func (c *cluster) play(r round) {
	first := max(slices.Index(c.replicas, c.leader()), 0)
	targets := slices.Concat(c.replicas[first:], c.replicas[:first], c.relays)
	c.notef("the leader seems to be %s", targets[0].name)
	if m := pick(c.rand, c.replicas...); m.olderDisk == nil || c.rand.IntN(2) == 0 {
		m.olderDisk = m.disk.mem.Clone()
	}
	var mends []func()
	for _, s := range r.steps {
		time.Sleep(s.after)
		c.notef("FAULT at %s: %s", targets[s.target].name, s.name)
		c.count("fault: " + s.name)
		mends = append(mends, s.begin(c, targets[s.target], rand.New(rand.NewPCG(s.seed, 0))))
	}
	time.Sleep(r.hold)
	for i, s := range r.steps {
		c.notef("mending %s: %s", targets[s.target].name, s.name)
		mends[i]()
		time.Sleep(s.after / 2)
	}
}

func down(end func(*cluster, *machine)) func(*cluster, *machine, *rand.Rand) func() {
	return func(c *cluster, m *machine, _ *rand.Rand) func() {
		end(c, m)
		return func() { c.start(m) }
	}
}

// allDown first slows every disk, so that there are unsynced writes to lose.
func allDown(end func(*cluster, *machine)) func(*cluster, *machine, *rand.Rand) func() {
	return func(c *cluster, _ *machine, r *rand.Rand) func() {
		slowness := pick(r, 20*ms, 200*ms)
		for _, m := range c.replicas {
			defer m.disk.slow(slowness)()
		}
		time.Sleep(300 * ms)
		for _, m := range c.replicas {
			end(c, m)
		}
		return func() {
			for _, m := range c.replicas {
				c.start(m)
			}
		}
	}
}

func slowDisk(c *cluster, m *machine, r *rand.Rand) func() {
	slowness := pick(r, 30*ms, 400*ms, time.Hour)
	c.notef("  by %v", slowness)
	return m.disk.slow(slowness)
}

func fullDisk(_ *cluster, m *machine, _ *rand.Rand) func() {
	mem := m.disk.mem
	mem.SetCapacity(mem.Used() + 1)
	return func() { mem.SetCapacity(0) }
}

// failedSync may make the replica exit. It is then started again, as by a supervisor.
func failedSync(c *cluster, m *machine, _ *rand.Rand) func() {
	if p := m.process; p != nil {
		p.mayExit.Store(true)
		p.mount.failSync.Store(true)
	}
	return func() {
		c.kill(m)
		c.start(m)
	}
}

// loseDisk is a mere power cut if a minority's disks are lost already, since the promises end there.
func loseDisk(old bool) func(*cluster, *machine, *rand.Rand) func() {
	return func(c *cluster, m *machine, r *rand.Rand) func() {
		lost := 1
		for _, other := range c.replicas {
			if other.lostDisk = other.lostDisk && !c.status(other).GetServing(); other.lostDisk && other != m {
				lost++
			}
		}
		if r.IntN(2) == 0 {
			c.notef("  with its run record")
			c.kill(m)
		} else {
			c.powerOff(m)
		}
		switch {
		case 2*lost > len(c.replicas):
			c.notef("  spared, since too many disks are lost")
		case old && m.olderDisk != nil:
			m.disk.mem, m.lostDisk = m.olderDisk.Clone(), true
			m.disk.mem.Crash(r)
		default:
			m.disk.mem, m.lostDisk = vfs.NewMem(), true
		}
		return func() { c.start(m) }
	}
}

// A paths function chooses the paths that a machine's fault affects.
type paths func(c *cluster, m *machine, r *rand.Rand) memnet.Match

func everywhere(from, to string) bool { return from != operatorHost && to != operatorHost }

func inbound(_ *cluster, m *machine, _ *rand.Rand) memnet.Match {
	return func(from, to string) bool { return to == m.host && everywhere(from, to) }
}

func outbound(_ *cluster, m *machine, _ *rand.Rand) memnet.Match {
	return func(from, to string) bool { return from == m.host && everywhere(from, to) }
}

func touching(_ *cluster, m *machine, _ *rand.Rand) memnet.Match {
	return func(from, to string) bool { return (from == m.host || to == m.host) && everywhere(from, to) }
}

func between(m *machine, others ...*machine) memnet.Match {
	return func(from, to string) bool {
		return slices.ContainsFunc(others, func(o *machine) bool { return from == m.host && to == o.host || from == o.host && to == m.host })
	}
}

func toReplicas(c *cluster, m *machine, _ *rand.Rand) memnet.Match { return between(m, c.replicas...) }

func oneLink(c *cluster, m *machine, r *rand.Rand) memnet.Match {
	other := pick(r, slices.DeleteFunc(slices.Clone(c.replicas), func(o *machine) bool { return o == m })...)
	c.notef("  to %s", other.name)
	return between(m, other)
}

func cut(*rand.Rand) memnet.Trouble    { return memnet.Trouble{Cut: true} }
func late(r *rand.Rand) memnet.Trouble { return memnet.Trouble{Delay: pick(r, 20*ms, 150*ms, 600*ms)} }
func narrow(r *rand.Rand) memnet.Trouble {
	return memnet.Trouble{BytesASecond: pick(r, 10_000, 200_000)}
}

func spoil(where paths, how func(*rand.Rand) memnet.Trouble) func(*cluster, *machine, *rand.Rand) func() {
	return func(c *cluster, m *machine, r *rand.Rand) func() {
		trouble := how(r)
		if !trouble.Cut {
			c.notef("  %+v", trouble)
		}
		return c.network.Spoil(where(c, m, r), trouble)
	}
}

func stall(where paths) func(*cluster, *machine, *rand.Rand) func() {
	return func(c *cluster, m *machine, r *rand.Rand) func() {
		odds, deliver := pick(r, 0.3, 1), r.IntN(2) == 0
		c.notef("  odds %v, delivered in the end: %v", odds, deliver)
		end := c.network.Stall(where(c, m, r), odds)
		return func() { end(deliver) }
	}
}

func resets(c *cluster, m *machine, r *rand.Rand) func() { return resetOften(c, touching(c, m, r), r) }

func resetOften(c *cluster, where memnet.Match, r *rand.Rand) (mend func()) {
	every, stop := pick(r, 50*ms, 400*ms), make(chan struct{})
	c.notef("  every %v", every)
	go func() {
		for {
			c.network.Reset(where, 0.2)
			select {
			case <-stop:
				return
			case <-time.After(every):
			}
		}
	}()
	return func() { close(stop) }
}

func partition(c *cluster, _ *machine, r *rand.Rand) func() {
	var side []string
	for _, m := range c.servers() {
		side = append(side, m.host)
	}
	for i := range clientKinds {
		side = append(side, clientHost(i))
	}
	side = slices.DeleteFunc(side, func(string) bool { return r.IntN(2) == 0 })
	c.notef("  one side is %s", strings.Join(side, " "))
	return c.network.Spoil(func(from, to string) bool {
		return everywhere(from, to) && slices.Contains(side, from) != slices.Contains(side, to)
	}, memnet.Trouble{Cut: true})
}

func clientHost(i int) string { return fmt.Sprint("10.0.2.", i+1) }
