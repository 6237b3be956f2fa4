package sim

import (
	"testing"
	"time"
)

func TestEveryReplicaShowsThatTheDisksAreFull(t *testing.T) {
	c, put := onSmallDisks(t, 4<<20, 2<<20)
	used := func(m *Machine) float64 {
		size, quota := m.Status().Usage()
		return float64(size) / float64(quota)
	}
	warned := false
	for keys := 0; put(keys) == nil; keys++ {
		share := used(c.Leader())
		warned = warned || share > 0.8 && share < 1
	}
	if !warned {
		t.Error("writes were refused with no warning")
	}
	c.Run(time.Second)
	for i, m := range c.Machines {
		if share := used(m); share < 0.95 || share > 1.1 {
			t.Errorf("replica %d says that %.2f is used", i, share)
		}
	}
}
