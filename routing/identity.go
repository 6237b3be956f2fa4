package routing

import (
	"errors"
	"slices"

	"github.com/quarrystone/steadyhand/api"
)

// A Sequence numbers a sender's writes, and tells the cluster which results it may forget. The zero value has given no number.
type Sequence struct {
	latest     uint64
	unanswered []uint64 // ascending
}

// Begin numbers a new write.
func (s *Sequence) Begin() uint64 {
	s.latest++
	s.unanswered = append(s.unanswered, s.latest)
	return s.latest
}

// Latest is the last number that was given.
func (s *Sequence) Latest() uint64 { return s.latest }

// Lowest is the lowest unanswered number. There must be one.
func (s *Sequence) Lowest() uint64 { return s.unanswered[0] }

// Settle says that nobody will ask for a write's result again.
func (s *Sequence) Settle(number uint64) {
	const few = 64 // Moving so many costs less than giving up the start of the array.
	switch i, found := slices.BinarySearch(s.unanswered, number); {
	case !found:
	case len(s.unanswered)-i <= max(i, few):
		s.unanswered = slices.Delete(s.unanswered, i, i+1)
	default:
		copy(s.unanswered[1:], s.unanswered[:i])
		s.unanswered = s.unanswered[1:]
	}
}

// A Fate is what is known of a command from those of its copies that have ended without a result.
// A command changes its identity only while none of them can have run.
type Fate struct {
	// MayRun says that one may have been applied, or may be yet.
	MayRun bool
	// Inconclusive, unless nil, is how the call ends if the copies that are out do no better; see api.Inconclusive.
	Inconclusive error
	// Rebirths counts the times that BearAgain has allowed.
	Rebirths int
}

// Doubt records an error that speaks for only one copy, with its answer's NotRun. It reports whether that is now Inconclusive.
func (f *Fate) Doubt(err error, notRun bool) (kept bool) {
	ran := errors.Is(err, api.ErrResultDropped)
	if ran || (api.Unsettled(err) && !notRun) {
		f.MayRun = true
	}
	kept = ran || f.Inconclusive == nil
	if kept {
		f.Inconclusive = err
	}
	return kept
}

// BearAgain reports whether the command is to be sent with a later born, since all its copies were refused as too old
// and none can have run. That happens when others open sessions so fast that the cluster has forgotten some since its born.
func (f *Fate) BearAgain(copiesOut int) bool {
	if !api.Unsettled(f.Inconclusive) || f.MayRun || copiesOut > 0 || f.Rebirths == api.MaxRebirths {
		return false
	}
	f.Inconclusive = nil
	f.Rebirths++
	return true
}
