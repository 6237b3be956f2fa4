package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// overwriteFor writes half a megabyte a second, to one key.
func overwriteFor(c *Cluster, d time.Duration, done func() bool) {
	leader := c.Leader()
	for end := c.Now() + d; c.Now() < end && !done(); c.Run(8 * ms) {
		offer(c, leader, service.Call{Command: putOf(0, 4<<10)})
	}
}

// B158. While the receiver installs the small state, ten times the tail is written, and several checkpoints.
func TestACopyEndsThoughMoreIsWrittenMeanwhileThanMemoryHolds(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.Limits.MaxLogBytes = 1 << 20
	c := founded(t, cfg)
	m := followers(c)[0]
	m.Kill()
	overwriteFor(c, time.Second, never)
	c.overhear = func(_, to *Machine, message *wire.Message) {
		if piece := message.GetPiece(); to == m && piece.GetEnd() == wire.Piece_END_HEAD && piece.Chunk != nil {
			m.Pause(1300 * ms)
		}
	}
	m.Start()
	overwriteFor(c, 10*time.Second, func() bool { return m.Status().Serving })
	if !m.Status().Serving || c.Reached["state copied"] != 1 {
		t.Fatalf("it made %d copies%s", c.Reached["state copied"], c.describe())
	}
}

func TestTheLogIsKeptForAnAbsentPeerInProportionToTheState(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 2000, 4 << 10
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	c := founded(t, cfg)
	for i := range keys {
		if err := settle(t, c, c.Leader(), putOf(i, valueBytes)); err != nil {
			t.Fatal(err)
		}
	}
	m := followers(c)[0]
	m.Kill()
	overwriteFor(c, time.Second, never)
	m.Start()
	overwriteFor(c, 5*time.Second, c.Whole)
	if !c.Whole() || c.Reached["state copied"] != 0 {
		t.Fatalf("after missing a sixteenth of the state, it made %d copies%s", c.Reached["state copied"], c.describe())
	}

	m.Kill()
	overwriteFor(c, 5*time.Second, never)
	var logBytes int64
	folder := c.Leader().Disk
	names, _ := folder.List()
	for _, name := range names {
		if size, _ := vfs.SizeOf(folder, name); wal.IsSegment(name) {
			logBytes += size
		}
	}
	if logBytes > keys*valueBytes/8 {
		t.Errorf("%d bytes of log are kept for a peer that is long gone", logBytes)
	}
}

// B632. The disks have no room to keep log beyond their checkpoints.
func TestAShortAbsenceCostsNoCopyOnSmallDisks(t *testing.T) {
	t.Parallel()
	const keys, valueBytes = 2000, 4 << 10
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.Limits.CatchUpTailBytes = keys * valueBytes / 8
	c := founded(t, cfg)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(keys * valueBytes * 5 / 2)
	}
	for i := range keys {
		if err := settle(t, c, c.Leader(), putOf(i, valueBytes)); err != nil {
			t.Fatal(err)
		}
	}
	m := followers(c)[0]
	copies := c.Reached["state copied"]
	m.Pause(1500 * ms)
	overwriteFor(c, 5*time.Second, never)
	if !c.RunUntil(time.Minute, c.Whole) || c.Reached["state copied"] != copies {
		t.Fatalf("after missing a tenth of the state, it made %d copies%s", c.Reached["state copied"]-copies, c.describe())
	}
}
