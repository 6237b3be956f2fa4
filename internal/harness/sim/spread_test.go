package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

const differs = "a copy of a batch differs from the leader's; it will send the entry whole"

// narrow is a busy cluster whose leader has been told that its link carries so much.
func narrow(bytesASecond int64) Config {
	cfg := busy()
	cfg.Limits, cfg.Load.ValueBytes = replica.DefaultLimits(), 2000
	cfg.Limits.LinkBytesASecond = bytesASecond
	return cfg
}

// bytesOfBatches measures those in an entry that one process made. It must not have been left out of any.
func bytesOfBatches(e *wire.LogEntry, incarnation uint64) (bytes int) {
	data := slices.Clone(e.Data)
	for _, gap := range slices.Backward(e.Gaps) {
		data = slices.Insert(data, int(gap.At), make([]byte, gap.Size)...)
	}
	for _, batch := range wire.BatchesIn(data) {
		if batch.ID().Incarnation == incarnation {
			bytes += len(batch)
		}
	}
	return bytes
}

func TestALeadersLinkIsSparedUnlessItIsKnownToBeWide(t *testing.T) {
	for link, spared := range map[int64]bool{0: true, 1 << 30: false, 100 << 10: true} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			c, _ := warm(t, narrow(link))
			var forwarded, appended, copied int
			c.overhear = func(_, _ *Machine, m *wire.Message) {
				forwarded, copied = forwarded+len(m.Forward), copied+m.Copy.SizeVT()
				for _, e := range m.Raft.GetEntries() {
					appended += e.SizeVT() - bytesOfBatches(e, m.Boot)
				}
			}
			c.Run(2 * time.Second)
			// The batches of the leader's own frontend, which it always sends itself, are not counted.
			if spared != (appended < forwarded) || spared != (copied > 0) {
				t.Errorf("doors forwarded %d bytes and copied %d, and the leader sent %d", forwarded, copied, appended)
			}
			c.Finish()
		})
	}
}

// The copies are lost, and nothing else: no probe shows it, and the leader goes on leaving gaps.
func TestNoAppendWaitsForADoor(t *testing.T) {
	c, healthy := warm(t, narrow(1))
	c.overhear = func(_, _ *Machine, m *wire.Message) {
		if m.Copy != nil && m.Copy.Incarnation == m.Boot {
			m.Copy = nil
		}
	}
	if p99 := c.Measure(2 * time.Second); p99 > healthy+4*c.cfg.Latency || c.Reached["missing batch sent by the leader"] < 100 {
		t.Errorf("p99 is %v, against %v with the copies, after %d misses", p99, healthy, c.Reached["missing batch sent by the leader"])
	}
	c.Finish()
}

func TestAWrongCopyNeverReachesTheLog(t *testing.T) {
	c, _ := warm(t, narrow(1))
	victim := followers(c)[0]
	victim.tainted = true // it may complain; the ledger still compares its log with the others'
	c.overhear = func(_, to *Machine, m *wire.Message) {
		if m.Copy != nil && to == victim && c.chance(0.1) {
			m.Copy.Data[len(m.Copy.Data)-1]++
		}
	}
	c.Run(2 * time.Second)
	c.overhear = nil
	c.Finish()
	if c.Reached[differs] == 0 || victim.store.Hash() != c.Leader().store.Hash() {
		t.Errorf("it noticed %d wrong copies, and its hash is %x", c.Reached[differs], victim.store.Hash())
	}
}

func TestSpreadingWaitsForNoMachine(t *testing.T) {
	for _, pair := range [][2]int{{0, 0}, {1, 1}, {0, 1}, {2, 3}} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			c, healthy := warm(t, narrow(1))
			seat := seats(c)
			seat[pair[0]].Pause(5 * time.Second)
			seat[pair[1]].Pause(5 * time.Second)
			c.Run(time.Second)
			gaps := c.Reached["append with gaps"]
			if c.Run(time.Second); c.Reached["append with gaps"] == gaps {
				t.Error("the rest no longer spread")
			}
			if p99 := c.Measure(time.Second); p99 > 2*healthy {
				t.Errorf("p99 is %v, against %v when healthy", p99, healthy)
			}
			c.Finish()
		})
	}
}

// Shared machines all pause now and then, and zones are apart. Neither means that a donor is busy.
func TestOnlyABusyDonorSlowsACopy(t *testing.T) {
	copyTakes := func(latency time.Duration, disturb func(c *Cluster, donor *Machine)) time.Duration {
		limits := replica.DefaultLimits()
		limits.RetainedLogBytes, limits.CopyBytesASecond = 1<<20, 20<<20
		c := founded(t, Config{Limits: limits, Latency: latency})
		m := followers(c)[0]
		m.Kill()
		for i := range 300 {
			if err := settle(t, c, c.Leader(), putOf(i, 100<<10)); err != nil {
				t.Fatal(err)
			}
		}
		c.Run(3 * time.Second)
		for _, other := range c.Machines {
			if other != m && disturb != nil {
				disturb(c, other)
			}
		}
		m.Start()
		began := c.Now()
		c.RunUntil(time.Minute, func() bool { return m.Status().Serving })
		return c.Now() - began
	}
	quiet := copyTakes(0, nil)
	pausing := copyTakes(0, func(c *Cluster, m *Machine) { repeat(c, 400*ms, func() { m.Pause(20 * ms) }) })
	apart := copyTakes(5*ms, nil)
	queued := copyTakes(0, func(c *Cluster, m *Machine) { delayLinks(c, m, 10*ms) })
	t.Logf("quiet %v, pausing %v, 10 ms apart %v, with 20 ms of new delay %v", quiet, pausing, apart, queued)
	if max(pausing, apart) > quiet*3/2 || queued < 2*quiet {
		t.Fail()
	}
}

// Probes do not share the bulk lane, so nobody is accused of a link that is merely narrow.
func TestACopyFindsTheWidestLink(t *testing.T) {
	for wide := range 3 {
		limits := replica.DefaultLimits()
		limits.RetainedLogBytes, limits.CopyBytesASecond = 1<<20, 20<<20
		c := founded(t, Config{Limits: limits})
		m, donors := followers(c)[0], followers(c)[1:]
		m.Kill()
		for i := range 300 {
			if err := settle(t, c, c.Leader(), putOf(i, 100<<10)); err != nil {
				t.Fatal(err)
			}
		}
		for i, donor := range donors {
			if i != wide {
				c.Link(donor, m).BulkBytesASecond = 4 << 20
			}
		}
		m.Start()
		began := c.Now()
		c.RunUntil(time.Minute, func() bool { return m.Status().Serving })
		if t.Logf("30 MB took %v", c.Now()-began); c.Now()-began > 3*time.Second {
			t.Fail()
		}
	}
}
