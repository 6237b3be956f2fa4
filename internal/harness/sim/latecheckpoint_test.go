package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// A copy goes on from the receiver's last checkpoint. Here that has fallen far behind, since the disk asks for rests.
func TestAShortAbsenceCostsAShortCopyHoweverLateTheCheckpoint(t *testing.T) {
	t.Parallel()
	const held, missed, valueBytes = 400, 30, 100 << 10
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes, limits.MinLogBytes = 1<<20, 4<<20
	c := founded(t, Config{Limits: limits, UnreadableLogs: true})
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
	if sent > 2*missed*valueBytes || c.Reached["state copied"] == 0 {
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

// The kept results are sent whole in every copy, as of one entry. More than the tail is written meanwhile.
func TestACopyEndsThoughItsSmallStateOutlastsTheTail(t *testing.T) {
	t.Parallel()
	const results, valueBytes = 60, 16 << 10
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.Limits.CopyBytesASecond, cfg.Limits.CatchUpTailBytes = 2<<20, 2<<20
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 16<<20, 16<<20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	born, _ := leader.store.Applied()
	for i := range uint64(results) {
		swap := command(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("a job"), Value: make([]byte, valueBytes), PrevKv: true})
		swap.Session, swap.Sequence, swap.Born = 7, i+1, born
		if err := settle(t, c, leader, swap); err != nil {
			t.Fatal(err)
		}
	}
	writeFor := func(d time.Duration, done func() bool) {
		for end := c.Now() + d; c.Now() < end && !done(); c.Run(4 * ms) {
			offer(c, leader, service.Call{Command: putOf(0, 4<<10)})
		}
	}
	m.Kill()
	writeFor(time.Second, func() bool { return false })
	m.Start()
	if writeFor(10*time.Second, c.Whole); !c.Whole() || c.Reached["state copied"] == 0 {
		t.Fatalf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
	}
}

// A receiver rebuilds the small state and syncs it before it asks for entries. That may outlast the tail however small it is.
func TestACopyEndsThoughItsReceiverIsSlowToInstallIt(t *testing.T) {
	for name, hinder := range map[string]func(c *Cluster, m *Machine){
		"a slow disk": func(_ *Cluster, m *Machine) { m.Fsync = 150 * ms },
		"a long step": func(c *Cluster, m *Machine) {
			c.overhear = func(_, to *Machine, message *wire.Message) {
				if piece := message.GetPiece(); to == m && piece.GetEnd() == wire.Piece_END_HEAD && piece.Chunk != nil {
					m.Pause(time.Second)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := tight()
			cfg.Replicas, cfg.Load, cfg.Limits.CatchUpTailBytes = 3, Load{}, 2<<20
			cfg.Limits.BacklogBytes, cfg.Limits.FetchBytes = 4<<20, 512<<10
			cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 16<<20, 16<<20
			c := founded(t, cfg)
			leader, m := c.Leader(), followers(c)[0]
			writeFor := func(d time.Duration, done func() bool) {
				for end := c.Now() + d; c.Now() < end && !done(); c.Run(8 * ms) {
					offer(c, leader, service.Call{Command: putOf(0, 4<<10)})
				}
			}
			m.Kill()
			writeFor(time.Second, never)
			hinder(c, m)
			m.Start()
			if writeFor(15*time.Second, func() bool { return m.Status().Serving }); !m.Status().Serving || c.Reached["state copied"] == 0 {
				t.Fatalf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
			}
		})
	}
}
