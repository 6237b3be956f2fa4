package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// onLargeDisks has the main job's load in zones, on large disks of a stated 125 MB a second. A third of the commands are puts, so
// values of 1,300 bytes make a log of 27 MB a second. It is scaled further than usual, to fit five such disks in memory.
func onLargeDisks(name string, lasts time.Duration, stateBytes, valueBytes int, linkBytesASecond float64) Scenario {
	s := Scenario{Name: name, Lasts: lasts, Scale: 50, Machines: Zones(), Load: Mixed(60_000)}
	s.Machines.Card.BytesASecond = linkBytesASecond
	s.Machines.DiskBytesASecond, s.Machines.DiskStated, s.Machines.DiskBytes = 125e6, true, 24e9
	s.Load.ValueBytes, s.Load.ColdKeys = valueBytes, stateBytes/valueBytes
	return s
}

func seated(seat Seat, at, lasts time.Duration, kind Kind, amount float64) Fault {
	return Fault{Target: Seated, Seat: seat, At: at, For: lasts, Kind: kind, Amount: amount}
}

// madeUp requires that a fault's victim is level within the limit, and that clients hardly feel that.
func madeUp(t *testing.T, r *Result, fault int, limit time.Duration) {
	t.Helper()
	f, took := r.Faults[fault], r.CatchUp(fault)
	end := f.At + f.For
	if took > limit || r.Seconds[(end+limit)/second-1].Behind[r.Victims[fault]] {
		t.Errorf("%v: catching up took %s, against a limit of %v", f, text(took), limit)
	}
	if p99, healthy := r.Sheet.P99(end, end+took), r.Healthy(0.99); p99 > healthy*3/2 {
		t.Errorf("%v: p99 was %v as it caught up, and %v before", f, p99, healthy)
	}
}

// pairsInTurn has two followers miss 12 s of the log. Each of the other two has 65 to 85 MB a second of its link to spare, so both must
// give, and the busier needs about 9 s. After a gap the leader and one of those go slow, and every commit needs the two that had been away.
func pairsInTurn(name string, stateBytes int, gap time.Duration) Scenario {
	then := 15*second + gap
	s := onLargeDisks(name, then+7*second, stateBytes, 1300, 125e6)
	s.Faults = []Fault{
		seated(A, 3*second, 12*second, Freeze, 0), seated(B, 3*second, 12*second, Quota, 0.05),
		seated(L, then, 7*second, Fsync, 300), seated(C, then, 7*second, Fsync, 300),
	}
	return s
}

// Commits wait until the two are level, so their catch-ups must go on although the clients are late.
func TestASecondPairOfFaultsDuringACatchUpFailsNoCommand(t *testing.T) {
	t.Parallel()
	s := pairsInTurn("pairs-too-soon", 1e9, second)
	s.Machines.Card.BytesASecond = 1250e6 // so that the hardware allows it
	play(t, s, recovers(5*second))
}

func TestASecondPairOfFaultsDuringACatchUpOnLinksOfAGigabitFailsNoCommand(t *testing.T) {
	t.Parallel()
	play(t, pairsInTurn("pairs-too-soon-narrow", 1e9, 4*second), func(t *testing.T, r *Result) {
		var miss error
		if r.Failed() > 0 || r.LeasesLost > 0 {
			miss = fmt.Errorf("%d leases were lost, and %d commands failed", r.LeasesLost, r.Failed())
		}
		knownbug.Expect(t, "B2413", "^0 leases were lost", miss)
	})
}

// B2343.
func TestAPairThatHasMendedIsBackInTimeForTheNext(t *testing.T) {
	t.Parallel()
	play(t, pairsInTurn("pairs-in-turn", 2e9, 10*second), func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		madeUp(t, r, 0, 10*second)
		madeUp(t, r, 1, 10*second)
	})
}

// B2343. The links are wide, so only the disks limit a catch-up. The second fault strikes each other follower in turn, and so the donor.
func TestAFaultIsMadeUpInHalfItsTimeThoughAnotherFollows(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		state, value    int
		disk            float64
		uncached        bool
		missed, allowed time.Duration
	}{
		{"made-up", 1e9, 1300, 125e6, false, 12 * second, 6 * second},
		{"made-up-heavy", 1e9, 2000, 125e6, false, 8 * second, 5 * second},
		{"made-up-uncached", 5e8, 650, 90e6, true, 12 * second, 6 * second},
	} {
		end := 3*second + test.missed
		s := onLargeDisks(test.name, end+test.allowed+second, test.state, test.value, 1250e6)
		s.Machines.DiskBytesASecond, s.Machines.LogUncached = test.disk, test.uncached
		s.Faults = []Fault{seated(A, 3*second, test.missed, Freeze, 0)}
		for i, seat := range []Seat{B, C, D} {
			s.Faults = append(s.Faults, seated(seat, end+time.Duration(1+i)*second, second/2, Freeze, 0))
		}
		play(t, s, func(t *testing.T, r *Result) {
			if r.Failed() > 0 || r.LeasesLost > 0 || r.CatchUp(0) > test.allowed {
				t.Errorf("%d commands failed, %d leases were lost, and catching up took %s", r.Failed(), r.LeasesLost, text(r.CatchUp(0)))
			}
		})
	}
}

// Each follower has about 60 MB a second of its link to spare, which is no more than the writes. Together they have three times that.
func TestALaggardCatchesUpWhileWritesTakeHalfOfEveryLink(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "laggard-amid-bulk-writes", Lasts: 12 * second, Scale: 25, Machines: Zones(), Load: Writes(64_000)}
	s.Machines.Card.BytesASecond = 125e6
	s.Faults = []Fault{seated(A, 2*second, 2*second, Freeze, 0)}
	play(t, s, func(t *testing.T, r *Result) {
		if r.Failed() > 0 {
			t.Errorf("%d commands failed", r.Failed())
		}
		var err error
		if r.Seconds[len(r.Seconds)-1].Behind[r.Victims[0]] {
			err = errors.New("it is still behind 8 s after a pause of 2")
		}
		knownbug.Expect(t, "B2413", "still behind", err)
	})
}
