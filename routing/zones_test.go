package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A zonedRig is a router in the zone "a", whose endpoints tell their zones only once they are connected, as relays do.
type zonedRig struct {
	rig
	zones string // a letter for each endpoint
	slow  []uint64
	dials int
}

func newZonedRig(seed uint64, zones string) *zonedRig {
	r := &zonedRig{zones: zones}
	r.Router = New[int](Config{Connections: 2, DialTimeout: 2 * time.Second, Zone: "a"}, rand.New(rand.NewPCG(seed, 2)))
	for i := range zones {
		r.Add(i)
	}
	r.run(5 * time.Minute)
	return r
}

func (r *zonedRig) run(lasts time.Duration) {
	for end := r.now + lasts; r.now < end; r.now += time.Second {
		r.dials += len(r.Plan(r.now).Dial)
		for _, e := range append([]*Endpoint[int](nil), r.endpoints...) {
			r.Noticed(e, Notice{Member: uint64(e.Value + 1), Serving: true, HasLeader: true, Zone: r.zones[e.Value : e.Value+1], Slow: r.slow}, r.now)
		}
		r.dials += len(r.Plan(r.now).Dial)
	}
}

// send makes calls that are not answered, and returns the zone of each.
func (r *zonedRig) send(calls int) (zones string) {
	for id := range calls {
		c := new(Call[int])
		r.Begin(c, uint64(id+1), Read, 0)
		to, _ := r.Route(c, r.now, nil)
		zones += r.zones[to.Value : to.Value+1]
	}
	return zones
}

func TestAClientFindsItsZoneAndKeepsASecondConnectionElsewhere(t *testing.T) {
	firsts := map[int]int{}
	for seed := range uint64(100) {
		r := newZonedRig(seed, "aabbbccc")
		firsts[r.Primary().Value]++
		if got := r.send(40); got[:16] != "aaaaaaaaaaaaaaaa" || got[17] == 'a' || len(r.connected) != 2 {
			t.Fatalf("seed %d: with %d connections, the calls went to %s", seed, len(r.connected), got)
		}
	}
	if len(firsts) != 2 || firsts[0] < 35 || firsts[1] < 35 {
		t.Errorf("the clients' first choices were %v", firsts)
	}
}

func TestAClientLeavesItsZoneWhileThatIsSlow(t *testing.T) {
	r := newZonedRig(1, "abc")
	r.slow = []uint64{1}
	if r.run(time.Second); r.Primary().Value == 0 {
		t.Error("it stayed")
	}
	r.slow = nil
	if r.run(2 * time.Minute); r.Primary().Value != 0 {
		t.Error("it did not return")
	}
}

func TestAClientWithNoEndpointInItsZoneStopsLooking(t *testing.T) {
	r := newZonedRig(1, "bbcc")
	before := r.dials
	if r.run(time.Hour); r.dials != before {
		t.Errorf("it dialled %d times more", r.dials-before)
	}
}
