package scenario

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

// A Seat names a machine by its role when the first fault with a seat began, so that several faults can mean the same one.
type Seat uint8

// The seats: the leader, its followers in the order in which they would succeed it, and all the clients.
const (
	L Seat = iota
	A
	B
	C
	D
	Clients
)

func (s Seat) String() string { return [...]string{"L", "A", "B", "C", "D", "clients"}[s] }

func (r *run) seated(s Seat) *sim.Machine {
	if r.firstSeat == nil {
		r.firstSeat = r.leader
	}
	return r.cluster.Machines[(r.index(r.firstSeat)+int(s))%replicas]
}

// paths returns a card's paths to or from the seats, with the fault.
func (r *run) paths(f Fault, seats []Seat) map[*nic.Card]*nic.Path {
	paths := map[*nic.Card]*nic.Path{}
	for _, m := range r.cluster.Machines {
		paths[m.Card] = nil
	}
	faulty := f.path()
	for _, s := range seats {
		if f.Apart {
			faulty = f.path()
		}
		if s == Clients {
			paths[nil] = faulty
		} else {
			paths[r.seated(s).Card] = faulty
		}
	}
	return paths
}

func (f Fault) path() *nic.Path {
	return map[Kind]*nic.Path{
		Delay:     {Delay: time.Duration(f.Amount * float64(ms))},
		Loss:      {Loss: f.Amount / 100},
		Bandwidth: {BytesASecond: f.Amount * 1e6 / 8},
	}[f.Kind]
}

// partial reports whether the fault is confined to some paths.
func (f Fault) partial() bool { return len(f.Out)+len(f.In) > 0 }
