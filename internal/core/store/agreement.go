package store

import (
	"fmt"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// An agreement holds a replica that skips commands to the revisions that leaders logged under the same skips.
// The words :revision and :advance change revisions, and later writes that compare those would go another way.
type agreement struct {
	from      uint64  // the entry of the first revision
	revisions []int64 // after each entry, from the last that a leader has spoken of
	broken    error   // the first difference: later ones may cancel it out
}

const wordsAdvice = "give --skip-command with :revision and :advance just as the cluster had them when it first served under the skip. " +
	"If the others serve, you may empty this data folder instead"

// followsLeaders reports whether this run has applied an entry that those words bear on, or e is one.
// A checkpoint may lie between a skip and the repair, so that is so of any entry from before the repair.
func (s *Store) followsLeaders(e *wire.Entry) bool {
	return !s.supervision.Unchecked && (s.agreement.from != 0 || slices.ContainsFunc(s.skipped, func(k skip) bool {
		return k.place.Index == s.index || e.GetLeaderApplied() != 0 && !madeUnder(e, k.place)
	}))
}

// CheckRevision returns an error if the leader of the next entry had skipped the same commands, and reached another revision.
func (s *Store) CheckRevision(e *wire.Entry) error {
	a, index := &s.agreement, e.GetLeaderApplied()
	if index < a.from || index-a.from >= uint64(len(a.revisions)) || a.revisions[index-a.from] == e.GetLeaderRevision() || !s.skippedLike(e) {
		return nil
	}
	return fmt.Errorf("under the same skips, entry %d ended at revision %d for its leader, and ends at %d here, so acknowledged writes could be lost: %s. "+
		"If every choice is refused, the cluster has served with several: give the latest, and end it with :unchecked",
		index, e.GetLeaderRevision(), a.revisions[index-a.from], wordsAdvice)
}

// CheckShortfall returns an error if the entry that has just been applied leaves the revision below that of a leader with
// the same skips. It is for entries that the check at the start did not see. A leader with other skips is left to the hashes, and a majority.
func (s *Store) CheckShortfall(e *wire.Entry) error {
	if e.GetLeaderRevision() <= s.rev || !s.followsLeaders(e) || !s.skippedLike(e) {
		return nil
	}
	return fmt.Errorf("after a skip this replica is at revision %d, and clients may have seen %d: %s. If it has the same words as they, start it again",
		s.rev, e.GetLeaderRevision(), wordsAdvice)
}

// noteRevision is told of each entry once it has been applied.
func (s *Store) noteRevision(e *wire.Entry) {
	if !s.followsLeaders(e) {
		return
	}
	a := &s.agreement
	if a.broken == nil {
		a.broken = s.CheckRevision(e)
	}
	if a.from+uint64(len(a.revisions)) != s.index {
		a.from, a.revisions = s.index, nil
	}
	if index := e.GetLeaderApplied(); a.from < index && index < s.index {
		a.from, a.revisions = index, a.revisions[index-a.from:]
	}
	a.revisions = append(a.revisions, s.rev)
}

// skippedLike reports whether an entry's leader had skipped just the commands that this replica has, in what it had applied.
func (s *Store) skippedLike(e *wire.Entry) bool {
	index := e.GetLeaderApplied()
	onlyHere := func(k skip) bool { return k.place.Index <= index && !madeUnder(e, k.place) }
	onlyThere := func(k *wire.Place) bool {
		return k.GetPosition() != 0 && k.GetIndex() <= index && !s.skipped.has(Place{k.GetIndex(), k.GetTerm(), k.GetPosition()})
	}
	return !slices.ContainsFunc(s.skipped, onlyHere) && !slices.ContainsFunc(e.GetLeaderSkips(), onlyThere)
}

// madeUnder reports whether an entry's leader had skipped a command, or was going to.
func madeUnder(e *wire.Entry, p Place) bool {
	return slices.ContainsFunc(e.GetLeaderSkips(), func(k *wire.Place) bool { return p == Place{k.GetIndex(), k.GetTerm(), k.GetPosition()} })
}
