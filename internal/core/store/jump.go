package store

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// A history that begins with a restore or an accepted risk lacks revisions that clients may have seen.
// So it begins with a jump over them, and compacts all that came before. See journal/revision-jump.md.
//
//   - That a jump is due is replicated state, so neither a crash nor a change of leader loses it.
//   - The history's first entry that holds anything carries its leader's time of day, and the jump
//     comes before the rest of that entry. Every replica therefore reaches the same revision.
//   - While clocks are right, a jump ends at the time in microseconds, which writes never catch up with.
//     Each history is then above every earlier one, whichever state it began from. So no bump may reach beyond the clock.
//
// A move from or to etcd makes a short jump instead, which ends at 14 digits and not at 16, since Lua's clients
// can hand back no more. It adds 2^40, and more for each second since 2026 than a cluster can write. That is above whatever
// the file's source did after it was saved, and above every earlier move of the file.
// See journal/bugs/b1501-move-reuses-revisions.md.

const (
	// A clock outside these limits, in microseconds, is wrong. They are the start of 2026 and of 2200.
	earliestClock = 1_767_225_600_000_000
	latestClock   = 7_258_118_400_000_000

	// blindJump is the least that is added when the clock is of no use. It is 200 days of 60,000 writes a second.
	blindJump = 1 << 40
	// Such a jump still grows by one for every blindPace microseconds, so that two from one state end far apart.
	blindPace = 16
	// A short jump grows shortSpeedUp times as fast, by 625,000 a second. Five replicas have taken at most 400,000 writes a second.
	// Any more costs years of revisions that Lua can hold: these reach 15 digits in 2031.
	shortSpeedUp = 10
)

// A jump is the least that a new history has yet to add to its revision, or zero if none is due.
// It is over shortJump only in a folder that an earlier release restored with a bump.
type jump int64

const (
	clockJump jump = 1
	shortJump jump = 2
)

// ShortJumpClock returns what a leader logs for a short jump, in place of the time of day. Counted from 2026, the time is not credible,
// so the jump is the blind one. Replicas of every release therefore agree on where it ends.
//
// Once that count would pass for a time of day, the jump is too long for Lua anyway, and goes to the clock.
func ShortJumpClock(clockMicros int64) int64 {
	if clockMicros >= earliestClock+earliestClock/shortSpeedUp {
		return clockMicros
	}
	return max(clockMicros-earliestClock, 1) * shortSpeedUp
}

// from returns where a jump from a revision ends. For one state, a later clock gives a later end.
func (j jump) from(revision, clockMicros int64) int64 {
	least := revision + int64(j)
	if !ClockIsAhead(clockMicros, revision) {
		return least + blindJump + min(max(clockMicros, 0), latestClock)/blindPace
	}
	// A bump that ends on a whole second was worked out from the clock, and so grows from one restore to the next by itself.
	if namesATime := least >= earliestClock && least%time.Second.Microseconds() == 0; namesATime {
		return max(clockMicros, least)
	}
	// Any other may reach beyond the clock. The end then moves at half the clock's pace, until that has caught up.
	return max(clockMicros, least+(clockMicros-revision)/2)
}

// ClockIsAhead reports whether a time of day is credible and after a revision, so that a jump can go by it.
func ClockIsAhead(clockMicros, revision int64) bool {
	return max(revision, earliestClock) < clockMicros && clockMicros < latestClock
}

// PlanJump has the cluster that is founded on this state begin with a jump.
func (s *Store) PlanJump() { s.jump = clockJump }

// PlanShortJump is PlanJump for a move from etcd. A state whose revision has jumped to the clock before does so again.
func (s *Store) PlanShortJump() {
	if s.jump = shortJump; s.rev >= earliestClock {
		s.jump = clockJump
	}
}

// ShortJumpDue reports whether the jump that is due is a short one.
func (s *Store) ShortJumpDue() bool { return s.jump == shortJump }

// MakeShortJump is for a move to etcd, whose leader will make no jump. Only a store that no replica runs may be given to it.
func (s *Store) MakeShortJump(clockMicros int64) error {
	if s.PlanShortJump(); s.ShortJumpDue() {
		clockMicros = ShortJumpClock(clockMicros)
	}
	end := s.jump.from(s.rev, clockMicros)
	s.jump = 0
	return s.CompactAt(end)
}

// JumpLength returns how many revisions a jump would add at a time of day.
func (s *Store) JumpLength(clockMicros int64) int64 {
	return clockJump.from(s.rev, clockMicros) - s.rev
}

// JumpDue reports whether the history has yet to make its jump. Until then the state must not be served.
func (s *Store) JumpDue() bool { return s.jump != 0 }

// jumpIfDue comes before all else that an entry does.
func (s *Store) jumpIfDue(term uint64, e *wire.Entry) {
	if lineage.Epoch(term) != lineage.Epoch(s.term) {
		s.jump = max(s.jump, clockJump)
	}
	if !s.JumpDue() || e == nil {
		return
	}
	if clock := e.GetClockMicros(); clock != 0 { // or else it was logged before histories jumped
		if bump := e.ExactBump; bump > 0 && bump <= MaxFoundingRevision-s.rev {
			s.rev += bump
		} else {
			s.rev = s.jump.from(s.rev, clock)
		}
		_ = s.compact(s.rev) // it cannot fail at a new revision
		s.retention.Begin(s.moment())
	}
	s.jump = 0
}

func (s *Store) exportJump(b []byte) []byte { return codec.AppendNumbers(b, int64(s.jump)) }

func (s *Store) importJump(d *codec.Decoder, format uint8) (ok bool) {
	s.jump = 0
	if format >= version.FirstState {
		s.jump = jump(d.Int())
	}
	return s.jump >= 0 && s.jump <= MaxFoundingRevision
}
