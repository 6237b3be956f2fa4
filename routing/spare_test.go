package routing

import (
	"testing"
	"time"
)

func newFleetWithSpares() *fleet {
	return newFleetWith(Config{Connections: 2, Spare: true, DialTimeout: 2 * time.Second}, 1000, 20)
}

// dialsWithin runs the fleet, and returns how many dials it made.
func (f *fleet) dialsWithin(d time.Duration) (dials int) {
	before := f.dials
	f.run(d)
	for second, n := range f.dials {
		dials += n - before[second]
	}
	return dials
}

func TestWithSparesNoCallWaitsForADialWhenTwoReplicasFreeze(t *testing.T) {
	t.Parallel()
	without, with := newFleet(1000, 20), newFleetWithSpares()
	start := with.now
	for _, f := range []*fleet{without, with} {
		f.servers[0].runs, f.servers[1].runs = stopped(start, time.Hour), stopped(start, time.Hour)
		f.stall = stopped(start, start+60*ms)
	}
	if dials := without.dialsWithin(100 * ms); dials < len(without.clients)/20 {
		t.Errorf("only %d clients dialled without spares, so this shows nothing", dials)
	}
	if dials := with.dialsWithin(100 * ms); dials > 0 {
		t.Errorf("%d clients dialled in the fault's first 100 ms", dials)
	}
	if p99 := with.p99(start+time.Second, start+2*time.Second); p99 > 10*ms {
		t.Errorf("p99 is %v a second later", p99)
	}
}

// Three clients in ten have both slow replicas among their three, and only those need another.
func TestASlowSpareIsKept(t *testing.T) {
	t.Parallel()
	f := newFleetWithSpares()
	f.verdicts = []uint64{1, 2}
	if dials := f.dialsWithin(10 * time.Second); dials < len(f.clients)/4 || dials > len(f.clients)*2/5 {
		t.Errorf("%d clients dialled %d times", len(f.clients), dials)
	}
	for _, c := range f.clients {
		if r := c.router; r.healthy() < 2 || len(r.connected) != 3 {
			t.Fatalf("a client has %d healthy connections, of %d", r.healthy(), len(r.connected))
		}
	}
}

func TestALostSpareIsReplacedOnceTheVerdictHasEnded(t *testing.T) {
	r := newRig()
	r.config.Spare = true
	for _, slow := range [][]uint64{{r.member(4)}, nil} {
		r.tell(0, Notice{HasLeader: true, Slow: slow})
		r.now += replaceSpread
		r.complete(r.Plan(r.now))
		if want := 3 - len(slow); len(r.connected) != want {
			t.Errorf("with %d verdicts the client holds %d connections, want %d", len(slow), len(r.connected), want)
		}
	}
}
