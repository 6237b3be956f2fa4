package routing

import (
	"testing"
	"time"
)

// No replica is nearer than another, so a client tries each once. It must not take the distance for a backlog.
func TestClientsThatBecomeFarFromAllSettleAndHoldNothingBack(t *testing.T) {
	f := newFleet(20, 100)
	f.distance = 150 * ms
	if _, _, dials := f.load(15*time.Second, 25*time.Second); dials > len(f.clients) {
		t.Errorf("%d dials", dials)
	}
	for _, c := range f.clients {
		if c.router.probeIsLate(&reading{probing: true}, 2*(oneWay+f.distance)) {
			t.Errorf("a probe that is echoed at once counts as late, at a distance of %v", c.router.distance)
		}
	}
}

func TestQuietClientsThatBecomeFarFromAllTryEachReplicaOnce(t *testing.T) {
	f := newFleet(100, 5)
	f.distance = 10 * ms
	if _, _, dials := f.load(3*time.Second, 25*time.Second); dials > replicas*len(f.clients) {
		t.Errorf("%d dials", dials)
	}
}
