package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A member is first restored from the wrong file, and then from the right one. When it alone still has a
// write, the late messages of its first run must not make the others found the cluster again without it.
func TestALateMessageFromAWrongRestoreExcusesNoVoter(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	c.stopChecking()
	rolledBack, laggard, holder := c.Machines[0], c.Machines[1], c.Machines[2]
	for _, m := range c.Machines {
		m.PowerOff()
	}
	var late []*wire.Message
	c.overhear = func(from, to *Machine, m *wire.Message) {
		if from == holder && to == rolledBack {
			late = append(late, proto.CloneOf(m))
		}
	}
	restore(t, rolledBack, 0, 1000)
	restore(t, laggard, 0, 1000)
	restore(t, holder, 0, 2000)
	justRestored := rolledBack.Disk.Clone()
	holder.Start()
	rolledBack.Start()
	c.Run(time.Second)

	c.overhear = func(_, to *Machine, m *wire.Message) {
		if to == laggard && len(m.Raft.GetEntries())+len(m.Piece.GetEntries()) > 0 {
			m.Raft, m.Piece = nil, nil
		}
	}
	holder.PowerOff()
	restore(t, holder, 0, 1000)
	holder.Start()
	laggard.Start()
	within(t, c, 5*time.Second, "the founding", serve(rolledBack, holder))
	want := mustPut(t, c, rolledBack, 1)

	holder.PowerOff()
	rolledBack.PowerOff()
	rolledBack.Replace(justRestored)
	rolledBack.Start()
	c.overhear = nil
	c.Run(time.Second)
	for _, m := range late {
		rolledBack.process.post(input{from: holder.id, message: m})
	}
	c.Run(3 * time.Second)
	if got, answered := c.Get(rolledBack, 1); answered && got != want {
		t.Fatalf("read %d, want %d", got, want)
	}

	holder.Start()
	within(t, c, 5*time.Second, "the return", c.Whole)
	requireValue(t, c, 1, want)
}

// One disk has gone back to the restore, and another member voted in the first election but got no entry.
func TestAVoterWithoutEntriesDoesNotPassForNewlyRestored(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	c.stopChecking()
	rolledBack, laggard, holder := c.Machines[0], c.Machines[1], c.Machines[2]
	for _, m := range c.Machines {
		m.PowerOff()
		restore(t, m, 0, 1000)
	}
	justRestored := rolledBack.Disk.Clone()
	c.overhear = func(_, to *Machine, m *wire.Message) {
		if to == laggard && len(m.Raft.GetEntries())+len(m.Piece.GetEntries()) > 0 {
			m.Raft, m.Piece = nil, nil
		}
	}
	for _, m := range c.Machines {
		m.Start()
	}
	within(t, c, 5*time.Second, "the founding", serve(rolledBack, holder))
	want := mustPut(t, c, rolledBack, 1)

	holder.PowerOff()
	rolledBack.PowerOff()
	rolledBack.Replace(justRestored)
	c.Run(time.Second)
	c.overhear = nil
	rolledBack.Start()
	holder.Start()
	within(t, c, 5*time.Second, "the return", c.Whole)
	requireValue(t, c, 1, want)
}

// All are restored again, and vote, but get no entry. Then one returns with its disk from the first restore.
func TestVotesAfterASecondRestoreDoNotLetTheFirstReplaceIt(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	c.stopChecking()
	forgotten := c.Machines[2]
	restart := func(change func(*Machine)) {
		for _, m := range c.Machines {
			m.PowerOff()
			change(m)
		}
		c.Run(time.Second)
		for _, m := range c.Machines {
			m.Start()
		}
	}
	restart(func(m *Machine) { restore(t, m, 0, 1000) })
	within(t, c, 5*time.Second, "the founding", c.Whole)
	mustPut(t, c, forgotten, 1)
	c.Run(time.Second)
	first := forgotten.Disk.Clone()

	c.overhear = func(_, _ *Machine, m *wire.Message) {
		if len(m.Raft.GetEntries())+len(m.Piece.GetEntries()) > 0 {
			m.Raft, m.Piece = nil, nil
		}
	}
	restart(func(m *Machine) { restore(t, m, 0, 1000) })
	within(t, c, 5*time.Second, "the votes", func() bool {
		return !slices.ContainsFunc(c.Machines, func(m *Machine) bool { return m.Status() == nil || m.Status().Term < 2 })
	})
	c.Run(100 * time.Millisecond)
	restart(func(m *Machine) {
		if m == forgotten {
			m.Replace(first)
		}
	})
	c.overhear = nil
	c.Run(3 * time.Second)
	requireWaiting(t, c.Machines[0], "just been restored", forgotten.name)
}

// Most are restored again while the first restore's leader is paused. It wakes, and still says that it leads.
func TestAForgottenLeaderDoesNotUndoASecondRestore(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := founded(t, Config{Replicas: size})
		c.stopChecking()
		restoreAll := func(machines []*Machine) {
			for _, m := range machines {
				m.PowerOff()
				restore(t, m, 0, 1000)
			}
			c.Run(time.Second)
			for _, m := range machines {
				m.Start()
			}
		}
		restoreAll(c.Machines)
		within(t, c, 5*time.Second, "the founding", c.Whole)
		forgotten, again := c.Leader(), followers(c)[:size/2+1]
		want := mustPut(t, c, forgotten, 1)

		forgotten.Pause(1300 * time.Millisecond)
		restoreAll(again)
		c.Run(5 * time.Second)
		requireWaiting(t, again[0], "just been restored", forgotten.name)
		if err := again[0].AcceptRisk(); err != nil {
			t.Fatal(err)
		}
		within(t, c, 5*time.Second, "the operator's choice", c.Whole)

		restoreAll(followers(c)[:1])
		within(t, c, 5*time.Second, "a restored minority's return", c.Whole)
		requireValue(t, c, 1, want)
	}
}
