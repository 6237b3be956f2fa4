package scenario

import (
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim"
)

// A Kind is a way to be slow. It gives a fault's Amount its unit.
type Kind uint8

const (
	// Fsync adds so many milliseconds to each sync.
	Fsync Kind = iota
	// Quota leaves the process so many cores, as its cgroup shows.
	Quota
	// Slowdown multiplies the time that work takes, and the kernel shows nothing.
	Slowdown
	// Loss drops this percentage of segments both ways, clients' included.
	Loss
	// Bandwidth limits what the machine sends to so many Mbit/s.
	Bandwidth
	// Freeze stops the process.
	Freeze
	// Delay adds so many milliseconds to all that the machine sends, to clients too.
	Delay
	// Throughput limits the disk to so many MB/s.
	Throughput
)

var kindFormats = [...]string{
	Fsync: "fsync +%g ms", Quota: "quota %g cores", Slowdown: "%gx slower", Loss: "loss %g%%",
	Bandwidth: "%g Mbit/s", Delay: "delay %g ms", Throughput: "disk %g MB/s",
}

// A Target is a role, which picks a machine when a fault begins.
type Target uint8

const (
	// Leader is whoever leads then. If that one has a fault already, a follower is taken instead.
	Leader Target = iota
	// Follower is any other voter that has no fault.
	Follower
	// Same is the machine that the first fault struck.
	Same
	// Heir is the machine that takes over from the first fault's. It is struck as it does.
	Heir
	// Seated is the machine in the fault's Seat.
	Seated
)

// A Fault makes one machine slow for a time.
type Fault struct {
	At, For time.Duration
	Target  Target
	Kind    Kind
	Amount  float64
	// On and Off, if not zero, make it intermittent.
	On, Off time.Duration

	Seat Seat
	// Out and In, unless both are empty, confine Delay, Loss or Bandwidth to the paths to and from those seats.
	Out, In []Seat
	// Apart gives each of those paths a queue of its own, as a proxy does.
	Apart bool
}

func (f Fault) String() string {
	text := [...]string{Leader: "leader ", Follower: "follower ", Same: "the same one ", Heir: "its heir ", Seated: f.Seat.String() + " "}[f.Target]
	if f.Kind == Freeze {
		text += "frozen"
	} else {
		text += fmt.Sprintf(kindFormats[f.Kind], f.Amount)
	}
	if f.partial() {
		text += fmt.Sprintf(" to %v from %v", f.Out, f.In)
	}
	if f.On > 0 {
		text += fmt.Sprintf(", on %v and off %v", f.On, f.Off)
	}
	return text
}

func (r *run) planFaults() {
	c := r.cluster
	r.Victims = make([]int, len(r.Faults))
	for i, f := range r.Faults {
		var begin func()
		begin = func() {
			if f.Target == Heir && r.index(r.leader) == r.Victims[0] {
				if f.At, f.For = f.At+ms, f.For-ms; f.For > 0 {
					c.After(ms, begin)
				}
				return
			}
			m := r.victim(f)
			r.Victims[i] = r.index(m)
			r.faultyUntil[r.index(m)] = f.At + f.For
			on := f.For
			if f.On > 0 {
				on = f.On
			}
			for at := time.Duration(0); at < f.For; at += on + f.Off {
				c.After(at, func() { r.inject(f, m, min(on, f.For-at)) })
			}
		}
		c.After(f.At, begin)
	}
	for at := r.HandOverFrom; r.HandOverEvery > 0 && at < r.Lasts; at += r.HandOverEvery {
		c.After(at, func() {
			r.handedOver = true
			r.leader.MoveLeader(r.choose(Follower))
		})
	}
}

func (r *run) victim(f Fault) *sim.Machine {
	if f.Target == Seated {
		return r.seated(f.Seat)
	}
	return r.choose(f.Target)
}

func (r *run) choose(target Target) *sim.Machine {
	healthy := func(m *sim.Machine) bool { return r.faultyUntil[r.index(m)] <= r.now() }
	if (target == Leader || target == Heir) && healthy(r.leader) {
		return r.leader
	}
	if target == Same {
		return r.cluster.Machines[r.Victims[0]]
	}
	for {
		m := r.cluster.Machines[r.rand.IntN(replicas+r.Standbys)]
		if m != r.leader && healthy(m) && !m.Member().Learner {
			return m
		}
	}
}

// inject applies a fault for one stretch.
func (r *run) inject(f Fault, m *sim.Machine, lasts time.Duration) {
	if f.partial() {
		setFor(r.cluster, lasts, &m.Card.Out, r.paths(f, f.Out))
		setFor(r.cluster, lasts, &m.Card.In, r.paths(f, f.In))
		return
	}
	switch f.Kind {
	case Fsync:
		setFor(r.cluster, lasts, &m.Fsync, m.Fsync+time.Duration(f.Amount*float64(ms)))
	case Quota:
		setFor(r.cluster, lasts, &m.Cores.Quota, f.Amount)
	case Slowdown:
		setFor(r.cluster, lasts, &m.Cores.Slowdown, f.Amount)
	case Loss:
		setFor(r.cluster, lasts, &m.Card.Loss, f.Amount/100)
	case Bandwidth:
		setFor(r.cluster, lasts, &m.Card.BytesASecond, f.Amount*1e6/8)
	case Delay:
		setFor(r.cluster, lasts, &m.Card.Delay, time.Duration(f.Amount*float64(ms)))
	case Throughput:
		setFor(r.cluster, lasts, &m.DiskBytesASecond, f.Amount*1e6)
	case Freeze:
		m.Pause(lasts)
	}
}

// setFor changes a setting, and puts it back just before anything else that is due at the end.
func setFor[T any](c *sim.Cluster, lasts time.Duration, setting *T, value T) {
	before := *setting
	*setting = value
	c.After(lasts-1, func() { *setting = before })
}
