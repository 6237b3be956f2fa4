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
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

var rareSwaps = []string{
	"OP_SWAP done", "swap begun unasked", "swap for disk", "swap for network", "SWAP_STATE_FINISHED", "SWAP_STATE_ABANDONED",
	"swap to a former voter", "swap taken over by another leader", "handing over, since this replica is to become a standby",
	"a lost disk skipped rosters", "disk wiped", "disk rolled back", "unanimous vote asked", "log reset to copied state",
}

func TestSeedsWithSwaps(t *testing.T) { testSeeds(t, SeedWithSwaps, seedsToRun(25), rareSwaps) }

// This seed found B2102.
func TestAMessageThatManySwapsOvertookShowsNoConflict(t *testing.T) {
	if v := SeedWithSwaps(142461621308342, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}

// B2482. The power fails at the moment that the demotion is committed, so no disk says that it was.
func TestAPowerCutAsASwapEndsNeedsNoDiskOfTheFormerVoter(t *testing.T) {
	for place, name := range []string{"the leader", "the voter that stays", "the new voter"} {
		t.Run(name, func(t *testing.T) {
			c, standbys := withStandbys(t, 3, 1)
			from, voters := followers(c)[0], []*Machine{c.Leader(), followers(c)[1], standbys[0]}
			written := c.Put(c.Leader(), 1)
			setSwaps(t, c, &api.SwapRequest{From: from.id})
			within(t, c, 2*time.Second, "the demotion", func() bool { return from.Member().Standby })
			for _, m := range c.Machines {
				m.PowerOff()
			}
			from.Replace(vfs.NewMem())
			voters[place].Replace(vfs.NewMem())
			startAll(c.Machines...)
			within(t, c, 5*time.Second, "the return of all", c.Whole)
			if got, _ := c.Get(standbys[0], 1); got != written || c.Swaps().Finished != 1 {
				t.Errorf("read %d, want %d, and the swaps are %v", got, written, c.Swaps())
			}
			c.Finish()
		})
	}
}

// The two followers are cut off just as the promotion is committed. For all that the others can tell, they
// have not heard of that, and have gone on as two voters of three. So the loss of both their disks may have lost writes.
func TestNoDiskIsExcusedWhileTheVotersBeforeASwapCouldGoOn(t *testing.T) {
	c, standbys := withStandbys(t, 3, 1)
	leader, others := c.Leader(), followers(c)[:2]
	setSwaps(t, c, &api.SwapRequest{From: others[0].id})
	within(t, c, 2*time.Second, "the promotion", func() bool { return !standbys[0].Member().Learner })
	setCut(c, true, others...)
	c.Run(3 * time.Second)
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range others {
		m.Replace(vfs.NewMem())
	}
	setCut(c, false, others...)
	startAll(c.Machines...)
	requireNoLeader(t, c, []*Machine{leader, standbys[0]}, "more than a minority")
}

// withStandbys founds a cluster whose voters lose their votes after 2 s.
func withStandbys(t *testing.T, voters, standbys int) (*Cluster, []*Machine) {
	t.Helper()
	c := founded(t, Config{Replicas: voters, Spares: standbys})
	added := c.StartStandbys(standbys)
	setSwaps(t, c, &api.SwapRequest{DelayMs: 2000})
	return c, added
}

func setSwaps(t *testing.T, c *Cluster, request *api.SwapRequest) {
	t.Helper()
	if err := answer(t, c, func(done func(error)) { c.SetSwaps(request, done) }); err != nil {
		t.Fatal(err)
	}
}

func awaitStandby(t *testing.T, c *Cluster, m *Machine) {
	t.Helper()
	within(t, c, 5*time.Second, "the demotion of "+m.name, func() bool { return m.Member().Standby })
}

func requireNoLeader(t *testing.T, c *Cluster, among []*Machine, reason string) {
	t.Helper()
	c.Run(5 * time.Second)
	for _, m := range among {
		if s := m.Status(); s.Serving || s.Leader != 0 || !strings.Contains(s.Waiting, reason) {
			t.Fatalf("%s should wait because %q%s", m.name, reason, c.describe())
		}
	}
}

// Only one voter of three has an old disk here, which promise 5 allows.
func TestFormerVotersElectNobodyWhileTheStandbysAreAway(t *testing.T) {
	c, standbys := withStandbys(t, 3, 2)
	founders := c.Machines[:3]
	stays, dead, wiped := founders[0], founders[1], founders[2]
	old := stays.Disk.Clone()
	for _, m := range []*Machine{dead, wiped} {
		m.PowerOff()
		awaitStandby(t, c, m)
	}
	written := c.Put(stays, 1)

	setCut(c, true, founders...)
	stays.Replace(old)
	wiped.Replace(vfs.NewMem())
	for _, m := range founders {
		m.Start()
	}
	requireNoLeader(t, c, []*Machine{stays, dead}, "the standbys r4, r5 cannot be reached")
	if c.Put(standbys[0], 2) == 0 {
		t.Errorf("the present voters do not carry on%s", c.describe())
	}
	setCut(c, false, founders...)
	within(t, c, 5*time.Second, "their return", c.Whole)
	if got, _ := c.Get(dead, 1); got != written {
		t.Errorf("read %d, want %d", got, written)
	}
	c.Finish()
}

func TestAPowerCutWaitsForNoFormerVoterOfFive(t *testing.T) {
	c, _ := withStandbys(t, 5, 2)
	for _, m := range c.Machines[:2] {
		m.PowerOff()
	}
	within(t, c, 5*time.Second, "both swaps", func() bool { return c.Swaps().GetFinished() == 2 })
	c.Run(100 * ms)
	for _, m := range c.Machines[2:] {
		m.PowerOff()
		m.StartAfter(10 * ms)
	}
	within(t, c, 5*time.Second, "the election", func() bool { return c.Machines[2].Status().Serving })
	c.Machines[0].Start()
	c.Machines[1].Start()
	c.Finish()
}

// The power fails at each moment of a swap in turn.
// B2351.
func TestIntactVotersDoNotWaitForAbsentStandbysThatTheirFlagsName(t *testing.T) {
	c, _ := withStandbys(t, 5, 2)
	voters := c.Machines[:5]
	c.Run(time.Second)
	for _, m := range c.Machines {
		nameInFlags(m, c.Machines...)
		m.PowerOff()
	}
	startAll(voters...)
	within(t, c, 5*time.Second, "the return of the voters", serve(voters...))
}

func TestASwapOutlastsAPowerCut(t *testing.T) {
	amid := map[int]bool{} // by the number of voters
	for after := time.Duration(0); after < 60*ms; after += 3 * ms {
		c, standbys := withStandbys(t, 3, 1)
		from, written := followers(c)[0], c.Put(c.Leader(), 1)
		setSwaps(t, c, &api.SwapRequest{From: from.id})
		if c.Run(after); members.UnderWay(c.ledger.roster()) != nil {
			amid[len(members.Voters(c.ledger.roster()))] = true
		}
		for _, m := range c.Machines {
			m.PowerOff()
			m.StartAfter(10 * ms)
		}
		awaitStandby(t, c, from)
		within(t, c, 5*time.Second, "the return of all", c.Whole)
		if got, _ := c.Get(standbys[0], 1); got != written || c.Swaps().Finished != 1 {
			t.Errorf("after %v: read %d, want %d, and the swaps are %v", after, got, written, c.Swaps())
		}
		c.Finish()
	}
	if !amid[3] || !amid[4] {
		t.Errorf("the cuts came only amid the steps with these many voters: %v", amid)
	}
}

func TestASwapIsAbandonedIfItsStandbyFails(t *testing.T) {
	for name, promoted := range map[string]bool{"before its promotion": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c, standbys := withStandbys(t, 5, 1)
			voters, standby := members.Voters(c.ledger.roster()), standbys[0]
			c.SetSwaps(&api.SwapRequest{From: followers(c)[0].id}, func(error) {})
			within(t, c, time.Second, "the step", func() bool { return promoted && !standby.Member().Learner || !promoted && standby.Member().WantsVote })
			standby.PowerOff()
			if promoted { // It has acknowledged the promotion already, but not to the next leader.
				c.Leader().Pause(time.Second)
			}
			within(t, c, 15*time.Second, "the end of the swap", func() bool { return members.UnderWay(c.ledger.roster()) == nil })
			if c.Swaps().Abandoned != 1 || !slices.Equal(members.Voters(c.ledger.roster()), voters) || !standby.Member().Standby {
				t.Errorf("the roster is %v", c.ledger.roster())
			}
			standby.Start()
			c.Finish()
		})
	}
}

func TestAVoterCatchesUpAfterMoreSwapsThanThereAreMarks(t *testing.T) {
	c, _ := withStandbys(t, 3, 2)
	away := followers(c)[0]
	away.PowerOff()
	awaitStandby(t, c, away)
	for range rememberedMarks/2 + 1 {
		from := c.machine(members.Voters(c.ledger.roster())[0])
		setSwaps(t, c, &api.SwapRequest{From: from.id})
		awaitStandby(t, c, from)
		c.Run(100 * ms)
	}
	away.Start()
	within(t, c, 5*time.Second, "its return", c.Whole)
	c.Finish()
}

// Were the count kept, the voter's next fault would hold up the swap of any other.
func TestAVoterThatMissedASwapIsForgivenOnceItIsBack(t *testing.T) {
	c, _ := withStandbys(t, 5, 1)
	first, second := followers(c)[0], followers(c)[1]
	first.PowerOff()
	c.Run(time.Second)
	second.PowerOff()
	if awaitStandby(t, c, first); second.Member().MissedSwaps != 1 {
		t.Fatalf("the roster is %v", c.ledger.roster())
	}
	second.Start()
	within(t, c, 2*time.Second, "the end of its count", func() bool { return second.Member().MissedSwaps == 0 })
	first.Start()
	c.Finish()
}

func TestAVoteStaysWhileSwapsArePausedAndNeverGoesBack(t *testing.T) {
	c, standbys := withStandbys(t, 3, 1)
	setSwaps(t, c, &api.SwapRequest{Paused: new(true)})
	slow := followers(c)[0]
	slow.Fsync = 200 * ms
	c.Run(10 * time.Second)
	if obstacle := c.Leader().process.replica.Status().SwapObstacle; len(c.Swaps().Recent) > 0 || !strings.Contains(obstacle, "paused") {
		t.Fatalf("the obstacle is %q, and the swaps are %v", obstacle, c.Swaps())
	}
	setSwaps(t, c, &api.SwapRequest{Paused: new(false)})
	awaitStandby(t, c, slow)
	slow.Fsync = c.cfg.Fsync
	c.Run(time.Minute)
	if swaps := c.Swaps().Recent; len(swaps) != 1 || swaps[0].Reason != "disk" || swaps[0].To != standbys[0].id {
		t.Errorf("the swaps are %v", swaps)
	}
	c.Finish()
}

// B2102. The message is from a process that has ended since, so no later report of that process excuses it.
func TestALateMessageOfAnEarlierProcessShowsNoConflict(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1})
	c.Run(time.Second)
	from, to := c.Machines[0], c.Machines[1]
	late := &wire.Message{Boot: 1, Echo: new(wire.Echo), Lineage: from.store.Lineage().Brief().Encode()}
	add(t, c, c.Machines[3], false)
	c.Machines[3].Start()
	within(t, c, 5*time.Second, "the promotion", func() bool { return !c.Machines[3].Member().Learner })
	for range manyRestarts {
		powerCycle(c.Machines)
		within(t, c, 5*time.Second, "a power cut", c.Whole)
	}
	to.process.post(input{from: from.id, message: late})
	c.Run(time.Second) // An error in a replica's log fails the run.
	c.Finish()
}

// B1950.
func TestAVeryOldDiskAfterSwapsIsNotTakenForASecondCluster(t *testing.T) {
	if v := SeedWithSwaps(121664540871468, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}

// B2353. More than swaps has changed the members, and the cluster may have had special elections that no message tells of.
func TestAMemberCatchesUpHoweverMuchItHasMissed(t *testing.T) {
	for _, intact := range []bool{false, true} {
		for _, powerCuts := range []int{0, 1, manyRestarts} {
			t.Run(fmt.Sprintf("its disk is intact: %t, after %d power cuts", intact, powerCuts), func(t *testing.T) {
				t.Parallel()
				missMuch(t, intact, powerCuts)
			})
		}
	}
}

func missMuch(t *testing.T, intact bool, powerCuts int) {
	c := founded(t, Config{Replicas: 3, Spares: 3})
	c.StartStandbys(2)
	c.Run(time.Second)
	old := followers(c)[0]
	disk := old.copyDisk(old.Disk)
	founders := members.Voters(c.ledger.roster())
	if intact {
		old.PowerOff()
		setSwaps(t, c, &api.SwapRequest{From: old.id})
		awaitStandby(t, c, old)
	}
	for swaps := 0; swaps <= rememberedMarks/2 || slices.Equal(members.Voters(c.ledger.roster()), founders); swaps++ {
		others := slices.DeleteFunc(members.Voters(c.ledger.roster()), func(id uint64) bool { return id == old.id })
		from := c.machine(others[swaps%len(others)])
		setSwaps(t, c, &api.SwapRequest{From: from.id})
		awaitStandby(t, c, from)
		c.Run(100 * ms)
	}
	standbys := slices.DeleteFunc(members.Standbys(c.ledger.roster()), func(id uint64) bool { return id == old.id })
	if err := answer(t, c, func(done func(error)) { c.Remove(c.machine(standbys[0]), done) }); err != nil {
		t.Fatal(err)
	}
	running := slices.DeleteFunc(c.Members(), func(m *Machine) bool { return intact && m == old })
	for range powerCuts {
		c.Run(100 * ms)
		powerCycle(running)
		within(t, c, 5*time.Second, "a power cut", serve(running...))
	}
	if !intact {
		old.Replace(disk)
	}
	old.Start()
	within(t, c, 5*time.Second, "its return", c.Whole)
	c.Finish()
}
