package sim

import (
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

var forkSeeds = flag.Uint64("fork-seeds", 40, "how many random stories of accepted risks to run")

// shortTail makes a replica that is a few entries behind catch up by a copy of state.
func shortTail() replica.Limits {
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes, limits.MinLogBytes = 1<<10, 1<<10
	return limits
}

func putMany(t *testing.T, c *Cluster, key uint8, n int) (last uint64) {
	t.Helper()
	for range n {
		last = mustPut(t, c, c.Leader(), key)
	}
	return last
}

func cloneDisks(c *Cluster) (disks []*vfs.Mem) {
	c.Run(100 * ms)
	for _, m := range c.Machines {
		disks = append(disks, m.Disk.Clone())
	}
	return disks
}

func serve(machines ...*Machine) func() bool {
	return func() bool {
		return !slices.ContainsFunc(machines, func(m *Machine) bool {
			return !m.Status().Serving || m.Status().Leader == 0
		})
	}
}

// goOnFrom cuts everyone's power, and has an operator make some go on from their old disks.
func goOnFrom(t *testing.T, c *Cluster, disks []*vfs.Mem, present ...*Machine) {
	t.Helper()
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range present {
		m.Replace(disks[m.index].Clone())
		m.Start()
	}
	c.Run(time.Second)
	if err := present[0].AcceptRisk(); err != nil {
		t.Fatal(err, c.describe())
	}
	within(t, c, 5*time.Second, "going on", serve(present...))
}

func audit(t *testing.T, c *Cluster) {
	t.Helper()
	for range 5 {
		if err := c.Audit(); err != nil {
			t.Fatal(err)
		}
	}
}

// requireApart holds replicas to staying out of service, and to saying why and what to do.
func requireApart(t *testing.T, machines ...*Machine) {
	t.Helper()
	for _, m := range machines {
		s := m.Status()
		if s.Serving || !strings.Contains(s.Waiting, "history differs") || !strings.Contains(s.Waiting, "aside") {
			t.Errorf("%s should say that its history differs; serving is %v, and it says %q",
				m.name, s.Serving, s.Waiting)
		}
	}
}

// requireRescue checks that a member which was kept apart still has its writes, by going on from it alone.
func requireRescue(t *testing.T, c *Cluster, m *Machine, key uint8, want uint64) {
	t.Helper()
	for _, other := range c.Machines {
		if other != m {
			other.Replace(vfs.NewMem())
			other.Start()
		}
	}
	c.Run(time.Second)
	if err := m.AcceptRisk(); err != nil {
		t.Fatal(err, c.describe())
	}
	within(t, c, 5*time.Second, "the rescue", c.Whole)
	requireValue(t, c, key, want)
}

func TestAnAbandonedHistoryIsNeitherServedNorOverwritten(t *testing.T) {
	for variant := range 8 {
		copies, restarts, later := variant&1 != 0, variant&2 != 0, 5+55*(variant>>2)
		t.Run(fmt.Sprintf("copies %v, restarts %v, %d later writes", copies, restarts, later), func(t *testing.T) {
			t.Parallel()
			var cfg Config
			if copies {
				cfg.Limits = shortTail()
			}
			c := founded(t, cfg)
			mustPut(t, c, c.Leader(), 1)
			missing := forgetWrites(t, c, 0)
			only := c.clients.workload.lastValue
			putMany(t, c, 1, later) // the same key, so that the present states come to be equal
			isolate(c, false, missing)
			if restarts {
				missing.PowerOff()
				missing.Start()
			}
			c.Run(100 * ms)
			audit(t, c)
			requireApart(t, missing)
			requireRescue(t, c, missing, 1, only)
		})
	}
}

// A write is acknowledged before anyone's disk says that it is committed.
func TestAnAcknowledgedWriteThatWasNeverAppliedIsNotOverwritten(t *testing.T) {
	c := founded(t, Config{})
	mustPut(t, c, c.Leader(), 1)
	old, missing := cloneDisks(c), c.Leader()
	rest := followers(c)
	only := mustPut(t, c, missing, 1)
	goOnFrom(t, c, old, rest...)
	putMany(t, c, 1, 5)
	missing.Start()
	if missing.store.Revision() != 2 {
		t.Fatal("the write was applied on recovery, so this tests nothing")
	}
	audit(t, c)
	requireApart(t, missing)
	requireRescue(t, c, missing, 1, only)
}

func TestAMemberThatMerelyMissedTwoAcceptedRisksCatchesUp(t *testing.T) {
	for name, limits := range map[string]replica.Limits{"entries": replica.DefaultLimits(), "state": shortTail()} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Limits: limits})
			putMany(t, c, 1, 30)
			var last uint64
			for range 2 {
				goOnFrom(t, c, cloneDisks(c), c.Machines[:4]...)
				last = putMany(t, c, 1, 30)
			}
			c.Machines[4].Start()
			within(t, c, 2*time.Second, "the return", c.Whole)
			requireValue(t, c, 1, last)
			audit(t, c)
		})
	}
}

// Each side begins its era from the same entry, and neither knows of the other's.
func TestTwoRisksAcceptedFromOneStateStayApart(t *testing.T) {
	for seed := range uint64(6) { // the abandoned side has the higher terms in some
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{Seed: seed})
			mustPut(t, c, c.Leader(), 1)
			old := cloneDisks(c)
			goOnFrom(t, c, old, c.Machines[:3]...)
			putMany(t, c, 1, 10)
			goOnFrom(t, c, old, c.Machines[2:]...)
			last, term := putMany(t, c, 1, 20), c.Leader().Status().Term
			c.Machines[0].Start()
			c.Machines[1].Start()
			audit(t, c)
			requireApart(t, c.Machines[:2]...)
			if now := c.Leader().Status().Term; now != term {
				t.Errorf("their return moved the cluster from term %d to %d", term, now)
			}
			for _, m := range c.Machines[:2] { // as they advise; the second is a possible donor for the first
				m.Replace(vfs.NewMem())
				m.Start()
				within(t, c, 2*time.Second, "the return", serve(m))
				audit(t, c)
			}
			requireValue(t, c, 1, last)
		})
	}
}

// The abandoned member has run all along, and hears only the empty one, so it cannot know better.
func TestAnEmptyMemberIgnoresAnAbandonedOneThatHearsOnlyIt(t *testing.T) {
	for wiped := range 4 {
		c := founded(t, Config{Limits: shortTail()})
		mustPut(t, c, c.Leader(), 1)
		missing, m := forgetWrites(t, c, 0), c.Machines[wiped]
		putMany(t, c, 1, 5)
		m.Replace(vfs.NewMem())
		c.Link(m, missing).Cut, c.Link(missing, m).Cut = false, false
		m.Start()
		within(t, c, 5*time.Second, "the return", serve(m))
		missing.PowerOff()
		audit(t, c)
	}
}

// The empty member finds no good donor, and so turns to the peer that has applied the most.
func TestAnEmptyMemberNeverCopiesFromAnAbandonedOne(t *testing.T) {
	c := founded(t, Config{Limits: shortTail()})
	old, abandoned := cloneDisks(c), c.Machines[4]
	putMany(t, c, 1, 200)
	goOnFrom(t, c, old, c.Machines[:4]...)
	last := putMany(t, c, 1, 30)
	abandoned.Start()
	others := slices.DeleteFunc(followers(c), func(m *Machine) bool { return m == abandoned })
	empty := others[0]
	empty.Replace(vfs.NewMem())
	c.overhear = func(from, _ *Machine, m *wire.Message) {
		if slices.Contains(others[1:], from) && m.Report != nil {
			m.Report.CannotLead = true // so that they are no better donors
		}
	}
	empty.Start()
	within(t, c, 5*time.Second, "the return", serve(empty))
	if got, _ := c.Get(empty, 1); got != last {
		t.Errorf("it read %d, want %d", got, last)
	}
	audit(t, c)
}

// The missing member's log is no better than the one at the fork, and yet is no part of it. Here that is because
// trusted disks were rolled back; it also happens when an entry of an old term is committed late.
func TestNoOldStateIsKeptInACopyAcrossAFork(t *testing.T) {
	c := founded(t, Config{Limits: shortTail(), TrustDisk: true})
	putMany(t, c, 1, 5)
	old, present, missing := cloneDisks(c), c.Machines[:4], c.Machines[4]
	putMany(t, c, 1, 20)
	c.Run(100 * ms)
	c.stopChecking()
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range present {
		m.Replace(old[m.index])
		m.Start()
	}
	within(t, c, 5*time.Second, "an ordinary election", serve(present...))
	putMany(t, c, 1, 60)
	disks := cloneDisks(c)
	disks[0], disks[1] = vfs.NewMem(), vfs.NewMem()
	goOnFrom(t, c, disks, present...)
	missing.Start()
	within(t, c, 5*time.Second, "the return", func() bool { return missing.store.Revision() > 60 && c.Whole() })
	audit(t, c)
}

// A greeting passes on a roster before any message, and the abandoned one may have the higher version.
func TestAnAbandonedRosterIsNotKept(t *testing.T) {
	higher := 0
	for seed := range uint64(6) {
		c := founded(t, Config{Seed: seed})
		old := cloneDisks(c)
		goOnFrom(t, c, old, c.Machines[:3]...)
		putMany(t, c, 1, 5)
		abandoned := c.Machines[0].process.roster
		goOnFrom(t, c, old, c.Machines[2:]...)
		putMany(t, c, 1, 5)
		want, empty := c.Leader().process.roster.Version, c.Machines[1]
		if abandoned.Version > want {
			higher++
		}
		empty.Replace(vfs.NewMem())
		empty.Start()
		for _, m := range c.Machines[1:] {
			m.process.post(input{from: c.Machines[0].id, message: &wire.Message{Roster: abandoned}})
		}
		within(t, c, 2*time.Second, "the return", serve(empty))
		for _, m := range c.Machines[1:] {
			if got := m.process.roster.Version; got != want {
				t.Errorf("seed %d: %s has roster %d, want %d", seed, m.name, got, want)
			}
		}
	}
	if higher == 0 {
		t.Error("the abandoned roster was never the higher, so this tests nothing")
	}
}

// restore gives a machine the folder of a new cluster's member. Its backup had the given values of key 1, one
// after another, and came from a cluster that had itself been restored so many times.
func restore(t *testing.T, m *Machine, earlierRestores int, values ...uint64) {
	t.Helper()
	st := store.New()
	defer st.Close()
	for i, value := range values {
		kv := &mvccpb.KeyValue{Key: keyBytes(scripted + 1), Value: binary.BigEndian.AppendUint64(nil, value),
			CreateRevision: 2, ModRevision: int64(2 + i), Version: int64(1 + i)}
		if err := st.LoadChange(kv); err != nil {
			t.Fatal(err)
		}
	}
	for range earlierRestores {
		st.Refound()
	}
	index, term := st.Refound()
	m.Replace(vfs.NewMem())
	identity := datadir.Identity{ClusterID: 1, MemberID: m.id, Name: m.name}
	if err := datadir.Reserve(m.Disk); err != nil {
		t.Fatal(err)
	}
	err := datadir.Found(m.Disk, identity, func(add func([]byte) error) (checkpoint.Meta, error) {
		chunk, err := st.Export(nil, nil)
		if err == nil {
			err = add(chunk.Data)
		}
		return checkpoint.Meta{Index: index, Term: term, Cursor: chunk.Next}, err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Each letter is a member: R has the right file; W has another, from a cluster that was restored before; V has
// one that differs only in an old version; O has kept the old cluster's folder; and - is empty.
func TestMembersRestoredFromDifferentFilesStayApart(t *testing.T) {
	const right = 1001
	for members, serves := range map[string]bool{
		"WRRRR": true, "RRRWW": true, "VRRRR": true, "RRRRV": true, "ORRRO": true, "-RRRW": true, "RRR--": true,
		"RRWW-": false, "RRWVO": false, "RR--W": false,
	} {
		t.Run(members, func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{})
			putMany(t, c, 1, 10)
			c.stopChecking()
			var odd, rest []*Machine
			for i, m := range c.Machines {
				switch m.PowerOff(); members[i] {
				case 'R':
					restore(t, m, 0, 1000, right)
				case 'W':
					restore(t, m, 1, 2000, 2001)
				case 'V':
					restore(t, m, 0, 3000, right)
				case '-':
					m.Replace(vfs.NewMem())
				}
				if strings.ContainsRune("R-", rune(members[i])) {
					rest = append(rest, m)
				} else {
					odd = append(odd, m)
				}
			}
			for _, m := range c.Machines {
				m.Start()
			}
			c.Run(3 * time.Second)
			requireApart(t, odd...)
			if !serves {
				requireApart(t, c.Machines[0])
				if c.Leader() != nil {
					t.Errorf("a file that no majority has is served%s", c.describe())
				}
				return
			}
			within(t, c, time.Second, "the founding", serve(rest...))
			audit(t, c)
			for _, m := range odd {
				m.Replace(vfs.NewMem())
				m.Start()
			}
			within(t, c, 2*time.Second, "the return", c.Whole)
			requireValue(t, c, 1, right)
			audit(t, c)
		})
	}
}

func TestAMemberOfAnEarlierClusterWithTheSameFlagsStaysApart(t *testing.T) {
	for name, prepare := range map[string]func(*Machine){
		"empty":    func(m *Machine) { m.Replace(vfs.NewMem()) },
		"restored": func(m *Machine) { restore(t, m, 0, 1000) },
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{})
			c.stopChecking()
			var forgotten *vfs.Mem
			for range 2 {
				forgotten = cloneDisks(c)[4]
				for _, m := range c.Machines {
					prepare(m)
				}
				for _, m := range c.Machines {
					m.Start()
				}
				within(t, c, 2*time.Second, "the founding", c.Whole)
				putMany(t, c, 1, 10)
			}
			putMany(t, c, 1, 10)
			c.Machines[4].Replace(forgotten)
			c.Machines[4].Start()
			audit(t, c)
			requireApart(t, c.Machines[4])
		})
	}
}

func TestAForgottenMemberDoesNotUndoASecondRestoreOfOneFile(t *testing.T) {
	c := founded(t, Config{})
	c.stopChecking()
	restoreAll := func(machines []*Machine) {
		for _, m := range c.Machines {
			m.PowerOff()
		}
		for _, m := range machines {
			restore(t, m, 0, 1000)
		}
		for _, m := range c.Machines {
			m.Start()
		}
		c.Run(2 * time.Second)
	}
	restoreAll(c.Machines)
	putMany(t, c, 1, 10)
	restoreAll(c.Machines[:4])
	requireWaiting(t, c.Machines[0], "just been restored", "r5")

	c.Machines[4].Replace(vfs.NewMem())
	c.Machines[4].Start()
	within(t, c, 2*time.Second, "the founding", c.Whole)
	requireValue(t, c, 1, 1000)
}

// Each story accepts several risks under load, on any majority with disks from any earlier time, and lets
// the others return with whatever they hold. An operator empties only those that say that they differ.
func TestRandomAcceptedRisksLeaveOneHistory(t *testing.T) {
	for seed := range *forkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cfg := Config{Seed: seed, Replicas: 3 + 2*int(seed%2)}
			cfg.Load = Load{Every: 40 * ms, MaxOutstanding: 10, Stock: 1}
			if seed&2 != 0 {
				cfg.Limits = shortTail()
			}
			c := founded(t, cfg)
			c.Run(time.Second)
			past := [][]*vfs.Mem{cloneDisks(c)}
			for range 3 {
				c.Run(c.upTo(time.Second))
				past = append(past, cloneDisks(c))
				c.Run(c.upTo(pick(c.rand, ms, time.Second)))
				order := slices.Clone(c.Machines)
				c.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
				present, missing := order[:cfg.Replicas/2+1], order[cfg.Replicas/2+1:]
				goOnFrom(t, c, pick(c.rand, past...), present...)
				c.Run(c.upTo(2 * time.Second))
				for _, m := range missing {
					m.Start()
				}
				audit(t, c)
				for _, m := range missing {
					if !m.Status().Serving {
						requireApart(t, m)
						m.Replace(vfs.NewMem())
						m.Start()
					}
				}
				within(t, c, 5*time.Second, "the return", c.Whole)
				audit(t, c)
			}
		})
	}
}

// Nothing is committed until the empty member has its copy, so the one that returns has applied as much as the leader.
func TestACopyAfterAnAcceptedRiskEndsBesideAMemberOfTheOldEra(t *testing.T) {
	for seed := range uint64(3) {
		limits := shortTail()
		limits.BatchBytes, limits.FetchBytes = 256, 256 // so that the copy takes several windows
		c := founded(t, Config{Replicas: 3, Seed: seed, Limits: limits})
		last := putMany(t, c, 1, 60)
		c.Run(100 * ms)
		for _, m := range c.Machines {
			m.PowerOff()
		}
		kept, empty, returned := c.Machines[0], c.Machines[1], c.Machines[2]
		empty.Replace(vfs.NewMem())
		kept.Start()
		empty.Start()
		c.Link(kept, empty).BulkBytesASecond = 4 << 10
		c.Run(time.Second)
		if err := kept.AcceptRisk(); err != nil {
			t.Fatal(err, c.describe())
		}
		within(t, c, time.Second, "the election", func() bool { return kept.Status().Leader != 0 })
		returned.Start()
		within(t, c, 10*time.Second, "the copy", c.Whole)
		requireValue(t, c, 1, last)
	}
}

// With no leader to show which era is wanted, a copy keeps to the one that it began in, unless its donors are gone.
func TestACopyWithoutALeaderKeepsToOneEra(t *testing.T) {
	const begun, written = "copying state from a peer, everything=true", "checkpoint written, base=true"
	for _, donorLeaves := range []bool{false, true} {
		limits := shortTail()
		limits.BatchBytes, limits.FetchBytes = 256, 256 // so that the copy takes several windows
		c := founded(t, Config{Replicas: 5, Seed: 1, Limits: limits})
		last := putMany(t, c, 1, 60)
		c.Run(100 * ms)
		for _, m := range c.Machines {
			m.PowerOff()
		}
		leader, empty, donor := c.Machines[0], c.Machines[1], c.Machines[2]
		empty.Replace(vfs.NewMem())
		for _, m := range c.Machines {
			if m != empty {
				c.Link(m, empty).BulkBytesASecond = 1 << 10
			}
		}
		for _, m := range c.Machines[:3] {
			m.Start()
		}
		c.Run(time.Second)
		for _, m := range c.Machines[:3] {
			if err := m.AcceptRisk(); err != nil {
				t.Fatal(err, c.describe())
			}
		}
		within(t, c, time.Second, "the election", func() bool { return leader.Status().Leader != 0 })
		if leader.Status().Leader == donor.id {
			leader, donor = donor, leader
		}
		c.Run(500 * ms)
		leader.PowerOff()
		c.Machines[3].Start()
		c.Machines[4].Start()
		want, bases := 1, c.Reached[written]
		if donorLeaves {
			donor.PowerOff()
			want = 2
		}
		within(t, c, 10*time.Second, "the copy", func() bool { return c.Reached[written] > bases })
		if got := c.Reached[begun]; got != want {
			t.Fatalf("donor leaves: %v; the copy began %d times, want %d", donorLeaves, got, want)
		}
		leader.Start()
		if donorLeaves {
			donor.Start()
		}
		within(t, c, 20*time.Second, "the recovery", c.Whole)
		requireValue(t, c, 1, last)
	}
}
