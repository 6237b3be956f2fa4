package sim

import (
	"fmt"
	"math/bits"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func killAll(machines ...*Machine) {
	for _, m := range machines {
		m.Kill()
	}
}

func startAll(machines ...*Machine) {
	for _, m := range machines {
		m.Start()
	}
}

// With a whole minority dead, any of the others may restart.
func TestRestartedProcessesGoOnWithoutTheDead(t *testing.T) {
	for _, size := range []int{3, 5} {
		for dead := range uint(1) << size {
			for restarts := 1; bits.OnesCount(dead) == size/2 && restarts <= size/2+1; restarts++ {
				t.Run(fmt.Sprintf("dead %0*b, %d restart", size, dead, restarts), func(t *testing.T) {
					t.Parallel()
					c := founded(t, Config{Replicas: size, Records: true, Load: Load{Every: 20 * ms, MaxOutstanding: 40}})
					c.Run(200 * ms)
					var left []*Machine
					for seat, m := range seats(c) {
						if dead>>seat&1 != 0 {
							m.PowerOff()
						} else {
							left = append(left, m)
						}
					}
					for _, away := range []time.Duration{0, 12 * ms, 2 * time.Second} {
						c.Run(away)
						killAll(left[:restarts]...)
						c.Run(away)
						startAll(left...)
						within(t, c, 3*time.Second, "going on", serve(left...))
					}
					startAll(c.Machines...)
					c.Finish()
				})
			}
		}
	}
}

// requireNoLeaderUntilAllReturn checks that the running machines wait, and that a write outlasts that.
func requireNoLeaderUntilAllReturn(t *testing.T, c *Cluster, value uint64, running ...*Machine) {
	t.Helper()
	c.Run(10 * time.Second)
	for _, m := range running {
		requireWaiting(t, m, "accept-risk")
	}
	startAll(c.Machines...)
	within(t, c, 5*time.Second, "the return", c.Whole)
	requireValue(t, c, 1, value)
}

func TestAFolderCopiedBackBesideItsRecordDoesNotResume(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	s, old := seats(c), cloneDisks(c)
	isolate(c, true, s[2])
	value := mustPut(t, c, s[0], 1)
	s[0].PowerOff()
	s[1].CopyBack(old[s[1].index])
	isolate(c, false, s[2])
	s[1].Start()
	c.Run(2 * time.Second)
	s[1].Kill() // A second start must not take the old copy for the recorded one.
	s[1].Start()
	requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2])
}

// moveAway runs a member on a new host until it serves there, and returns the old one.
func moveAway(t *testing.T, c *Cluster, m *Machine) Host {
	t.Helper()
	home := m.MoveTo(Host{})
	m.Start()
	within(t, c, 5*time.Second, "the move", serve(m))
	return home
}

func returnWithOldDisk(m *Machine, home Host) {
	m.MoveTo(home)
	m.CopyBack(home.Disk)
	m.Start()
}

func TestARecordLeftBehindDoesNotResume(t *testing.T) {
	// Seat 2 is the only one left that knows of seat 1's move, and it lacks the write.
	for name, befall := range map[string]func(*testing.T, *Cluster, *Machine){
		"the witness stays up":     func(*testing.T, *Cluster, *Machine) {},
		"the witness has rejoined": func(t *testing.T, c *Cluster, m *Machine) { moveAway(t, c, m) },
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Records: true})
			s := seats(c)
			s[4].Kill()
			home := moveAway(t, c, s[1])
			befall(t, c, s[2])
			s[2].Kill()
			value := mustPut(t, c, s[0], 1)
			killAll(s[0], s[3])
			returnWithOldDisk(s[1], home)
			startAll(s[2], s[4])
			requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2], s[4])
		})
	}
}

// Nobody present knows of the second move, but the second mover's record knows of the first.
func TestTwoRecordsLeftBehindDoNotVouchForEachOther(t *testing.T) {
	c := founded(t, Config{Records: true})
	s := seats(c)
	s[4].Kill()
	first, second := moveAway(t, c, s[1]), moveAway(t, c, s[2])
	value := mustPut(t, c, s[0], 1)
	killAll(s[0], s[3])
	returnWithOldDisk(s[1], first)
	returnWithOldDisk(s[2], second)
	s[4].Start()
	requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2], s[4])
}

func TestAUnanimousElectionOutdatesARecordLeftBehind(t *testing.T) {
	for _, witnessMoves := range []bool{false, true} {
		t.Run(fmt.Sprint("the witness moves back with its disk: ", witnessMoves), func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			var homes []Host
			for _, m := range c.Machines {
				homes = append(homes, m.MoveTo(Host{}))
			}
			startAll(c.Machines...)
			within(t, c, 5*time.Second, "the move", c.Whole)
			s := seats(c)
			if s[2].Kill(); witnessMoves {
				s[2].MoveTo(homes[s[2].index])
			}
			value := mustPut(t, c, s[0], 1)
			s[0].Kill()
			returnWithOldDisk(s[1], homes[s[1].index])
			s[2].Start()
			requireNoLeaderUntilAllReturn(t, c, value, s[1], s[2])
		})
	}
}

func TestAnotherMembersRebootLeavesARecordCurrent(t *testing.T) {
	c := founded(t, Config{Records: true})
	s := seats(c)
	s[1].Kill()
	moveAway(t, c, s[2])
	mustPut(t, c, s[0], 1)
	s[0].PowerOff()
	s[3].PowerOff()
	s[2].Kill()
	startAll(s[1], s[2])
	within(t, c, 3*time.Second, "going on", serve(s[1], s[2], s[4]))
}

func TestASoleMemberRefusesAFolderThatWentBack(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Records: true})
	m, old := c.Machines[0], cloneDisks(c)[0]
	value := mustPut(t, c, m, 1)
	for range 40 { // more elections than a lineage remembers
		m.Kill()
		m.Start()
		within(t, c, time.Second, "a restart", c.Whole)
	}
	newer := m.Disk
	m.CopyBack(old)
	for range 2 {
		m.Start()
		c.Run(5 * time.Second)
		requireWaiting(t, m, "older copy", "accept-risk")
		m.Kill()
	}
	m.CopyBack(newer)
	m.Start()
	within(t, c, time.Second, "the start", c.Whole)
	requireValue(t, c, 1, value)

	m.CopyBack(old)
	m.Start()
	c.Run(time.Second)
	if err := m.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 2*time.Second, "going on", serve(m))
}

func TestARestartedProcessGoesOnBesideAHungDisk(t *testing.T) {
	for restarted := range 2 {
		c := founded(t, Config{Replicas: 3, Records: true})
		s := seats(c)
		mustPut(t, c, s[0], 1)
		s[2].HangDisk(time.Hour)
		s[restarted].Kill()
		s[restarted].Start()
		within(t, c, 5*time.Second, "going on", serve(s[0], s[1]))
		mustPut(t, c, s[restarted], 1)
	}
}

func TestARestartAmongHealthyPeersCatchesUpBeforeItVotes(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	for _, m := range followers(c) {
		m.Kill()
		m.Start()
		within(t, c, time.Second, "the restart", c.Whole)
	}
	if c.Reached["report of a resumed run"] != 0 {
		t.Error("a run resumed that nobody needed")
	}
}

func TestAnEmptiedSoleFounderWhoseRecordShowsPeersWaitsForThem(t *testing.T) {
	for _, peersCall := range []bool{true, false} {
		c := founded(t, Config{Replicas: 1, Spares: 2, Records: true})
		m := c.Machines[0]
		add(t, c, c.Machines[1], false)
		add(t, c, c.Machines[2], false)
		startAll(c.Machines...)
		c.Run(3 * time.Second) // they catch up, and are promoted
		value := mustPut(t, c, m, 1)
		isolate(c, true, m)
		m.CopyBack(vfs.NewMem())
		m.Start()
		if c.RunUntil(time.Minute, serve(m)) {
			t.Fatal("it founded a second cluster")
		}
		if isolate(c, !peersCall, m); !peersCall { // the operator meant to start afresh
			requireWaiting(t, m, "steadyhand init")
			if err := m.AcceptRisk(); err != nil {
				t.Fatal(err)
			}
		}
		within(t, c, 3*time.Second, "the start", serve(m))
		if peersCall {
			requireValue(t, c, 1, value)
		}
	}
}
