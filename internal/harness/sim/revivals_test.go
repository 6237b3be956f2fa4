package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// In these stories some replicas have the very disks, records, flags and messages that they would have after a harmless fault.

// lacksWrite returns an error if m comes to serve, and a linearizable read there misses an acknowledged write.
func lacksWrite(c *Cluster, m *Machine, written uint64) error {
	if !c.RunUntil(10*time.Second, serve(m)) {
		return nil
	}
	if got, answered := c.Get(m, trueKey); answered && got != written {
		return errors.New("an acknowledged write is missing")
	}
	return nil
}

func TestFormerVotersThatHaveBeenRemovedDoNotGoOn(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
	s.copyDisks()
	for _, old := range s.Machines[1:3] {
		s.growAsTold(t)
		if err := answer(t, s.Cluster, func(done func(error)) { s.Remove(old, done) }); err != nil {
			t.Fatal(err)
		}
	}
	written, p := s.write(s.Machines[3], trueKey, 1), s.pasts[0]
	s.stopChecking()
	setApart(s.Cluster, p.voters...)
	for i, m := range p.voters {
		m.Replace(p.disks[i])
	}
	startAll(p.voters...)
	knownbug.Expect(t, "B2430", "write is missing", lacksWrite(s.Cluster, p.voters[0], written))
}

func TestAMachineRestoredWithItsMemoryElectsNobodyWhoNeverHeardItsLaterLife(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	s := seats(c)
	setApart(c, s[2])
	restore := saveMachine(s[1])
	written := mustPut(t, c, s[0], trueKey)
	c.stopChecking()
	s[0].PowerOff()
	restore(true)
	setApart(c)
	knownbug.Expect(t, "B1631", "write is missing", lacksWrite(c, s[2], written))
}

func TestAFolderLeftOnAnotherMachineRevivesNoHistoryThatNobodyHeardAbandoned(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	moved, left, stays := seats(c)[0], seats(c)[1], seats(c)[2]
	killAll(moved, left)
	stays.PowerOff()
	home := moved.MoveTo(Host{})
	goOnAtRisk(t, c, stays, moved)
	written := mustPut(t, c, stays, trueKey)
	c.stopChecking()
	killAll(stays, moved)
	moved.MoveTo(home)
	moved.CopyBack(home.Disk)
	startAll(moved, left)
	knownbug.Expect(t, "B1113", "write is missing", lacksWrite(c, left, written))
}
