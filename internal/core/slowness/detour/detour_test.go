package detour

import (
	"testing"
	"time"
)

const timeout = 300 * time.Millisecond

// A network is replicas 1 to 4, which report to each other every 10 ms.
type network struct {
	now     time.Duration
	tables  map[uint64]*Table
	down    map[[2]uint64]bool // by sender and recipient
	avoided uint64
}

func newNetwork() *network {
	n := &network{tables: map[uint64]*Table{}, down: map[[2]uint64]bool{}}
	for id := uint64(1); id <= 4; id++ {
		n.tables[id] = NewTable(id, timeout)
		n.tables[id].SetPeers([]uint64{id%4 + 1, (id+1)%4 + 1, (id+2)%4 + 1}, 0)
	}
	n.run(time.Second)
	return n
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += 10 * time.Millisecond {
		for from := uint64(1); from <= 4; from++ {
			for to := uint64(1); to <= 4; to++ {
				n.report(from, to)
			}
			n.tables[from].Update(n.now, func(id uint64) bool { return id == n.avoided }, func(uint64) bool { return false })
		}
	}
}

func (n *network) report(from, to uint64) {
	arrives := !n.down[[2]uint64{from, to}]
	if arrives {
		n.tables[to].Heard(from, n.now)
	}
	if via := n.tables[from].Via(to); via != 0 {
		arrives = !n.down[[2]uint64{from, via}] && !n.down[[2]uint64{via, to}]
	}
	if arrives {
		n.tables[to].Reported(from, n.tables[from].Unheard(n.now), n.now)
	}
}

func TestTheIntermediaryReachesBothEnds(t *testing.T) {
	n := newNetwork()
	n.down[[2]uint64{1, 2}] = true
	n.down[[2]uint64{3, 2}] = true
	n.run(time.Second)
	if via := n.tables[1].Via(2); via != 4 {
		t.Errorf("1 reaches 2 by way of %d", via)
	}
}

func TestAnIntermediaryIsAvoidedIfThereIsAnother(t *testing.T) {
	n := newNetwork()
	n.down[[2]uint64{1, 2}] = true
	for _, n.avoided = range []uint64{3, 4} {
		n.run(time.Second)
		if via := n.tables[1].Via(2); via != 7-n.avoided {
			t.Errorf("avoiding %d, 1 reaches 2 by way of %d", n.avoided, via)
		}
	}
	n.down[[2]uint64{1, 3}] = true
	n.run(time.Second)
	if via := n.tables[1].Via(2); via != 4 {
		t.Errorf("with only the avoided one left, 1 reaches 2 by way of %d", via)
	}
}

func TestALinkThatDeliversNowAndThenStaysBypassed(t *testing.T) {
	n := newNetwork()
	for range 5 {
		n.down[[2]uint64{1, 2}] = true
		n.run(time.Second)
		n.down[[2]uint64{1, 2}] = false
		n.run(200 * time.Millisecond)
		if n.tables[1].Via(2) == 0 {
			t.Fatalf("at %v, 1 has gone back to the direct link", n.now)
		}
	}
	n.run(holdFactor * timeout)
	if via := n.tables[1].Via(2); via != 0 {
		t.Errorf("long after the link healed, 1 reaches 2 by way of %d", via)
	}
}

func TestARemovedPeerCarriesNothing(t *testing.T) {
	n := newNetwork()
	n.down[[2]uint64{1, 2}] = true
	n.run(time.Second)
	n.tables[1].SetPeers([]uint64{2}, n.now)
	if via := n.tables[1].Via(2); via != 0 {
		t.Errorf("1 reaches 2 by way of %d", via)
	}
}

func TestShortOutagesAddUpOnlyIfTheyComeTogether(t *testing.T) {
	for gap, want := range map[time.Duration]int{timeout: 1, (holdFactor + 1) * timeout: 0} {
		n := newNetwork()
		for range 5 {
			n.run(gap)
			n.down[[2]uint64{2, 1}] = true
			n.run(timeout * 3 / 2)
			n.down[[2]uint64{2, 1}] = false
		}
		if got := n.tables[1].Unreliable(n.now); len(got) != want || n.tables[1].Via(2) != 0 {
			t.Errorf("with outages %v apart, %v are unreliable, and 1 reaches 2 by way of %d", gap, got, n.tables[1].Via(2))
		}
	}
}
