package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// behindBalancer connects a client to one address, at which a replica freezes after one notice. The next so many dials reach
// that replica too. It returns when a waiting call went to another, and how many connections are held a minute later.
func behindBalancer(unlucky int) (left time.Duration, held int) {
	r := &rig{Router: New[int](Config{Connections: LeastConnections, DialTimeout: 2 * time.Second}, rand.New(rand.NewPCG(1, 2)))}
	r.Add(0)
	for range Aliases(1) {
		r.AddAlias(0)
	}
	r.complete(r.Plan(r.now))
	var renewal Call[int]
	r.Begin(&renewal, 1, Write, 0)
	r.Route(&renewal, r.now, nil)
	var running []*Endpoint[int]
	for left = Never; r.now < time.Minute; r.now += 10 * time.Millisecond {
		plan := r.Plan(r.now)
		running = slices.DeleteFunc(running, func(e *Endpoint[int]) bool { return e.phase == disconnected })
		for _, e := range plan.Dial {
			if unlucky--; unlucky < 0 {
				running = append(running, e)
			}
		}
		for _, e := range running {
			r.Noticed(e, Notice{Member: 2, Serving: true, HasLeader: true}, r.now)
		}
		if left != Never {
			continue
		}
		if to, _ := r.Route(&renewal, r.now, nil); slices.Contains(running, to) {
			r.Answered(to, 1, &renewal, Final, r.now)
			left = r.now
		}
	}
	return left, len(r.connected)
}

// B1360.
func TestAClientBehindOneBalancerLeavesAFrozenReplicaInTime(t *testing.T) {
	for unlucky := range 5 {
		if left, held := behindBalancer(unlucky); left > 5*time.Second || held != 1 {
			t.Errorf("with %d dials to the frozen replica, it left after %v, and then held %d connections", unlucky, left, held)
		}
	}
}

func TestNoTwinIsDialledBesideAReplicaThatIsSlowOrDown(t *testing.T) {
	r := &rig{Router: New[int](Config{Connections: LeastConnections, DialTimeout: 2 * time.Second}, rand.New(rand.NewPCG(1, 2)))}
	sole := r.Add(0)
	r.AddAlias(0)
	r.complete(r.Plan(r.now))
	var call Call[int]
	r.Begin(&call, 1, Write, 0)
	for ; r.now < time.Minute; r.now += 10 * time.Millisecond {
		if r.now >= 30*time.Second {
			r.Lost(sole, r.now)
		} else if r.now%(2*time.Second) == 0 {
			r.Noticed(sole, Notice{Member: 1, Serving: true, HasLeader: true, Slow: []uint64{1}}, r.now)
		}
		r.Route(&call, r.now, nil)
		if slices.ContainsFunc(r.Plan(r.now).Dial, (*Endpoint[int]).IsAlias) {
			t.Fatalf("a twin was dialled after %v", r.now)
		}
	}
}
