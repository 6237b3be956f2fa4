package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// B1340.
func TestAVoterThatServedThroughAUnanimousElectionKeepsItsRecord(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s := seats(c)
	rebooted, voter := s[:2], s[2]
	setApart(c, voter)
	mustPut(t, c, s[0], 1)
	for _, m := range rebooted {
		m.PowerOff()
	}
	setApart(c)
	c.overhear = func(from, _ *Machine, m *wire.Message) {
		if from == voter && m.Raft.GetWarning() != 0 { // its vote
			voter.HangDisk(time.Second)
		}
	}
	startAll(rebooted...)
	within(t, c, 500*ms, "the election", c.Whole)
	c.overhear = nil
	killAll(s[0], voter)
	voter.Start()
	within(t, c, 5*time.Second, "resuming", serve(s[1:]...))
}

// B1341.
func TestAnOldFolderDoesNotTakeBackItsMembersWordOfALaterHistory(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	moved, left, stays := seats(c)[0], seats(c)[1], seats(c)[2]
	stays.Kill()
	mustPut(t, c, moved, 1)
	setApart(c, left)
	home := moved.MoveTo(Host{})
	moved.Replace(vfs.NewMem())
	c.stopChecking()
	goOnAtRisk(t, c, stays, moved)
	stays.Kill()
	setApart(c)
	c.Run(2 * time.Second)
	moved.MoveTo(home)
	moved.CopyBack(home.Disk)
	if moved.Start(); c.RunUntil(5*time.Second, serve(moved)) {
		t.Errorf("the abandoned history serves%s", c.describe())
	}
}

// B1343.
func TestTheRunAfterAStrandedOneIsOustedBeforeItHearsALeader(t *testing.T) {
	c, _, witness, first, second := withSecondMachine(t)
	setApart(c, first)
	first.PowerOff() // Such a run is left no record.
	first.start(true)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	requireOneMajority(t, c, witness, first)
}

func restartWithOldFloors(t *testing.T, m *Machine, forEveryone bool) {
	t.Helper()
	m.Kill()
	record := new(wire.RunRecord)
	if err := record.UnmarshalVTUnsafe(m.record); err != nil {
		t.Fatal(err)
	}
	for _, floor := range record.Floors.List {
		if floor.At.Run = 0; forEveryone {
			floor.Member = 0
		}
	}
	m.record, _ = record.MarshalVT()
	m.Start()
}

// moveUnderTheLastRelease leaves the first run cut off, and the others with floors as that program would have made them.
func moveUnderTheLastRelease(t *testing.T, cfg Config, forEveryone bool) (c *Cluster, witness, first *Machine) {
	t.Helper()
	cfg.Replicas, cfg.Doubles, cfg.Records = 3, 1, true
	c = founded(t, cfg)
	c.Run(time.Second)
	leader, witness, first, second := seats(c)[0], seats(c)[1], seats(c)[2], c.doubles()[0]
	first.pairWith(second)
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	for _, m := range []*Machine{leader, witness, second} {
		restartWithOldFloors(t, m, forEveryone)
	}
	within(t, c, 5*time.Second, "the upgrade", serve(leader, witness, second))
	c.Run(time.Second)
	return c, witness, first
}

func TestAMoveIsNotForgottenInAUnanimousElectionOfTheLastRelease(t *testing.T) {
	c, witness, first := moveUnderTheLastRelease(t, Config{OldPrograms: 4}, true)
	requireOneMajority(t, c, witness, first)
}

func TestAMoveUnderTheLastReleaseIsNotForgottenOnceTheUpgradeIsFinalized(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Doubles: 1, Records: true, OldPrograms: 1})
	c.Machines[0].Install(newProgram)
	c.Run(5 * time.Second)
	leader, witness, first, second := seats(c)[0], seats(c)[1], seats(c)[2], c.doubles()[0]
	first.pairWith(second)
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	for _, m := range []*Machine{leader, witness, second} {
		restartWithOldFloors(t, m, true)
	}
	within(t, c, 5*time.Second, "the upgrade", serve(leader, witness, second))
	if err := answer(t, c, c.Finalize); err != nil {
		t.Fatal(err)
	}
	requireOneMajority(t, c, witness, first)
}

func TestAFloorOfTheLastReleaseOustsWhileThatLeads(t *testing.T) {
	c, _, witness, first, second := withSecondMachine(t)
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	c.Run(time.Second)
	restartWithOldFloors(t, witness, false)
	c.stopChecking()
	setApart(c, witness, first)
	mustPut(t, c, first.double, 1)
	var err error
	if c.RunUntil(5*time.Second, func() bool { return c.Leader() == witness }) && c.Put(first.double, 0) != 0 {
		err = errors.New("both sides have a majority")
	}
	knownbug.Expect(t, "B1347", "both sides", err)
}

// B1345.
func TestAFloorOfTheLastReleaseOustsOnceItsTermIsOver(t *testing.T) {
	for name, cfg := range map[string]Config{"finalized": {Latency: 5 * ms}, "not finalized": {OldPrograms: 4}} {
		t.Run(name, func(t *testing.T) {
			c, witness, first := moveUnderTheLastRelease(t, cfg, false)
			requireOneMajority(t, c, witness, first)
			first.double.PowerOff()
			setApart(c)
			within(t, c, 5*time.Second, "the move back", func() bool { return c.Put(first, 0) != 0 })
		})
	}
}

func moveAwayFromTheLastRelease(t *testing.T) (c *Cluster, witness, first *Machine) {
	t.Helper()
	c = founded(t, Config{Replicas: 3, Doubles: 1, Records: true, OldPrograms: 4})
	c.Run(time.Second)
	witness, first, second := seats(c)[1], seats(c)[2], c.doubles()[0]
	first.pairWith(second)
	c.overhear = func(from, to *Machine, m *wire.Message) { // It shows no footing, and heeds no floor.
		if from == first {
			m.Footing = nil
		} else if to == first {
			m.Floors = nil
		}
	}
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	return c, witness, first
}

// B1346.
func TestAFirstRunOfTheLastReleaseIsInNoQuorum(t *testing.T) {
	c, witness, first := moveAwayFromTheLastRelease(t)
	requireOneMajority(t, c, witness, first)
}

func TestAFirstRunOfTheLastReleaseCountsAgainOnceItsMoveIsUndone(t *testing.T) {
	c, _, first := moveAwayFromTheLastRelease(t)
	first.double.PowerOff()
	c.Run(time.Second)
	setApart(c)
	writes := func() bool { return c.Put(first, 0) != 0 }
	var err error
	if !c.RunUntil(10*time.Second, writes) {
		err = errors.New("it stays behind")
	}
	knownbug.Expect(t, "B1348", "stays behind", err)
	first.Kill()
	first.Start()
	within(t, c, 5*time.Second, "a write after a restart", writes)
}

// Such a leader goes on raising the floor until it hears that the run is confirmed.
func TestAFloorOfTheLastReleaseSparesTheRunThatItLetIn(t *testing.T) {
	c, leader, witness, member, _ := withSecondMachine(t)
	setApart(c, member)
	mustPut(t, c, leader, 1)
	c.Run(100 * ms)
	floor := &wire.Floor{Member: member.id, At: &wire.Mark{Term: leader.Status().Term, Index: leader.Status().Applied}}
	witness.process.post(input{from: leader.id, message: &wire.Message{Floors: &wire.Floors{List: []*wire.Floor{floor}}}})
	leader.Kill()
	leader.Start()
	within(t, c, 5*time.Second, "the upgrade", serve(leader))
	c.Run(time.Second)
	leader.Kill()
	setApart(c)
	within(t, c, 5*time.Second, "a write", func() bool { return c.Put(member, 0) != 0 })
}

func TestARestartedMajorityResumesBesideAPeerOfTheLastRelease(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true, OldPrograms: 3})
	c.Run(time.Second)
	s := c.Machines
	resuming := false
	c.overhear = func(_, _ *Machine, m *wire.Message) {
		if m.Report != nil {
			if m.Report.Vouches = false; !resuming { // so that the campaign comes first
				m.Report.Testimony = nil
			}
		}
		if m.Raft.GetUnanimous() {
			c.After(0, s[2].Kill)
		}
	}
	killAll(s...)
	s[2].PowerOff()
	startAll(s...)
	c.Run(time.Second)
	resuming = true
	knownbug.Expect(t, "B1349", "accept-risk", goesOn(c, s[:2]...))
}
