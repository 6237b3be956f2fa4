package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

func (s *forkStory) askForSwap(t *testing.T, from, to *Machine) error {
	t.Helper()
	s.Run(time.Second)
	return answer(t, s.Cluster, func(done func(error)) { s.SetSwaps(&api.SwapRequest{From: from.id, To: to.id}, done) })
}

// swapAsTold gives to the vote of from, and reports whether that was refused at first.
func (s *forkStory) swapAsTold(t *testing.T, from, to *Machine) (refused bool) {
	t.Helper()
	if refused = s.obey(t, s.askForSwap(t, from, to)); refused {
		if err := s.askForSwap(t, from, to); err != nil {
			t.Fatal(err)
		}
	}
	awaitStandby(t, s.Cluster, from)
	return refused
}

func (s *forkStory) addStandby(t *testing.T) *Machine {
	t.Helper()
	m := s.spare()
	if err := answer(t, s.Cluster, func(done func(error)) { s.AddStandby(m, done) }); err != nil {
		t.Fatal(err)
	}
	nameInFlags(m, s.Members()...)
	m.Start()
	s.awaitService("a standby", []*Machine{m})
	s.Run(time.Second)
	return m
}

// B2560. The disks are from when the cluster had no standby, or some, and swaps then leave their voters as a minority.
func TestFormerVotersThatHaveBecomeStandbysDoNotGoOn(t *testing.T) {
	for _, voters := range []int{3, 5} {
		faults := voters / 2
		for known := 0; known <= faults; known++ {
			t.Run(fmt.Sprintf("%d voters whose disks know of %d standbys", voters, known), func(t *testing.T) {
				t.Parallel()
				s := onManyMachines(t, Config{Replicas: voters, Spares: faults + 1})
				for i := range faults + 1 {
					if i == known {
						s.copyDisks()
					}
					s.addStandby(t)
				}
				for i := range faults + 1 {
					if refused := s.swapAsTold(t, s.Machines[i], s.Machines[voters+i]); refused && i < faults {
						t.Errorf("swap %d was refused", i+1)
					}
				}
				s.requireNoSecondCluster(t, s.pasts[0])
			})
		}
	}
}

// The founders keep a majority throughout, and yet r1, r2 and r4 do not.
func TestVotersFromBetweenTwoStandbysDoNotGoOn(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
	m := s.Machines
	s.swapAsTold(t, m[2], s.addStandby(t))
	s.Run(time.Second)
	s.copyDisks()
	s.swapAsTold(t, m[1], s.addStandby(t))
	s.swapAsTold(t, m[3], m[2])
	s.requireNoSecondCluster(t, s.pasts[0])
}

func TestFoundersOfAClusterThatGrewBeforeItHadStandbysDoNotGoOn(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 3})
	s.copyDisks()
	s.growAsTold(t)
	s.growAsTold(t)
	s.swapAsTold(t, s.Machines[2], s.addStandby(t))
	s.requireNoSecondCluster(t, s.pasts[0])
}

// Each seed grows a cluster, adds standbys and swaps at random, until some earlier set of voters is a minority.
func TestNoOrderOfGrowthAndSwapsLetsFormerVotersGoOn(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s := onManyMachines(t, Config{Replicas: pick(random, 3, 3, 4, 5), Spares: 8})
			isMinority := func(p past) bool {
				voting := slices.DeleteFunc(slices.Clone(p.voters), func(m *Machine) bool { return m.Member().Learner })
				return 2*len(voting) < len(members.Voters(s.ledger.roster()))
			}
			for !slices.ContainsFunc(s.pasts, isMinority) {
				s.copyDisks()
				voters, standbys := members.Voters(s.ledger.roster()), members.Standbys(s.ledger.roster())
				switch step := random.IntN(6); {
				case step == 0 && len(voters) < 7:
					s.growAsTold(t)
				case step == 1 && len(standbys) < members.MaxStandbys || standbys == nil:
					s.addStandby(t)
				default:
					s.swapAsTold(t, s.machine(pick(random, voters...)), s.machine(pick(random, standbys...)))
					s.Run(time.Second)
				}
			}
			s.requireNoSecondCluster(t, pick(random, slices.DeleteFunc(s.pasts, func(p past) bool { return !isMinority(p) })...))
		})
	}
}

func TestFlagsThatNamedTheStandbysInAdvanceFreeNoSwap(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
	const flagsOfFive = 5
	for _, m := range s.Machines[:3] {
		m.named, m.flags, m.growth.Existing = nil, flagsOfFive, true
		for _, other := range slices.DeleteFunc(slices.Clone(s.Machines), func(other *Machine) bool { return other == m }) {
			m.named = append(m.named, &wire.Member{Name: other.name, Flags: flagsOfFive})
		}
		s.restart(m)
	}
	s.copyDisks()
	s.addStandby(t)
	s.addStandby(t)
	s.swapAsTold(t, s.Machines[1], s.Machines[3])
	s.swapAsTold(t, s.Machines[2], s.Machines[4])
	s.requireNoSecondCluster(t, s.pasts[0])
}

func TestAHeldSwapIsAnnouncedAndIsMadeOnceTheLivingHaveNewFlags(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
	m := s.Machines
	if s.addStandby(t); m[0].Status().HeldSwaps != "" {
		t.Fatalf("with one standby: %s", m[0].Status().HeldSwaps)
	}
	if s.addStandby(t); !strings.Contains(m[0].Status().HeldSwaps, "restart r1, then r2, then r3, then r4 with") {
		t.Fatalf("with two standbys: %q", m[0].Status().HeldSwaps)
	}
	setSwaps(t, s.Cluster, &api.SwapRequest{DelayMs: 1000})
	m[2].PowerOff()
	awaitStandby(t, s.Cluster, m[2])
	if m[3].Member().Learner {
		t.Fatalf("the vote did not go to the first standby%s", s.describe())
	}
	m[1].PowerOff()
	s.Run(5 * time.Second)
	if obstacle := s.Leader().Status().SwapObstacle; m[1].Member().Learner || !strings.Contains(obstacle, "swaps are held back") {
		t.Fatalf("the obstacle is %q%s", obstacle, s.describe())
	}
	for _, alive := range []*Machine{m[0], m[3]} { // The two that are dead cannot be restarted.
		alive.named, alive.growth.Existing = nil, true
		alive.flags++
		nameInFlags(alive, m...)
		s.restart(alive)
	}
	awaitStandby(t, s.Cluster, m[1])
}

func TestFiveVotersWithTwoStandbysSwapWithTheirFirstFlags(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 5, Spares: 2})
	s.addStandby(t)
	s.addStandby(t)
	for _, voter := range s.Machines[:5] {
		if s.swapAsTold(t, voter, s.machine(members.Standbys(s.ledger.roster())[1])) {
			t.Errorf("the swap of %s was refused", voter.name)
		}
	}
}

// Flags that name the standbys must not make a power cut wait for one.
func TestFlagsThatNameTheStandbysStopNoReturnFromAPowerCut(t *testing.T) {
	s := onManyMachines(t, Config{Replicas: 3, Spares: 2})
	s.addStandby(t)
	s.addStandby(t)
	if !s.swapAsTold(t, s.Machines[2], s.Machines[4]) {
		t.Fatal("the second standby took a vote with the founders' first flags")
	}
	s.written = s.write(s.Machines[0], trueKey, 1)
	for _, m := range s.Machines {
		m.PowerOff()
	}
	back := slices.Delete(slices.Clone(s.Machines), 3, 4)
	startAll(back...)
	s.requireTrueHistory(back)
}
