package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// timeToCatchUp has m miss some seconds of steady writes, and returns how long it then takes to serve, and to be under a second behind.
func timeToCatchUp(c *Cluster, m *Machine, down time.Duration, valueBytes int, bytesASecond float64, limit time.Duration) time.Duration {
	leader, every := c.Leader(), time.Duration(float64(valueBytes)/bytesASecond*float64(time.Second))
	var applied []uint64 // by the leader, at each write
	write := func() {
		offer(c, leader, service.Call{Command: putOf(len(applied)%20, valueBytes)})
		applied = append(applied, leader.Status().Applied)
		c.Run(every)
	}
	m.Kill()
	for end := c.Now() + down; c.Now() < end; {
		write()
	}
	m.Start()
	began := c.Now()
	for c.Now()-began < limit {
		write()
		if m.Status().Serving && m.Status().Applied >= applied[len(applied)-1-int(time.Second/every)] {
			break
		}
	}
	return c.Now() - began
}

// The writes take over two thirds of what one connection carries at this distance.
func TestAFarFollowerCatchesUpOverTCP(t *testing.T) {
	t.Parallel()
	limits := replica.DefaultLimits()
	limits.FetchBytes, limits.HistoryBytes, limits.BusyProbeEvery = 4<<20, 1<<20, 20*ms
	c := founded(t, Config{Replicas: 3, Limits: limits, SegmentBytes: 4 << 20})
	m := followers(c)[0]
	for _, other := range c.Machines {
		c.UseTCP(m, other, new(nic.Card), 500*ms)
		c.UseTCP(other, m, new(nic.Card), 500*ms)
	}
	const limit = 30 * time.Second
	took := timeToCatchUp(c, m, 2*time.Second, 100e3, 4e6, limit)
	if t.Log(took); took >= limit {
		t.Errorf("it has not caught up%s", c.describe())
	}
}

// The writes take half of the link, and the leader's reports share its queue with the pieces.
func TestAFollowerCatchesUpThroughOneNarrowQueue(t *testing.T) {
	for _, test := range []struct {
		mbit       float64
		valueBytes int
	}{{2, 10e3}, {5, 120e3}, {10, 500e3}} {
		t.Run(fmt.Sprint(test.mbit, " Mbit"), func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{Replicas: 3})
			m, card := followers(c)[0], &nic.Card{BytesASecond: test.mbit * 1e6 / 8}
			for _, other := range c.Machines {
				c.UseTCP(other, m, card, 0)
			}
			const limit = 40 * time.Second
			took := timeToCatchUp(c, m, 3*time.Second, test.valueBytes, card.BytesASecond/2, limit)
			if t.Log(took); took >= limit {
				t.Errorf("it has not caught up%s", c.describe())
			}
		})
	}
}

// B1742. Every donor seems too slow, and its own queue makes each seem far away. Whatever it asks for and abandons still has to cross.
func TestACopyThroughOneNarrowQueueAbandonsLittle(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 160, 100e3
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes = 1 << 20
	c := founded(t, Config{Replicas: 3, Limits: limits})
	leader, m := c.Leader(), followers(c)[0]
	m.Kill()
	m.Replace(vfs.NewMem())
	mustPutAll(t, func(key int) error { return settle(t, c, leader, putOf(key, valueBytes)) }, keys)
	c.Run(5 * time.Second)
	card := &nic.Card{BytesASecond: 2e6 / 8}
	for _, other := range c.Machines {
		c.UseTCP(other, m, card, 0)
		c.UseTCP(m, other, new(nic.Card), 0)
	}
	m.Start()
	began := c.Now()
	least := time.Duration(keys * valueBytes / card.BytesASecond * float64(time.Second))
	within(t, c, least*7/5, "the copy", func() bool { return m.Status().Serving })
	t.Logf("it took %v, and its bytes alone need %v", c.Now()-began, least)
}
