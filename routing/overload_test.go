package routing

import (
	"testing"
	"time"
)

// Replicas that are all overloaded fall behind by turns, so one of them always stands out.
func TestAnUnevenOverloadIsNotAmplified(t *testing.T) {
	eachFleet(t, func(t *testing.T, f *fleet) {
		for at := f.now; at < 10*time.Second; at += 200 * ms {
			f.at(at, func() {
				for i := range f.servers {
					f.servers[i].extra = 30*ms + f.exponential(10*ms)
				}
				f.servers[f.rng.IntN(replicas)].extra = 300 * ms
			})
		}
		copies, _, dials := f.load(6*time.Second, 10*time.Second)
		t.Logf("%.3f copies a call; %d dials", copies, dials)
		if copies > 1.05 {
			t.Error("the clients added to the load")
		}
	})
}

// The clients need half of their processor when all is well. Whatever they send because calls are late makes more calls late.
func TestClientsThatShareAProcessorRecoverFromTwoSlow(t *testing.T) {
	f := newFleet(1000, 20)
	f.distance = ms
	f.run(2 * time.Second)
	f.packetCost = 11 * time.Microsecond
	healthy := f.p99(5*time.Second, 5900*ms)

	start, pings := f.now, f.pings
	f.servers[0].loss, f.servers[1].runs = 0.1, periodic(95*ms, 100*ms)
	f.stall = stopped(start, start+100*ms)
	f.at(start+100*ms, func() { f.verdicts = []uint64{1, 2} })
	copies, _, dials := f.load(start, start+3*time.Second)
	after := f.p99(start+time.Second, start+2*time.Second)
	t.Logf("p99 %v, and %v after a second; %.3f copies a call; %d pings; %d dials", healthy, after, copies, f.pings-pings, dials)
	if after > 2*healthy || dials > 2*len(f.clients) {
		t.Error("the clients kept themselves late")
	}
}

// No verdict helps with a frozen relay, or with a path that only this client has lost.
func TestAnOverloadedClientWithNoHedgesLeftLeavesOnlyAFrozenReplica(t *testing.T) {
	const usual = 40 * ms
	for _, frozen := range []bool{true, false} {
		r := newRig()
		r.tokens = 0
		r.latency[Write] = median{value: usual, calm: 3 * ms, sampledAt: r.now}
		began := r.now
		var stuck Call[int]
		r.Begin(&stuck, 1, Write, 0)
		first, lookAt := r.Route(&stuck, began, nil)
		for stuck.Copies() == 1 && lookAt < began+500*ms {
			r.now = lookAt
			_, lookAt = r.Route(&stuck, r.now, nil)
			for _, e := range r.Plan(r.now).Ping {
				if e != first || !frozen {
					r.Heard(e, r.now+ms)
				}
			}
		}
		if hedged := stuck.Copies() > 1; hedged != frozen {
			t.Errorf("frozen: %v; hedged within half a second: %v", frozen, hedged)
		}
	}
}
