package routing

import (
	"slices"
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
