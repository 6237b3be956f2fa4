package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

const discards = "checkpoints discarded"

func requireADelete(t *testing.T, c *Cluster, limit time.Duration, key int) {
	t.Helper()
	if err := answerWithin(c, limit, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "k%06d", key)})); err != nil {
		t.Fatalf("%v%s", err, c.describe())
	}
}

// B1135. Neither the missed entries fit, nor a copy with the history.
func TestADeathBesideAShortDiskThatNeedsACopyStopsNoDelete(t *testing.T) {
	for _, dies := range []string{"follower", "leader"} {
		for _, missed := range []int64{100, 600} {
			t.Run(fmt.Sprint(dies, missed), func(t *testing.T) {
				t.Parallel()
				c, short, dead := besideANewlyShortDisk(t)
				putUntilBehind(t, c, short, missed)
				if dies == "leader" {
					dead = c.Leader()
				}
				dead.PowerOff()
				c.Run(3 * time.Second)
				requireADelete(t, c, 37*time.Second, 0)
				within(t, c, 5*time.Second, "its service", func() bool { return short.Status().Serving })
				dead.Start()
				short.PowerOff()
				short.Start()
				within(t, c, 10*time.Second, "the return", c.Whole)
			})
		}
	}
}

// The short one has no checkpoint, so it gives up only its log.
func TestAPowerCutJustAfterThatShortDiskIsEmptiedLosesNothing(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideANewlyShortDisk(t)
	putUntilBehind(t, c, short, 100)
	revision := c.Leader().store.Revision()
	roomy.PowerOff()
	within(t, c, 40*time.Second, "the discard", func() bool { return c.Reached[discards] > 0 })
	c.Run(200 * ms)
	short.Disk.SetCapacity(0)
	for _, m := range c.Machines {
		m.PowerOff()
		m.Start()
	}
	within(t, c, 10*time.Second, "the return", c.Whole)
	if got := short.store.Revision(); got != revision {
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
