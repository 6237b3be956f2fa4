package sim

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// B129.
func TestTheLogThatIsKeptForALaggardCanBeTakenBack(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Load, cfg.Limits.CatchUpTailBytes = 3, Load{}, 8<<20
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 16<<20, 16<<20
	c := founded(t, cfg)
	put := func(key int) error { return persist(t, c, putOf(key, 10<<10)) }
	mustPutAll(t, put, 400)
	leader, laggard := c.Leader(), followers(c)[0]
	var first uint64
	c.overhear = func(from, _ *Machine, m *wire.Message) {
		if from == leader && m.Report != nil {
			first = m.Report.FirstIndex
		}
	}
	c.Run(500 * ms)
	leader.Disk.SetCapacity(leader.Disk.Used() + 8<<20) // too little to keep it there
	needed := laggard.Status().Applied + 1
	laggard.Kill()
	c.Run(200 * ms)
	mustPutAll(t, put, 100)
	if c.Run(200 * ms); first > needed {
		t.Fatalf("the log begins at %d, and the laggard needs %d", first, needed)
	}
	leader.process.replica.LendToPeers(false)
	if c.Run(200 * ms); first <= needed {
		t.Errorf("the log still begins at %d", first)
	}
}
