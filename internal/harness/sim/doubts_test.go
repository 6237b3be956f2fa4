package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestAnEmptiedMembersRecordSpeaksAgainstOldDisks(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s, old := seats(c), cloneDisks(c)
	s[2].Kill()
	mustPut(t, c, s[0], 1)
	c.Run(time.Second)
	s[0].CopyBack(vfs.NewMem())
	s[1].Replace(old[s[1].index])
	startAll(s...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "no voter present has")
}

func TestAnOldDiskIsMarkedThoughTheOtherIsDown(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 4, Records: true})}
	s.grow()
	s.Run(time.Second)
	old := cloneDisks(s.Cluster)
	for range 3 {
		s.grow()
	}
	s.Run(time.Second)
	killAll(s.Machines...)
	for _, m := range s.Machines[:2] {
		m.CopyBack(old[m.index])
		m.Start()
		s.Run(time.Second)
		m.PowerOff()
	}
	startAll(s.Machines[:2]...)
	s.Run(3 * time.Second)
	requireWaiting(t, s.Machines[0], "found to be old")
}

func TestATrialsFolderDoesNotServeBesideTheClustersRecord(t *testing.T) {
	trial := founded(t, Config{Seed: 2, Replicas: 1})
	trial.Run(time.Second)
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2, Records: true})}
	s.grow()
	s.grow()
	killAll(s.Machines...)
	s.stopChecking() // the ledger knows only one history
	s.Machines[0].CopyBack(cloneDisks(trial)[0])
	s.Machines[0].Start()
	s.Run(3 * time.Second)
	requireWaiting(t, s.Machines[0], "not of the cluster")
}

func TestASoleVoterHeedsALearnerThatIsAhead(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Spares: 1})
	voter, learner := c.Machines[0], c.Machines[1]
	add(t, c, learner, true)
	learner.Start()
	c.Run(2 * time.Second)
	old := cloneDisks(c)[0]
	mustPut(t, c, voter, 1)
	c.Run(time.Second)
	voter.Replace(old)
	voter.listenFirst = 200 * ms
	voter.Start()
	c.Run(3 * time.Second)
	requireWaiting(t, voter, "a learner has writes")
}

func TestThreeFormerVotersRememberThatTheyWereCalled(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 3, Spares: 2})}
	s.Run(time.Second)
	old, former := cloneDisks(s.Cluster), s.Machines[:3]
	former[2].Kill()
	s.write(former[0], trueKey, 1)
	for _, m := range s.Machines[3:] {
		add(t, s.Cluster, m, false)
		m.Start()
		s.await("a promotion", func() bool { return !m.Member().Learner })
	}
	s.Run(time.Second)
	killAll(former[0], former[1], s.Machines[4])
	s.stopChecking()
	for i, m := range former[:2] {
		m.Replace(old[i])
		m.Start()
		s.Run(2 * time.Second)
		requireWaiting(t, m, "r5")
		m.Kill()
	}
	killAll(s.Machines...)
	startAll(former...)
	var err error
	if s.RunUntil(3*time.Second, serve(former...)) {
		err = errors.New("the former voters serve")
	}
	knownbug.Expect(t, "B1023", "former voters serve", err)
}
