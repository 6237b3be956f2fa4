package sim

import (
	"testing"
	"time"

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

// restartWithOldFloors leaves the record as cae2f07e stored it, with no run in its rejoin marks.
func restartWithOldFloors(t *testing.T, m *Machine) {
	t.Helper()
	m.Kill()
	record := new(wire.RunRecord)
	if err := record.UnmarshalVTUnsafe(m.record); err != nil {
		t.Fatal(err)
	}
	for _, floor := range record.RejoinMarks.List {
		floor.At.Incarnation = 0
	}
	m.record, _ = record.MarshalVT()
	m.Start()
}

// moveWithOldRecords leaves the first run cut off, and the others with such records.
func moveWithOldRecords(t *testing.T, cfg Config) (c *Cluster, witness, first *Machine) {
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
		restartWithOldFloors(t, m)
	}
	within(t, c, 5*time.Second, "the upgrade", serve(leader, witness, second))
	c.Run(time.Second)
	return c, witness, first
}

// B1345.
func TestAStoredMarkWithNoRunOustsOnceItsTermIsOver(t *testing.T) {
	for name, cfg := range map[string]Config{"finalized": {Latency: 5 * ms}, "not finalized": {OldPrograms: 4}} {
		t.Run(name, func(t *testing.T) {
			c, witness, first := moveWithOldRecords(t, cfg)
			requireOneMajority(t, c, witness, first)
			first.double.PowerOff()
			setApart(c)
			within(t, c, 5*time.Second, "the move back", func() bool { return c.Put(first, 0) != 0 })
		})
	}
}

// Such a mark's leader went on raising the floor until it heard that the run was confirmed.
func TestAStoredMarkWithNoRunSparesTheRunThatItLetIn(t *testing.T) {
	c, leader, witness, member, _ := withSecondMachine(t)
	setApart(c, member)
	mustPut(t, c, leader, 1)
	c.Run(100 * ms)
	floor := &wire.RejoinMark{Member: member.id, At: &wire.Mark{Term: leader.Status().Term, Index: leader.Status().Applied}}
	witness.process.post(input{from: leader.id, message: &wire.Message{RejoinMarks: &wire.RejoinMarks{List: []*wire.RejoinMark{floor}}}})
	leader.Kill()
	leader.Start()
	within(t, c, 5*time.Second, "the upgrade", serve(leader))
	c.Run(time.Second)
	leader.Kill()
	setApart(c)
	within(t, c, 5*time.Second, "a write", func() bool { return c.Put(member, 0) != 0 })
}
