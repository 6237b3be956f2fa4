package routing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// The balancer leads the first two connections to a replica that freezes after one notice, and the third to another.
func TestAClientBehindOneBalancerLeavesAFrozenReplicaInTime(t *testing.T) {
	r := &rig{Router: New[int](Config{Connections: 2, DialTimeout: 2 * time.Second}, rand.New(rand.NewPCG(1, 2)))}
	r.Add(0)
	r.complete(r.Plan(r.now))
	var renewal Call[int]
	r.Begin(&renewal, 1, Write, 0)
	for redials := 0; redials < 2 && r.now < time.Minute; r.now += 10 * time.Millisecond {
		r.Route(&renewal, r.now, nil)
		redials += len(r.Plan(r.now).Dial)
	}
	var err error
	if r.now > 5*time.Second {
		err = fmt.Errorf("it reached another replica after %v", r.now.Round(time.Second))
	}
	knownbug.Expect(t, "B1360", "after 7s", err)
}
