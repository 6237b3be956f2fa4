package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func goOnAtRisk(t *testing.T, c *Cluster, present ...*Machine) {
	t.Helper()
	startAll(present...)
	c.Run(2 * time.Second)
	if err := present[0].AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 3*time.Second, "the election", serve(present...))
	mustPut(t, c, present[0], 1)
}

func TestAFolderLeftWithItsRecordRevivesNoAbandonedHistory(t *testing.T) {
	for _, witness := range []string{"is running", "was heard before a restart", "was heard by a run that was only cut off"} {
		t.Run("the later history "+witness, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			c.Run(time.Second)
			moved, left, stays := seats(c)[0], seats(c)[1], seats(c)[2]
			cut := (&forkStory{Cluster: c, intact: []*Machine{moved, stays}}).cut
			stays.Kill()
			mustPut(t, c, moved, 1)
			cut(true, left)
			moved.Kill()
			disk, record := moved.Disk.Clone(), moved.record
			moved.Replace(vfs.NewMem())
			goOnAtRisk(t, c, stays, moved)

			if witness != "is running" {
				cut(false, left)
				c.Run(2 * time.Second)
				stays.Kill()
			}
			if !strings.HasSuffix(witness, "cut off") {
				left.Kill()
			}
			moved.Kill()
			cut(false, left)
			moved.Disk, moved.record = disk, record
			startAll(moved, left)
			if c.RunUntil(5*time.Second, serve(moved)) {
				t.Errorf("the abandoned history serves%s", c.describe())
			}
		})
	}
}

func TestASoleVotersAbandonedFolderWaitsBesideItsRecord(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Records: true})
	m := c.Machines[0]
	c.Run(time.Second)
	old := cloneDisks(c)[0]
	mustPut(t, c, m, 1)
	c.Run(time.Second)
	abandoned := cloneDisks(c)[0]
	m.CopyBack(old)
	c.stopChecking()
	goOnAtRisk(t, c, m)
	m.CopyBack(abandoned)
	m.Start()
	c.Run(2 * time.Second)
	requireWaiting(t, m, "an older copy")
}

func TestTwoRecordsSpeakForTheVeryLastWrite(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s := seats(c)
	s[2].Kill()
	c.Run(time.Second)
	old := cloneDisks(c)
	mustPut(t, c, s[0], 1)
	c.stopChecking()
	for _, m := range s[:2] {
		m.CopyBack(old[m.index])
	}
	startAll(s...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "found to be old")
}

func TestAnOperatorIsToldOfWritesThatOnlyALearnerHas(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1})
	s, learner := c.Machines[:3], c.Machines[3]
	add(t, c, learner, true)
	learner.Start()
	c.Run(2 * time.Second)
	s[2].Kill()
	c.Run(2 * time.Second)
	mustPut(t, c, s[0], 1)
	c.Run(time.Second)
	s[0].Kill()
	s[1].Replace(vfs.NewMem())
	startAll(s[1:]...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "waiting for r1", "a learner has writes", "accept-risk")
}

func TestARebootBesideAHungDiskNamesTheWayOut(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	s := seats(c)
	s[2].HangDisk(time.Hour)
	s[1].PowerOff()
	s[1].Start()
	c.Run(10 * time.Second)
	want := "waiting for the disk of " + s[2].name
	if err := s[0].AcceptRisk(); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(s[1].Status().Waiting, want) {
		t.Fatalf("the risk gave %v%s", err, c.describe())
	}
	s[2].Kill()
	c.Run(time.Second)
	goOnAtRisk(t, c, s[:2]...)
}

func TestAMemberThatMissedAnAcceptedRiskCanCompleteAMajority(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s := seats(c)
	s[2].Kill()
	s[1].PowerOff()
	c.Run(2 * time.Second)
	goOnAtRisk(t, c, s[:2]...)
	s[1].Kill()
	s[2].Start()
	var err error
	if !c.RunUntil(10*time.Second, serve(s[0], s[2])) {
		err = errors.New("two of three wait")
	}
	knownbug.Expect(t, "B1120", "two of three wait", err)
}
