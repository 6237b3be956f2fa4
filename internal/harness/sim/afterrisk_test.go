package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func goOnAtRisk(t *testing.T, c *Cluster, present ...*Machine) {
	t.Helper()
	startAll(present...)
	c.Run(2 * time.Second)
	if err := present[0].AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 3*time.Second, "the election", serve(present...))
	mustPut(t, c, present[0], 1)
}

func TestAFolderLeftWithItsRecordRevivesNoAbandonedHistory(t *testing.T) {
	for _, witness := range []string{"is running", "was heard before a restart", "was heard by a run that was only cut off"} {
		t.Run("the later history "+witness, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Records: true})
			c.Run(time.Second)
			moved, left, stays := seats(c)[0], seats(c)[1], seats(c)[2]
			cut := (&forkStory{Cluster: c, intact: []*Machine{moved, stays}}).cut
			stays.Kill()
			mustPut(t, c, moved, 1)
			cut(true, left)
			moved.Kill()
			disk, record := moved.Disk.Clone(), moved.record
			moved.Replace(vfs.NewMem())
			goOnAtRisk(t, c, stays, moved)

			if witness != "is running" {
				cut(false, left)
				c.Run(2 * time.Second)
				stays.Kill()
			}
			if !strings.HasSuffix(witness, "cut off") {
				left.Kill()
			}
			moved.Kill()
			cut(false, left)
			moved.Disk, moved.record = disk, record
			startAll(moved, left)
			if c.RunUntil(5*time.Second, serve(moved)) {
				t.Errorf("the abandoned history serves%s", c.describe())
			}
		})
	}
}

func TestASoleVotersAbandonedFolderWaitsBesideItsRecord(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Records: true})
	m := c.Machines[0]
	c.Run(time.Second)
	old := cloneDisks(c)[0]
	mustPut(t, c, m, 1)
	c.Run(time.Second)
	abandoned := cloneDisks(c)[0]
	m.CopyBack(old)
	c.stopChecking()
	goOnAtRisk(t, c, m)
	m.CopyBack(abandoned)
	m.Start()
	c.Run(2 * time.Second)
	requireWaiting(t, m, "an older copy")
}

func TestTwoRecordsSpeakForTheVeryLastWrite(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s := seats(c)
	s[2].Kill()
	c.Run(time.Second)
	old := cloneDisks(c)
	mustPut(t, c, s[0], 1)
	c.stopChecking()
	for _, m := range s[:2] {
		m.CopyBack(old[m.index])
	}
	startAll(s...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "found to be old")
}

func TestAnOperatorIsToldOfWritesThatOnlyALearnerHas(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1})
	s, learner := c.Machines[:3], c.Machines[3]
	add(t, c, learner, true)
	learner.Start()
	c.Run(2 * time.Second)
	s[2].Kill()
	c.Run(2 * time.Second)
	mustPut(t, c, s[0], 1)
	c.Run(time.Second)
	s[0].Kill()
	s[1].Replace(vfs.NewMem())
	startAll(s[1:]...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "waiting for r1", "a learner has writes", "accept-risk")
}

func TestARebootBesideAHungDiskNamesTheWayOut(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	s := seats(c)
	s[2].HangDisk(time.Hour)
	s[1].PowerOff()
	s[1].Start()
	c.Run(10 * time.Second)
	want := "waiting for the disk of " + s[2].name
	if err := s[0].AcceptRisk(); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(s[1].Status().Waiting, want) {
		t.Fatalf("the risk gave %v%s", err, c.describe())
	}
	s[2].Kill()
	c.Run(time.Second)
	goOnAtRisk(t, c, s[:2]...)
}

func TestAMemberThatMissedAnAcceptedRiskCanCompleteAMajority(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, twist := range []string{"nothing more", "the missing led", "the missing were only cut off", "the witness restarts", "slow disks"} {
			t.Run(fmt.Sprint(size, " and ", twist), func(t *testing.T) {
				c := founded(t, Config{Replicas: size, Records: true})
				c.Run(time.Second)
				s := seats(c)
				if twist == "the missing led" {
					slices.Reverse(s)
				}
				present, missing := s[:size/2+1], s[size/2+1:]
				cut := (&forkStory{Cluster: c, intact: present}).cut
				if cut(true, missing...); twist != "the missing were only cut off" {
					killAll(missing...)
				}
				present[1].PowerOff()
				if c.Run(2 * time.Second); twist == "slow disks" {
					present[1].Fsync = 200 * ms // so that the first campaigns fail
				}
				goOnAtRisk(t, c, present...)
				if killAll(present[1:]...); twist == "the witness restarts" {
					present[0].Kill()
				}
				cut(false, missing...)
				left := append(slices.Clone(missing), present[0])
				startAll(left...)
				within(t, c, 10*time.Second, "going on", serve(left...))
				mustPut(t, c, missing[0], 1)
			})
		}
	}
}

// A member has left a record on one machine, and misses an accepted risk on another. Only one of the two may resume afterwards.
func TestOnlyOneRecordOfAMemberThatMissedARiskResumes(t *testing.T) {
	for rebooted := 1; rebooted <= 2; rebooted++ {
		c := founded(t, Config{Replicas: 3, Records: true})
		c.Run(time.Second)
		s := seats(c)
		home := s[2].MoveTo(Host{})
		s[2].Start()
		c.Run(time.Second)
		s[2].Kill()
		for _, m := range s[:rebooted] {
			m.PowerOff()
		}
		c.Run(2 * time.Second)
		goOnAtRisk(t, c, s[:2]...)
		s[1].Kill()
		s[2].Start()
		if resumed := c.RunUntil(5*time.Second, serve(s[2])); resumed != (rebooted == 1) {
			t.Fatalf("after %d reboots, resumed is %t%s", rebooted, resumed, c.describe())
		}
		s[0].Kill()
		s[2].MoveTo(home)
		s[2].CopyBack(home.Disk)
		if startAll(s[1:]...); c.RunUntil(5*time.Second, serve(s[2])) {
			t.Fatalf("after %d reboots, the record that was left behind resumes%s", rebooted, c.describe())
		}
	}
}

func TestOneWordOfALaterHistoryKeepsAWitnessFromRevivingItsOwn(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := founded(t, Config{Replicas: 3, Records: true})
		c.Run(time.Second)
		moved, left, stays := seats(c)[0], seats(c)[1], seats(c)[2]
		stays.Kill()
		mustPut(t, c, moved, 1)
		cut := (&forkStory{Cluster: c, intact: []*Machine{moved, stays}}).cut
		cut(true, left)
		home := moved.MoveTo(Host{})
		moved.Replace(vfs.NewMem())
		goOnAtRisk(t, c, stays, moved)
		moved.MoveTo(home)
		cut(false, left)
		c.Run(2 * time.Second)
		if stays.Kill(); restarts {
			left.Kill()
		}
		moved.CopyBack(home.Disk)
		if startAll(moved, left); c.RunUntil(5*time.Second, serve(moved)) {
			t.Errorf("the abandoned history serves (the witness restarted: %t)%s", restarts, c.describe())
		}
	}
}

func TestAHistoryThatStillWorksForgetsAWordOfALaterOne(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s := seats(c)
	s[2].Kill()
	mustPut(t, c, s[0], 1)
	c.stopChecking()
	later := lineage.Lineage{}.Extend(1, 1).Extend(2, lineage.NextEpoch(0, c.rand))
	for _, m := range s[:2] {
		m.process.post(input{from: s[2].id, message: &wire.Message{Boot: 1, Report: new(wire.Report), Lineage: later.Encode()}})
	}
	c.Run(time.Second)
	s[1].Kill()
	s[1].Start()
	within(t, c, 5*time.Second, "resuming", serve(s[:2]...))
}

// wordOfALaterHistory has m hear that another member has gone on at a risk, by a greeting with that one's roster.
func wordOfALaterHistory(m, from *Machine, members ...*wire.Member) {
	later := lineage.Lineage{}.Extend(1, 1).Extend(2, lineage.NextEpoch(0, m.c.rand))
	m.c.stopChecking()
	m.process.post(input{from: from.id, message: &wire.Message{Roster: &wire.Roster{Members: members, Lineage: later.Encode()}}})
}

func TestAWordOfALaterHistoryBindsALeaderUnlessItIsFromASoleFounder(t *testing.T) {
	for _, members := range []int{1, 3} {
		for _, after := range []time.Duration{10 * ms, 3 * time.Second} {
			c := founded(t, Config{Replicas: 3, Records: true})
			c.Run(time.Second)
			s := seats(c)
			mustPut(t, c, s[0], 1)
			killAll(s[1:]...)
			c.Run(after)
			wordOfALaterHistory(s[0], s[2], c.founders.Members[3-members:]...)
			c.Run(3 * time.Second)
			s[1].Start()
			if resumed := c.RunUntil(5*time.Second, serve(s[1])); resumed != (members == 1) {
				t.Errorf("with a word of %d members after %v, resumed is %t", members, after, resumed)
			}
		}
	}
}

func goesOn(c *Cluster, machines ...*Machine) error {
	if c.RunUntil(10*time.Second, serve(machines...)) {
		return nil
	}
	return errors.New(c.describe())
}

func TestAFailedRiskSpoilsNoRecordOfAMemberThatNeverVoted(t *testing.T) {
	c, candidate, stay, away := awaitOperator(t, 5)
	term := candidate.Status().Term
	candidate.Fsync = 50 * ms // so that its requests leave after the death
	if err := candidate.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 5*time.Second, "a campaign", func() bool { return candidate.Status().Term > term })
	stay[1].Kill()
	c.Run(35 * time.Second)
	goOnAtRisk(t, c, candidate, stay[0], away[0])
	killAll(candidate, away[0])
	startAll(stay[1], away[1])
	knownbug.Expect(t, "B1249", "accept-risk", goesOn(c, stay[0], stay[1], away[1]))
}

func TestAnAcceptedRiskOutlastsASilenceJustAfterItsElection(t *testing.T) {
	c, candidate, stay, _ := awaitOperator(t, 3)
	c.overhear = func(_, to *Machine, m *wire.Message) {
		if to == candidate && m.Raft.GetWarning() != 0 { // the deciding vote
			setApart(c, candidate)
		}
	}
	if err := candidate.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 5*time.Second, "the election", func() bool { return c.Leader() == candidate })
	c.overhear = nil
	c.Run(3 * time.Second)
	setApart(c)
	if err := goesOn(c, candidate, stay[0]); err != nil {
		t.Fatal(err)
	}
	mustPut(t, c, candidate, 1)
}

// The word that outlasts an election must not serve for a later fault, whose disks the operator has not considered.
func TestAnAcceptedRiskServesNoOtherProcessesOnceItHasLedToALeader(t *testing.T) {
	for _, worked := range []bool{false, true} {
		c, candidate, stay, _ := awaitOperator(t, 3)
		if err := candidate.AcceptRisk(); err != nil {
			t.Fatal(err)
		}
		within(t, c, 5*time.Second, "the election", func() bool { return c.Leader() == candidate })
		if worked {
			within(t, c, 5*time.Second, "serving", serve(candidate, stay[0]))
			mustPut(t, c, candidate, 1)
		}
		stay[0].PowerOff()
		stay[0].Start()
		c.Run(5 * time.Second)
		requireWaiting(t, stay[0], "accept-risk")
	}
}

// B2350. The first commit after the election includes the standby's promotion, and three of four are then needed.
func TestOneAcceptedRiskIsEnoughAfterAPowerCutAmidASwap(t *testing.T) {
	const sync = 50 * ms
	for after := time.Duration(0); after < 10*sync; after += sync / 2 {
		c, _ := withStandbys(t, 3, 1)
		dead := followers(c)[0]
		rest := slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m == dead })
		dead.PowerOff()
		within(t, c, 5*time.Second, "the swap", func() bool { return members.UnderWay(c.ledger.roster()) != nil })
		for _, m := range rest {
			m.Fsync = sync
		}
		c.Run(after)
		for _, m := range rest {
			m.PowerOff()
			m.Fsync = ms
		}
		if startAll(rest...); !c.RunUntil(3*time.Second, serve(rest...)) {
			if err := rest[0].AcceptRisk(); err != nil {
				t.Fatalf("after %v: %v", after, err)
			}
		}
		c.Run(5 * time.Second) // A leader that has lost its quorum steps down meanwhile.
		if err := goesOn(c, rest...); err != nil {
			t.Fatalf("after %v: %v", after, err)
		}
		mustPut(t, c, rest[0], 1)
	}
}
