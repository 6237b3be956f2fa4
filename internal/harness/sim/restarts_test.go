package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

func TestSeedsWithRestarts(t *testing.T) {
	testSeeds(t, SeedWithRestarts, seedsToRun(40), []string{
		"progress without a minority", "report of a resumed run", "log reset to copied state", "OP_MEMBER_REMOVE done",
	})
}

func TestProcessesThatAreKilledAmidTheirElectionStillResume(t *testing.T) {
	for seed := range uint64(40) {
		c := founded(t, Config{Seed: seed, Replicas: 3, Records: true, Latency: 40 * ms})
		c.Run(time.Second)
		asked := false
		killAll(c.Machines...)
		c.overhear = func(_, _ *Machine, m *wire.Message) { asked = asked || m.Raft.GetType() == int32(raftpb.MsgVote) }
		startAll(c.Machines...)
		within(t, c, 5*time.Second, "a campaign", func() bool { return asked })
		c.Run(30 * ms)
		killAll(c.Machines...)
		startAll(c.Machines[:2]...)
		within(t, c, 10*time.Second, "going on", serve(c.Machines[:2]...))
	}
}

func TestAMemberThatMissedChangesOfMembersStillResumes(t *testing.T) {
	for _, learner := range []bool{true, false} {
		s := &forkStory{Cluster: founded(t, Config{Replicas: 3, Spares: 1, Records: true})}
		left, away, visitor := s.Machines[1:3], s.Machines[2], s.Machines[3]
		s.Run(time.Second)
		away.Kill()
		s.write(left[0], trueKey, 1)
		if add(t, s.Cluster, visitor, learner); !learner {
			visitor.Start()
			s.await("the promotion", func() bool { return !visitor.Member().Learner })
		}
		s.Remove(visitor, func(error) {})
		s.await("the removal", func() bool { return visitor.Member() == nil })
		s.written = s.write(left[0], trueKey, 1)
		killAll(s.Machines...)
		startAll(left...)
		s.requireTrueHistory(left)
	}
}

// awaitOperator kills a minority, and reboots the leader with the best log.
func awaitOperator(t *testing.T, size int) (c *Cluster, candidate *Machine, stay, away []*Machine) {
	t.Helper()
	c = founded(t, Config{Replicas: size, Records: true})
	s := seats(c)
	candidate, stay, away = s[0], s[1:size/2+1], s[size/2+1:]
	mustPut(t, c, candidate, 1)
	killAll(away...)
	isolate(c, true, candidate)
	c.Run(700 * ms) // it logs a tick
	candidate.PowerOff()
	isolate(c, false, candidate)
	candidate.Start()
	c.Run(3 * time.Second)
	requireWaiting(t, candidate, "accept-risk")
	return c, candidate, stay, away
}

// requireRestartsToResume restarts each member in turn, and then a bare majority.
func requireRestartsToResume(t *testing.T, c *Cluster) {
	t.Helper()
	for _, m := range c.Machines {
		m.Kill()
		startAll(c.Machines...)
		within(t, c, 10*time.Second, "a restart", c.Whole)
	}
	for _, majority := range [][]*Machine{c.Machines[:len(c.Machines)/2+1], c.Machines[len(c.Machines)/2:]} {
		killAll(c.Machines...)
		startAll(majority...)
		within(t, c, 5*time.Second, "going on", serve(majority...))
	}
}

func TestARiskThatCameToNothingSpoilsNoRecord(t *testing.T) {
	c, candidate, _, _ := awaitOperator(t, 3)
	candidate.HangDisk(2 * time.Second)
	if err := candidate.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	old := candidate.Disk.Clone()
	c.Run(time.Second)
	candidate.Replace(old) // its new term never reached the disk
	requireRestartsToResume(t, c)
}

func TestAMemberThatReturnsFromARiskThatCameToNothingDisturbsNobody(t *testing.T) {
	for _, killed := range []bool{true, false} {
		t.Run(fmt.Sprint("killed: ", killed), func(t *testing.T) {
			c, candidate, stay, away := awaitOperator(t, 5)
			for _, l := range c.Links(candidate) { // its requests for votes come late
				l.FrozenUntil = c.Now() + 40*time.Second
			}
			term := candidate.Status().Term
			if err := candidate.AcceptRisk(); err != nil {
				t.Fatal(err)
			}
			within(t, c, time.Second, "a campaign", func() bool { return candidate.Status().Term > term })
			if c.Run(20 * ms); killed {
				candidate.Kill()
			}
			away[0].Start()
			within(t, c, 5*time.Second, "going on", serve(stay[0], stay[1], away[0]))
			before := stay[0].Status()
			c.Run(35 * time.Second)
			candidate.Start()
			if c.RunUntil(10*time.Second, func() bool { return !serve(stay[0], stay[1], away[0])() }) {
				t.Fatalf("the majority has stopped%s", c.describe())
			}
			mustPut(t, c, candidate, 1)
			if after := candidate.Status(); after.Term != before.Term || after.HistoryID != before.HistoryID {
				t.Errorf("the term or the history has changed%s", c.describe())
			}
			requireRestartsToResume(t, c)
		})
	}
}

func TestAWriteInFlightAtAnAcceptedRiskDoesNotRunInTheNewHistory(t *testing.T) {
	c, candidate, stay, _ := awaitOperator(t, 3)
	c.After(100*ms, func() {
		if err := candidate.AcceptRisk(); err != nil {
			t.Error(err)
		}
	})
	if c.Put(stay[0], 2) != 0 {
		t.Error("it was acknowledged")
	}
	within(t, c, 5*time.Second, "going on", serve(candidate, stay[0]))
	if value, answered := c.Get(stay[0], 2); value != 0 || !answered {
		t.Errorf("the new history has the value %d, answered %v", value, answered)
	}
}

func TestAProcessThatEndsBetweenACopyAndItsLogStillResumes(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes, limits.MinLogBytes = 1<<10, 1<<10
	c := founded(t, Config{Replicas: 3, Records: true, Limits: limits, UnreadableLogs: true})
	laggard, others := c.Machines[0], c.Machines[1:]
	killAll(c.Machines...)
	startAll(others...) // in a later term
	within(t, c, 5*time.Second, "going on", serve(others...))
	for range 100 {
		mustPut(t, c, others[0], 1)
	}
	laggard.filesHungUntil = c.Now() + 2*time.Second
	laggard.Start()
	c.Run(time.Second)
	killAll(others...) // It stores the copy, but needs a leader to move its log.
	c.Run(2 * time.Second)
	laggard.Kill()
	startAll(laggard, others[0])
	within(t, c, 10*time.Second, "going on", serve(laggard, others[0]))
}

func TestAFloorAheadOfEveryTermDoesNotLast(t *testing.T) {
	for _, term := range []uint64{9, 1 << 50} { // of this era, and of a later one
		c := founded(t, Config{Replicas: 3, Records: true})
		killAll(c.Machines...)
		for _, m := range c.Machines {
			record := new(wire.RunRecord)
			if err := record.UnmarshalVTUnsafe(m.record); err != nil {
				t.Fatal(err)
			}
			record.RejoinMarks = &wire.RejoinMarks{List: []*wire.RejoinMark{{At: &wire.Mark{Term: term}}}}
			m.record, _ = record.MarshalVT()
		}
		requireRestartsToResume(t, c)
	}
}
