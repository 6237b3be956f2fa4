package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

const discards = "checkpoints discarded"

func requireADelete(t *testing.T, c *Cluster, limit time.Duration, key int) {
	t.Helper()
	if err := answerWithin(c, limit, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "k%06d", key)})); err != nil {
		t.Fatalf("%v%s", err, c.describe())
	}
}

func TestADeathBesideAShortDiskThatNeedsACopyStopsNoDelete(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideANewlyShortDisk(t)
	putUntilBehind(t, c, short, 100)
	roomy.PowerOff()
	deletion := command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})
	knownbug.Expect(t, "B1135", "no answer", answerWithin(c, 40*time.Second, deletion))
	if c.Reached[discards] > 0 {
		t.Error("files were given up, though the absent member may have lost its disk")
	}
	short.Disk.SetCapacity(0)
	if err := answerWithin(c, 5*time.Second, deletion); err != nil {
		t.Errorf("with room again: %v", err)
	}
}

func TestAPowerCutAmidATurnAtACopyLosesNothing(t *testing.T) {
	t.Parallel()
	c, _ := withNoRoomForTheLeases(t, 100<<10)
	revision := c.Leader().store.Revision()
	within(t, c, 2*time.Minute, "the discard", func() bool { return c.Reached[discards] > 0 })
	for _, m := range c.Machines {
		m.PowerOff()
		m.Disk.SetCapacity(0)
		m.Start()
	}
	within(t, c, 10*time.Second, "the return", c.Whole)
	if got := c.Leader().store.Revision(); got != revision {
		t.Errorf("the revision is %d, and was %d", got, revision)
	}
}

func withNoRoomForTheLeases(t *testing.T, left int64) (c *Cluster, put func(key int) error) {
	t.Helper()
	c, put = shrunkUnderLeases(t, 0)
	for _, m := range c.Machines {
		m.process.files.Log.Yield(1 << 30) // Its spare segments would be room too.
		m.Disk.SetCapacity(m.Disk.Used() + left)
	}
	return c, put
}

// B1033.
func TestTimeAloneNeverFillsDisksThatHaveNoRoomForTheLeases(t *testing.T) {
	const left = 100 << 10
	for name, takesMore := range map[string]bool{"once": false, "and whatever comes free": true} {
		t.Run("another program takes room "+name, func(t *testing.T) {
			t.Parallel()
			c, _ := withNoRoomForTheLeases(t, left)
			for end := c.Now() + 8*time.Minute; c.Now() < end; c.Run(100 * ms) {
				emptied := 0
				for _, m := range c.Machines {
					emptied += len(m.chainless)
					if takesMore && len(m.chainless) == 0 && m.Disk.Free() > left {
						m.Disk.SetCapacity(m.Disk.Used() + left)
					}
				}
				if emptied > 1 {
					t.Fatal("two replicas have given up their files at once")
				}
			}
			if takesMore {
				knownbug.Expect(t, "B1033", "no answer", answerWithin(c, 20*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})))
				return
			}
			requireADelete(t, c, 20*time.Second, 0)
		})
	}
}

func TestNoFilesAreGivenUpWhereThatCannotHelp(t *testing.T) {
	for name, left := range map[string]int64{"on quite full disks": 0, "beside a dead member": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := withNoRoomForTheLeases(t, left)
			if left > 0 {
				followers(c)[0].PowerOff()
			}
			if c.Run(2 * time.Minute); c.Reached[discards] > 0 {
				t.Error("some were")
			}
		})
	}
}

// The keys alone would fit, so only an attempt at a base can show the shortage.
func TestAShortLogNeverWaitsForABaseThatIsNotDue(t *testing.T) {
	t.Parallel()
	c, put := onSmallDisks(t, 0, 2<<20)
	mustPutAll(t, put, 250)
	mustPutAll(t, put, 250)
	c.Run(time.Second)
	for _, m := range c.Machines {
		m.process.files.Log.Yield(1 << 30)
		m.Disk.SetCapacity(m.Disk.Used() + m.store.Bytes()*9/8)
	}
	for key := range 20 {
		c.Run(time.Second)
		requireADelete(t, c, 5*time.Second, key)
	}
}
