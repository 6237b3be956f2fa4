package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestALoneCallWithNoHedgeLeftLeavesAFrozenReplicaByPing(t *testing.T) {
	r := &rig{Router: New[int](Config{Connections: All, DialTimeout: time.Second, AsksByPing: true}, rand.New(rand.NewPCG(1, 2)))}
	r.Add(0)
	r.Add(1)
	r.complete(r.Plan(r.now))
	r.Plan(r.now)
	r.tokens = 0
	var call Call[int]
	r.Begin(&call, 1, Write, 0)
	frozen, _ := r.Route(&call, r.now, nil)
	for ; r.now < 4*pingTimeout; r.now += time.Millisecond {
		for _, e := range r.Plan(r.now).Ping {
			if e != frozen {
				r.Heard(e, r.now)
			}
		}
		if to, _ := r.Route(&call, r.now, nil); to != nil {
			return
		}
	}
	t.Errorf("after %v it has sent no other copy", r.now)
}
