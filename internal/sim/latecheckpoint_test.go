package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/replica"
)

// A copy goes on from the receiver's last checkpoint. Here that has fallen far behind, since the disk asks for rests.
func TestAShortAbsenceCostsAShortCopyHoweverLateTheCheckpoint(t *testing.T) {
	t.Parallel()
	const held, missed, valueBytes = 400, 30, 100 << 10
	limits := replica.DefaultLimits()
	limits.TailBytes, limits.MinLogBytes = 1<<20, 4<<20
	c := founded(t, Config{Limits: limits})
	m := followers(c)[0]
	put := func(from, count int) {
		for i := range count {
			if err := settle(t, c, c.Leader(), putOf(from+i, valueBytes)); err != nil {
				t.Fatal(err)
			}
		}
	}
	healthy := m.Fsync
	m.Fsync = 100 * ms
	put(0, held)
	c.Run(50 * ms)
	isolate(c, true, m)
	put(held, missed)
	m.Fsync = healthy
	m.BytesASecond = 100 << 20
	isolate(c, false, m)
	within(t, c, 10*time.Second, "catching up", func() bool { return m.store.Revision() == c.Leader().store.Revision() })
	within(t, c, 10*time.Second, "serving", c.Whole)
	sent := m.bulkBytes
	t.Logf("it missed %d kB, and was sent %d", missed*valueBytes/1000, sent/1000)
	if sent > 2*missed*valueBytes {
		t.Fail()
	}

	revision := m.store.Revision()
	isolate(c, true, m)
	m.PowerOff()
	m.Start()
	c.Run(time.Second)
	if !m.store.Whole() || m.store.Revision() < revision {
		t.Errorf("it restarted at revision %d, having been at %d", m.store.Revision(), revision)
	}
}
