package sim

import (
	"testing"
	"time"
)

// Each of these tests plays two runs that call for opposite decisions, and shows that every message and its time
// are the same in both until it is too late to decide. The journal's entries on B84 and B85 rest on them.

// A leader that pauses for 15 ms should stay, and one that is frozen should be gone in 18. Three are too few for an
// election that begins only once the end of the pause could have been heard of.
func TestAPauseIsAFreezeUntilItEnds(t *testing.T) {
	t.Parallel()
	const pause = 15 * ms
	play := func(length time.Duration) (during, after uint64) {
		c := founded(t, busy())
		c.Run(500 * ms)
		c.Leader().Pause(length)
		c.Run(pause - 1)
		during = c.digest
		c.Run(10 * ms)
		return during, c.digest
	}
	paused, woken := play(pause)
	frozen, stillFrozen := play(time.Second)
	if paused != frozen || woken == stillFrozen {
		t.Errorf("the runs were %x and %x during the pause, and %x and %x after it", paused, frozen, woken, stillFrozen)
	}
}

// If the fault follows the lead for ever, no change helps, and there may be nine a minute. So some leader stays for over
// 5 s. If the fault had settled on that one, a change would have been the cure, and was due by then.
func TestAFaultThatSettlesIsOneThatFollowsUntilTheLeaderChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates many seconds of load")
	}
	t.Parallel()
	const never = 1 << 30
	// play stops once a leader has stayed for 5 s. It then moves the lead by hand, and sees whether that helped.
	play := func(settlesIn int) (elections int, digest uint64, helped bool) {
		c := founded(t, busy())
		healthy := c.Measure(time.Second)
		var victim *Machine
		repeat(c, ms, func() {
			if leader := c.Leader(); leader != nil && leader != victim && c.Elections() <= settlesIn {
				if victim != nil {
					delayLinks(c, victim, 0)
				}
				victim = leader
				delayLinks(c, victim, 5*ms)
			}
		})
		for timeToReplace(c, c.Leader(), 5*time.Second) < 5*time.Second {
			if c.Elections() > 10 {
				t.Fatal("the leader flaps")
			}
		}
		elections, digest = c.Elections(), c.digest
		c.Leader().MoveLeader(followers(c)[0])
		c.Run(time.Second)
		return elections, digest, c.Measure(time.Second) <= 2*healthy
	}
	elections, follows, helpedInVain := play(never)
	_, settles, helped := play(elections)
	if follows != settles || helpedInVain || !helped {
		t.Errorf("the runs were %x and %x, and a change helped: %v and %v", follows, settles, helpedInVain, helped)
	}
}
