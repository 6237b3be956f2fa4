package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// onManyMachines founds a cluster whose members can be reached from other machines, so that the rules on growth hold.
func onManyMachines(t *testing.T, cfg Config) *forkStory {
	t.Helper()
	cfg.Records = true
	s := &forkStory{Cluster: founded(t, cfg)}
	s.Run(time.Second)
	founders := s.Machines[:cfg.Replicas]
	for i, m := range s.Machines {
		m.growth = members.Flags{Reachable: true, Existing: i >= cfg.Replicas, FoundedAlone: i == 0 && cfg.Replicas == 1}
	}
	for _, m := range founders {
		nameInFlags(m, founders...)
		s.restart(m)
	}
	return s
}

func (s *forkStory) restart(m *Machine) {
	m.Kill()
	m.Start()
	s.awaitService("a restart", []*Machine{m})
	s.Run(time.Second)
}

// obey restarts the members that a refusal names, with the flags that it gives. It reports whether there was one.
func (s *forkStory) obey(t *testing.T, refusal error) bool {
	t.Helper()
	if refusal == nil {
		return false
	}
	_, steps, _ := strings.Cut(refusal.Error(), ": restart ")
	names, flags, found := strings.Cut(steps, " with --initial-cluster-state existing")
	if !found {
		t.Fatal(refusal)
	}
	for _, m := range s.Members() {
		if !slices.Contains(strings.Split(names, ", then "), m.name) {
			continue
		}
		if m.growth.Existing = true; strings.Contains(flags, "--initial-cluster ") {
			m.named = nil
			m.flags++
			nameInFlags(m, s.Members()...)
		}
		s.restart(m)
	}
	return true
}

// growAsTold adds a voter, and reports whether that was refused at first.
func (s *forkStory) growAsTold(t *testing.T) (refused bool) {
	t.Helper()
	m := s.spare()
	if refused = s.obey(t, answer(t, s.Cluster, func(done func(error)) { s.Add(m, false, done) })); refused {
		add(t, s.Cluster, m, false)
	}
	nameInFlags(m, s.Members()...)
	m.Start()
	s.await("a promotion", func() bool { return !m.Member().Learner })
	s.Run(time.Second)
	return refused
}

// requireNoSecondCluster reboots the voters of a past on their disks of that time, cut off from the rest.
func (s *forkStory) requireNoSecondCluster(t *testing.T, p past) {
	t.Helper()
	rest := slices.DeleteFunc(s.Members(), func(m *Machine) bool { return slices.Contains(p.voters, m) })
	s.written = s.write(rest[0], trueKey, 1)
	s.intact = rest
	s.cut(true, p.voters...)
	for i, m := range p.voters {
		m.Replace(p.disks[i])
	}
	startAll(p.voters...)
	if s.RunUntil(10*time.Second, func() bool { return slices.ContainsFunc(p.voters, func(m *Machine) bool { return m.Status().Serving }) }) {
		t.Fatalf("an old disk serves%s", s.describe())
	}
	s.cut(false, s.Machines...)
	s.requireTrueHistory(s.Members())
}

// B2302.
func TestNoFormerVotersGoOnOnceTheyAreAMinority(t *testing.T) {
	for founders := 1; founders <= 4; founders++ {
		for former := founders; former <= 4; former++ {
			t.Run(fmt.Sprintf("founded by %d, and the disks of %d", founders, former), func(t *testing.T) {
				t.Parallel()
				s := onManyMachines(t, Config{Replicas: founders, Spares: 9 - founders})
				for len(s.Members()) < former {
					s.growAsTold(t)
				}
				s.copyDisks()
				for len(s.Members()) <= 2*former {
					s.growAsTold(t)
				}
				s.requireNoSecondCluster(t, s.pasts[0])
			})
		}
	}
}

func TestFormerVotersDoNotGoOnWithFlagsThatNamedTheOthersInAdvance(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 4})
	const flagsOfSeven = 7
	for _, m := range s.Machines[:3] {
		m.named, m.flags = nil, flagsOfSeven
		for _, other := range slices.DeleteFunc(slices.Clone(s.Machines), func(other *Machine) bool { return other == m }) {
			m.named = append(m.named, &wire.Member{Name: other.name, Flags: flagsOfSeven})
		}
		s.restart(m)
	}
	s.copyDisks()
	for len(members.Voters(s.ledger.roster())) < 7 {
		s.growAsTold(t)
	}
	s.requireNoSecondCluster(t, s.pasts[0])
}

// B2510. Two of the three former voters are a minority of five, and the third is a standby by then.
func TestFormerVotersDoNotGoOnOnceASwapAndAGrowthHaveMadeThemAMinority(t *testing.T) {
	for _, swapsFirst := range []bool{false, true} {
		s := onManyMachines(t, Config{Replicas: 3, Spares: 3})
		s.StartStandbys(1)
		s.Run(time.Second)
		s.copyDisks()
		for _, swaps := range []bool{swapsFirst, !swapsFirst} {
			if swaps {
				setSwaps(t, s.Cluster, &api.SwapRequest{From: s.Machines[2].id})
				awaitStandby(t, s.Cluster, s.Machines[2])
			} else {
				s.growAsTold(t)
				s.growAsTold(t)
			}
		}
		s.requireNoSecondCluster(t, s.pasts[0])
	}
}

func TestFiveVotersWithStandbysReplaceAMemberEitherWayWithTheirFirstFlags(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 5, Spares: 4})
	s.StartStandbys(2)
	remove := func(m *Machine) {
		if err := answer(t, s.Cluster, func(done func(error)) { s.Remove(m, done) }); err != nil {
			t.Fatal(err)
		}
	}
	remove(s.Machines[4])
	for size := 5; size <= 6; size++ {
		if s.growAsTold(t) {
			t.Errorf("voter %d was refused", size)
		}
	}
	remove(s.Machines[3])
}

// B2514.
func TestFormerVotersDoNotGoOnThoughTheyRememberRemovedMembers(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 7})
	for range 3 {
		s.growAsTold(t)
		newest := s.Members()[3]
		if err := answer(t, s.Cluster, func(done func(error)) { s.Remove(newest, done) }); err != nil {
			t.Fatal(err)
		}
		newest.PowerOff()
	}
	s.Run(time.Second)
	s.copyDisks()
	for len(s.Members()) < 7 {
		s.growAsTold(t)
	}
	s.requireNoSecondCluster(t, s.pasts[0])
}

// B2511.
func TestAVoterThatWasLeftAloneIsHeldToItsFlagAfterwards(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 3})
	for _, m := range s.Machines[1:3] {
		if err := answer(t, s.Cluster, func(done func(error)) { s.Remove(m, done) }); err != nil {
			t.Fatal(err)
		}
	}
	s.growAsTold(t)
	s.growAsTold(t)
	first := s.Machines[0]
	first.growth.Existing = false
	if s.restart(first); !first.growth.WasAlone(s.ledger.roster(), first.id) || !s.growAsTold(t) {
		t.Error("nobody has noticed that it lost the flag")
	}
}

// B2512.
func TestFlagsThatNameALearnerAndAStandbyStopOldDisks(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 5})
	s.StartStandbys(1)
	learner := s.spare()
	add(t, s.Cluster, learner, true)
	learner.Start()
	s.Run(2 * time.Second)
	s.copyDisks()
	if err := answer(t, s.Cluster, func(done func(error)) { s.Promote(learner, done) }); err != nil {
		t.Fatal(err)
	}
	for _, m := range s.Machines[:3] {
		m.named = nil
		nameInFlags(m, s.Members()...)
	}
	s.requireNoSecondCluster(t, s.pasts[0])
}

func TestGrowthIsRefusedOnlyWhereTheFlagsMustChange(t *testing.T) {
	for founders, want := range map[int][]int{1: {2, 7}, 2: {7}, 3: {7}, 5: {9}, 7: nil} {
		s := onManyMachines(t, Config{Replicas: founders, Spares: 9 - founders})
		var refused []int
		for size := founders + 1; size <= 9; size++ {
			if s.growAsTold(t) {
				refused = append(refused, size)
			}
		}
		if !slices.Equal(refused, want) {
			t.Errorf("%d founders were refused the sizes %v, want %v", founders, refused, want)
		}
	}
}

func TestALearnerIsNoWayRoundTheRulesOnGrowth(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 1, Spares: 1})
	learner := s.spare()
	add(t, s.Cluster, learner, true)
	learner.Start()
	s.Run(2 * time.Second)
	promote := func(done func(error)) { s.Promote(learner, done) }
	if !s.obey(t, answer(t, s.Cluster, promote)) {
		t.Fatal("the promotion was not refused")
	}
	if err := answer(t, s.Cluster, promote); err != nil {
		t.Fatal(err)
	}
}

// B2431. With two old disks, the founder that was away would have been the third of the former voters.
func TestThreeDoNotBecomeFiveWhileOneOfThemIsAway(t *testing.T) {
	for _, atOnce := range []bool{false, true} {
		s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
		away, fourth, fifth := s.Machines[2], s.Machines[3], s.Machines[4]
		away.Kill()
		if add(t, s.Cluster, fourth, false); atOnce {
			add(t, s.Cluster, fifth, false)
			fifth.Start()
		}
		fourth.Start()
		s.Run(5 * time.Second)
		if voters := len(members.Voters(s.ledger.roster())); voters != 4 {
			t.Fatalf("there are %d voters", voters)
		}
		if !atOnce {
			err := answer(t, s.Cluster, func(done func(error)) { s.Add(fifth, false, done) })
			if err == nil || !strings.Contains(err.Error(), "start or remove "+away.name) {
				t.Fatalf("adding the fifth gave %v", err)
			}
		}
		if away.Start(); !atOnce {
			s.awaitService("its return", []*Machine{away})
			add(t, s.Cluster, fifth, false)
			fifth.Start()
		}
		s.await("the fifth vote", func() bool { return len(members.Voters(s.ledger.roster())) == 5 })
	}
}

func TestFewVotersWaitAfterARebootOnlyIfTheyMayHaveGrown(t *testing.T) {
	for name, c := range map[string]struct {
		voters, rebooted int
		existing         bool
		waitsFor         string
	}{
		"one that cannot grow":   {voters: 1, rebooted: 1},
		"one that only restarts": {voters: 1, existing: true},
		"one that may grow":      {voters: 1, rebooted: 1, existing: true, waitsFor: "start it without that flag"},
		"one of two":             {voters: 2, rebooted: 1, existing: true},
		"both of two":            {voters: 2, rebooted: 2, waitsFor: "both voters have rebooted"},
		"three":                  {voters: 3, rebooted: 3, existing: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := onManyMachines(t, Config{Replicas: c.voters})
			s.written = s.write(s.Machines[0], trueKey, 1)
			killAll(s.Machines...)
			for i, m := range s.Machines {
				if m.growth.Existing = c.existing; i < c.rebooted {
					m.PowerOff()
				}
			}
			if startAll(s.Machines...); c.waitsFor != "" {
				s.Run(5 * time.Second)
				requireWaiting(t, s.Machines[0], c.waitsFor, "accept-risk")
				if err := s.Machines[0].AcceptRisk(); err != nil {
					t.Fatal(err)
				}
			}
			s.requireTrueHistory(s.Machines)
		})
	}
}

func TestAClusterThatHasGrownIsFinalizedOnlyWithFlagsThatAllowIt(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2, Records: true, OldPrograms: 3})}
	s.Run(time.Second)
	s.copyDisks()
	s.grow()
	s.grow()
	for i, m := range s.Machines {
		m.growth = members.Flags{Reachable: true, Existing: i > 0, FoundedAlone: i == 0}
		m.Install(newProgram)
		s.awaitService("the upgrade", s.Machines)
		s.Run(time.Second)
	}
	if !s.obey(t, answer(t, s.Cluster, s.Finalize)) {
		t.Fatal("it was finalized with the founder's first flags")
	}
	if err := answer(t, s.Cluster, s.Finalize); err != nil {
		t.Fatal(err)
	}
	s.requireNoSecondCluster(t, s.pasts[0])
}
