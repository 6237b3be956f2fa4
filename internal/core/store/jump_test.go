package store

import (
	"errors"
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	someClock  = 1_900_000_000_000_000
	laterEpoch = 1 << 41
)

func TestALaterJumpFromOneStateEndsBeyondTheWritesSinceAnEarlier(t *testing.T) {
	const second, writesASecond = 1_000_000, 60_000
	for name, c := range map[string]struct{ revision, bump, clock int64 }{
		"a young state":             {100, 1, someClock},
		"one that has just jumped":  {someClock - 1, 1, someClock},
		"a bump beyond the clock":   {someClock - 1, 2 * second, someClock},
		"a clock behind the state":  {2 * someClock, 1, someClock},
		"a clock that was not set":  {100, 1, second},
		"the greatest allowed bump": {100, MaxFoundingRevision - 100, someClock},
	} {
		reached := c.revision + c.bump
		for i := range int64(10) {
			end := jump(c.bump).from(c.revision, c.clock+i*second)
			if end < reached {
				t.Errorf("%s: after %d s it ends at %d, below %d", name, i, end, reached)
			}
			reached = end + writesASecond
		}
	}
}

func TestAShortJumpPassesTheSourceAndEveryEarlierMove(t *testing.T) {
	const second, writesASecond, luaHolds = 1_000_000, 600_000, 1e14
	for _, saved := range []int64{1, 1e9, someClock - second} {
		reached := saved + writesASecond
		for i := range int64(3) {
			s := newStore(t)
			if err := errors.Join(s.CompactAt(saved), s.MakeShortJump(someClock+i*second)); err != nil {
				t.Fatal(err)
			}
			if end := s.Revision(); end <= reached || s.Compacted() != end || saved < luaHolds && end >= luaHolds || end > someClock+i*second {
				t.Errorf("from %d, after %d s it ends at %d, with %d compacted; %d had been reached", saved, i, end, s.Compacted(), reached)
			}
			reached = s.Revision() + writesASecond
		}
	}
}

// The pace leaves 14 digits behind in 2031, and the logged time would then pass for a time of day.
func TestShortJumpsStayInOrderAndBehindTheClockAsTheYearsPass(t *testing.T) {
	const day = 24 * 3600 * 1_000_000
	var last int64
	for clock := int64(earliestClock + day); clock < earliestClock+20*365*day; clock += day {
		end := shortJump.from(1, ShortJumpClock(clock))
		if end < last+600_000*24*3600 || end > clock {
			t.Fatalf("with the clock at %d it ends at %d, and a day earlier at %d", clock, end, last)
		}
		last = end
	}
}

func TestAJumpByAWrongClockIsLongAndFitsAFloat(t *testing.T) {
	for _, clock := range []int64{math.MinInt64, 1, 2000, math.MaxInt64} {
		if end := jump(1).from(1000, clock); end < blindJump || end >= 1<<53 {
			t.Errorf("with the clock at %d it ends at %d", clock, end)
		}
	}
}

func TestADueJumpOutlastsACopyAndPrecedesTheFirstWrite(t *testing.T) {
	donor := newStore(t)
	donor.Apply(1, 1, entryOf(command(putOf(keyName(1), 1))), nil)
	donor.Apply(2, laterEpoch, nil, nil)
	s := newStore(t)
	transfer(t, donor, s, nil, 0)
	s.Apply(3, laterEpoch+1, nil, nil) // another leader
	if !s.JumpDue() {
		t.Fatal("the jump was forgotten")
	}
	for i := range int64(2) { // Only the first entry's clock counts.
		e := entryOf(command(putOf(keyName(1), 1)))
		e.ClockMicros = someClock + 1000*i
		s.Apply(uint64(4+i), laterEpoch+1, e, nil)
		written := must[*pb.RangeResponse](t, s, everything()).Kvs[0].ModRevision
		if written != someClock+1+i || s.Compacted() != someClock || s.JumpDue() {
			t.Errorf("write %d has revision %d, with %d compacted; a jump is due: %v", i, written, s.Compacted(), s.JumpDue())
		}
	}
	tidy(s)
	audit(t, s)
}

func TestARiskThatAnOlderProgramAcceptedReplaysWithoutAJump(t *testing.T) {
	s := newStore(t)
	s.Apply(1, laterEpoch, nil, nil)
	s.Apply(2, laterEpoch, entryOf(command(putOf(keyName(1), 1))), nil)
	s.Apply(3, laterEpoch+1, &wire.Entry{ClockMicros: someClock}, nil)
	if s.Revision() != 2 || s.JumpDue() {
		t.Errorf("the revision is %d; a jump is due: %v", s.Revision(), s.JumpDue())
	}
}

func TestABumpToATimeOfDayDoesNotOvertakeLaterRestores(t *testing.T) {
	for _, revision := range []int64{100, someClock - 600_000_000} {
		for _, clock := range []int64{someClock - 2_000_000, someClock, someClock + 5_000_000} {
			if end, want := jump(someClock-revision).from(revision, clock), max(clock, someClock); end != want {
				t.Errorf("from %d it ends at %d, want %d", revision, end, want)
			}
		}
	}
}
