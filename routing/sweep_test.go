package routing

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A tier is one client's endpoints, of which all answer until the test says otherwise.
type tier struct {
	*Router[int]
	now   time.Duration
	state func(*Endpoint[int]) (n Notice, answers bool)
	dials map[int]int
}

func newTier(size int, seed uint64) *tier {
	r := &tier{Router: New[int](Config{Connections: 2, DialTimeout: 2 * time.Second}, rand.New(rand.NewPCG(seed, 2)))}
	for i := range size {
		r.Add(i)
	}
	r.state = func(*Endpoint[int]) (Notice, bool) { return Notice{Serving: true, HasLeader: true}, true }
	r.dials = map[int]int{}
	r.runUntil(5*time.Second, func() bool { return false })
	clear(r.dials)
	return r
}

// runUntil returns how long it took for done to hold, or the limit.
func (r *tier) runUntil(limit time.Duration, done func() bool) time.Duration {
	began := r.now
	for ; r.now-began < limit && !done(); r.now += 10 * ms {
		for _, e := range r.endpoints {
			if n, answers := r.state(e); answers && (e.phase == dialing || r.now%time.Second == 0) {
				r.Noticed(e, n, r.now)
			}
		}
		if r.Await(); r.now >= r.Due() {
			for _, e := range r.Plan(r.now).Dial {
				r.dials[e.Value]++
			}
		}
	}
	return r.now - began
}

// B2360. The one that works is the client's last choice. A lease of 10 s may have only two thirds of that left.
func TestAClientFindsTheLastLiveEndpointWellWithinATTL(t *testing.T) {
	for size, limit := range map[int]time.Duration{6: 3 * time.Second, 8: 4 * time.Second, 16: 6500 * ms} {
		for seed := range uint64(20) {
			r := newTier(size, seed)
			live := r.endpoints[size-1]
			r.state = func(e *Endpoint[int]) (Notice, bool) { return Notice{Serving: true, HasLeader: true}, e == live }
			if took := r.runUntil(time.Minute, func() bool { return r.Primary() == live }); took > limit {
				t.Fatalf("among %d endpoints it took %v, and the dials were %v", size, took, r.dials)
			}
		}
	}
}

// B2360
func TestEveryEndpointIsTriedBeforeAnyIsTriedAgain(t *testing.T) {
	for name, answers := range map[string]bool{"silent": false, "cut off from the replicas": true} {
		r := newTier(16, 1)
		r.state = func(*Endpoint[int]) (Notice, bool) { return Notice{}, answers }
		total := 0
		r.runUntil(2*time.Minute, func() bool { return len(r.dials) == 14 })
		for _, n := range r.dials {
			total += n
		}
		if len(r.dials) < 14 || total > 16 {
			t.Errorf("%s: the dials were %v", name, r.dials)
		}
	}
}

func TestALongOutageDrawsFewDials(t *testing.T) {
	r := newTier(16, 1)
	r.state = func(*Endpoint[int]) (Notice, bool) { return Notice{}, false }
	r.runUntil(5*time.Minute, func() bool { return false })
	for endpoint, n := range r.dials {
		if n > 12 {
			t.Errorf("endpoint %d was dialled %d times in five minutes", endpoint, n)
		}
	}
}

// B2461. Every dial succeeds, and shows a relay that is cut off from the replicas, or that reaches only a minority.
func TestAClientPassesEndpointsThatAnswerAndCannotServe(t *testing.T) {
	for _, useless := range []Notice{{}, {Serving: true}} {
		for seed := range uint64(20) {
			r := newTier(8, seed)
			live := r.endpoints[7]
			r.state = func(e *Endpoint[int]) (Notice, bool) {
				if e == live {
					return Notice{Serving: true, HasLeader: true}, true
				}
				return useless, true
			}
			if took := r.runUntil(time.Minute, func() bool { return r.Primary() == live }); took > 3500*ms {
				t.Fatalf("past %+v it took %v, and the dials were %v", useless, took, r.dials)
			}
		}
	}
}
