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

func withNoRoomForTheLeases(t *testing.T, left int64) *Cluster {
	t.Helper()
	c, _ := shrunkUnderLeases(t, 0)
	for _, m := range c.Machines {
		m.process.files.Log.Yield(1 << 30) // Its spare segments would be room too.
		m.Disk.SetCapacity(m.Disk.Used() + left)
	}
	return c
}

func TestTimeAloneNeverFillsDisksThatHaveNoRoomForTheLeases(t *testing.T) {
	t.Parallel()
	c := withNoRoomForTheLeases(t, 100<<10)
	c.Run(8 * time.Minute)
	knownbug.Expect(t, "B1033", "no answer", answerWithin(c, 20*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})))
}

func TestNoFilesAreGivenUpWhereThatCannotHelp(t *testing.T) {
	for name, left := range map[string]int64{"on quite full disks": 0, "beside a dead member": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := withNoRoomForTheLeases(t, left)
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
