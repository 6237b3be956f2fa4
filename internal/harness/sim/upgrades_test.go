package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

var rareUpgrades = []string{
	"OP_FINALIZE_UPGRADE done", "old program ended on a peer's word", "old program ended at the entry",
	"old program ended at its log", "old program ended at its checkpoint", "log reset to copied state",
}

func TestSeedsWithUpgrades(t *testing.T) {
	testSeeds(t, SeedWithUpgrades, seedsToRun(10), rareUpgrades)
}

func install(t *testing.T, c *Cluster, program uint32, machines ...*Machine) {
	t.Helper()
	for _, m := range machines {
		m.Install(program)
		m.Start()
	}
	within(t, c, 5*time.Second, "the restart", c.Whole)
}

func requireVersion(t *testing.T, c *Cluster, want uint32) {
	t.Helper()
	c.Run(time.Second)
	for _, m := range c.Members() {
		if got := m.Status().ClusterVersion; got != want || m.store.ClusterVersion() != want {
			t.Fatalf("%s is at version %d and its store at %d, want %d", m.name, got, m.store.ClusterVersion(), want)
		}
	}
}

func TestAClusterBeginsAtTheNewestVersionThatItsFoundersShare(t *testing.T) {
	requireVersion(t, founded(t, Config{Replicas: 3}), newProgram)
	for i := range 3 { // Whichever leads.
		c := newCluster(t, Config{Replicas: 3})
		install(t, c, oldProgram, c.Machines[i])
		requireVersion(t, c, oldProgram)
	}
}

func TestFinalizingTakesEveryMember(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1, OldPrograms: 4})
	requireRefusal := func(want string) {
		t.Helper()
		if err := answer(t, c, c.Finalize); err == nil || !strings.Contains(err.Error()+";", want+";") {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	learner := c.Machines[3]
	add(t, c, learner, true)
	learner.Start()
	install(t, c, newProgram, c.Machines[0])
	requireRefusal("too old on r2, r3, r4")
	install(t, c, newProgram, c.Machines[1:3]...)
	requireRefusal("too old on r4")
	install(t, c, newProgram, learner)
	requireVersion(t, c, oldProgram)
	learner.Kill() // Its last report is still fresh.
	requireRefusal("no answer from r4")
	install(t, c, newProgram, learner)
	for range 2 {
		if err := answer(t, c, c.Finalize); err != nil {
			t.Fatal(err)
		}
	}
	requireVersion(t, c, newProgram)
	c.Finish()
}

// The leader grants the copy, and logs a roster of the new version. Only the store knows that it has run before.
func TestALateCopyOfARefusedFinalizeStopsNoOldProgram(t *testing.T) {
	c := founded(t, Config{Replicas: 3, OldPrograms: 3})
	for range 2 {
		request := command(api.Op_OP_FINALIZE_UPGRADE, &api.FinalizeRequest{AtLeast: newProgram})
		request.Session, request.Sequence = 7, 1
		o := offer(c, c.Leader(), service.Call{Command: request})
		if within(t, c, 5*time.Second, "an answer", func() bool { return o.done }); o.Err == nil {
			t.Fatal("it was not refused")
		}
		install(t, c, newProgram, c.Machines...)
	}
	if !slices.ContainsFunc(c.ledger.committed, func(e *entry) bool { return finalizes(e.data) }) {
		t.Fatal("the copy was not logged as granted")
	}
	install(t, c, oldProgram, c.Machines...)
	requireVersion(t, c, oldProgram)
	c.Finish()
}

func finalizes(data []byte) bool {
	e := new(wire.Entry)
	return e.Decode(data) == nil && e.Change.GetRoster().GetClusterVersion() == newProgram
}

func TestProgramsThatGoBackAsFinalizeIsProposedEndAndLoseNothing(t *testing.T) {
	for _, n := range []int{1, 2, 3} {
		c := founded(t, Config{Replicas: 3, OldPrograms: 3, Load: Load{Every: 5 * ms, MaxOutstanding: 40, ValueBytes: 16, LeaseHolders: 3}})
		install(t, c, newProgram, c.Machines...)
		rolledBack := append(followers(c), c.Leader())[:n]
		c.overhear = func(_, _ *Machine, m *wire.Message) {
			if slices.ContainsFunc(m.Raft.GetEntries(), func(e *wire.LogEntry) bool { return finalizes(e.Data) }) {
				c.overhear = nil
				isolate(c, true, c.Leader()) // The entry is on its way to every disk, and nobody can commit it.
				c.After(5*ms, func() {
					isolate(c, false, c.Machines...)
					for _, m := range rolledBack {
						m.Install(oldProgram)
					}
				})
			}
		}
		c.Finalize(func(error) {})
		ended := func(m *Machine) bool { return m.process == nil }
		within(t, c, 5*time.Second, "the end of an old program", func() bool { return slices.ContainsFunc(rolledBack, ended) })
		if c.Run(time.Second); n == 1 && c.Put(c.Leader(), 0) == 0 {
			t.Fatal("the others do not go on")
		}
		install(t, c, newProgram, c.Machines...)
		requireVersion(t, c, newProgram)
		c.Finish()
	}
}

// This seed found B800: a checkpoint's export followed the entry at which an old program's store stops.
func TestAnOutdatedProgramDoesNotTakeItsStateForWrong(t *testing.T) {
	if v := SeedWithUpgrades(947021930, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}
