// Package lineage identifies a history, so that two different ones are never merged or served as one.
//
// Raft takes an index and a term to name one entry, and everything before it. Four things break that:
// restoring members from different states, founding a cluster a second time, electing a leader at an
// operator's risk, which may drop committed entries, and an election among former voters whose disks
// have all gone back. A Lineage records each of them. It is part of the
// replicated state, goes with every message between replicas, and is compared before the message is used.
//
// The package is pure, and a Lineage is a value that never changes.
package lineage

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// termsAnEpoch is the number of terms in an epoch. Only an operator's acceptance of risk begins a new epoch.
	termsAnEpoch = 1 << 40
	// termsAFounding is the size of the blocks of the first epoch, in one of which a restored cluster begins.
	termsAFounding = 1 << 20
	// MaxNumber limits the terms and indexes that replicas take from each other. It is beyond any real one, and leaves room to count on.
	MaxNumber = 1 << 62
	// A new epoch uses up at most this fraction of those that are left.
	epochShare = 1024
	// maxAncestors is how many restores back a client may have last heard of its cluster, and still follow it.
	maxAncestors = 8
)

// Epoch returns the lowest term of the epoch that a term is in.
func Epoch(term uint64) uint64 { return term - term%termsAnEpoch }

// NextEpoch returns a term in a later epoch. It is drawn from about 2^51, because members that are absent may
// have begun epochs of their own, and no term may have two leaders. Half of the epoch is left for later terms.
func NextEpoch(term uint64, random *rand.Rand) uint64 {
	epochsLeft := (MaxNumber - min(term, MaxNumber)) / termsAnEpoch
	skipped := random.Uint64N(epochsLeft/epochShare + 1)
	return Epoch(term) + (1+skipped)*termsAnEpoch + random.Uint64N(termsAnEpoch/2)
}

// FoundingTerm returns the term after which a restored cluster holds its first election, given the latest that its members
// know. It is in a random block, so that a vote shows which of several restores of one backup it was cast in.
func FoundingTerm(term uint64, random *rand.Rand) uint64 {
	if term >= termsAFounding {
		return term
	}
	return (1 + random.Uint64N(termsAnEpoch/termsAFounding/2)) * termsAFounding
}

// SameFounding reports whether two terms come from one FoundingTerm.
func SameFounding(a, b uint64) bool {
	return a >= termsAFounding && a/termsAFounding == b/termsAFounding
}

// A Lineage identifies a history up to one entry. The zero value is the empty history, which
// begins every other.
type Lineage struct {
	origin      uint64       // a digest of the state that was restored, or zero if the cluster began empty
	name        uint64       // a random number that the first leader logged, or zero before that
	ownID       bool         // ClusterID is ID
	ancestors   []uint64     // the Ancestry of the history that was restored
	forks       []*wire.Fork // where each epoch after the first began, oldest first
	index, term uint64       // of the last entry
	trail       trail
}

// Restored returns the lineage of a cluster that begins, at an index and a term, with the state that has a digest.
func Restored(digest, index, term uint64) Lineage {
	return Lineage{origin: max(digest, 1), index: index, term: term}
}

// From returns the lineage with the history whose state was restored, which plays no part in conflicts.
func (l Lineage) From(parent Lineage) Lineage {
	all := parent.Ancestry()
	l.ancestors = all[:min(len(all), maxAncestors)]
	return l
}

// Ancestry returns the history's name, and then those of the histories that it was restored from, the
// latest first. It is empty until the history is named.
func (l Lineage) Ancestry() []uint64 {
	if !l.Named() {
		return nil
	}
	return append([]uint64{l.name}, l.ancestors...)
}

// Extend returns the lineage with one more entry. Entries may be skipped, except for the first of
// an epoch and the one before it.
func (l Lineage) Extend(index, term uint64) Lineage {
	if Epoch(term) != Epoch(l.term) {
		l.forks = append(slices.Clip(l.forks), &wire.Fork{Term: term, LastIndex: l.index, LastTerm: l.term})
	}
	l.index, l.term = index, term
	return l
}

// WithName returns the lineage with a name. The first name stays.
func (l Lineage) WithName(name uint64) Lineage {
	l.name = cmp.Or(l.name, name)
	return l
}

// Empty reports whether the history has no entry and no restored state.
func (l Lineage) Empty() bool { return l.index == 0 }

// Named reports whether a leader has named the history, as the first one does at once.
func (l Lineage) Named() bool { return l.name != 0 }

// JustRestored reports whether the history is a restored state, with nothing logged after it.
func (l Lineage) JustRestored() bool { return l.origin != 0 && l.term == 1 }

// ID is a number for clients, which changes whenever something that they have seen may have been undone.
// It is zero until the history is named.
func (l Lineage) ID() uint64 {
	if !l.Named() || len(l.forks) == 0 {
		return l.name
	}
	return max(l.name^l.forks[len(l.forks)-1].GetTerm(), 1)
}

// WithOwnClusterID returns the lineage of a history whose ID is also the cluster's. So is that of each of its later epochs.
func (l Lineage) WithOwnClusterID() Lineage {
	l.ownID = true
	return l
}

// ClusterID returns the cluster's ID for an etcd response whose header has a term, or zero if the lineage does not know that term's history.
//
// etcd's clients take one ID to mean one history, in which the term and the revision never fall. A second founding, a restore and
// an accepted risk cannot promise that, so each gets an ID of its own. Histories from before cluster version 4 keep the one
// that they had, which comes from the founders' flags.
func (l Lineage) ClusterID(fromFlags, term uint64) uint64 {
	switch {
	case !l.Named() || Epoch(term) != Epoch(l.term):
		return 0
	case l.ownID:
		return l.ID()
	}
	return fromFlags
}

// A Conflict is the reason why two lineages cannot belong to one cluster.
type Conflict uint8

const (
	// None means that Raft's own rules can bring the two together, and lose nothing that was committed.
	None Conflict = iota
	// Origins means that they began with different states.
	Origins
	// Foundings means that they began with the same state, but as separate clusters.
	Foundings
	// Forks means that an operator let one go on without entries that the other holds.
	Forks
	// Parted means that they have committed different entries, because some members went on from old disks.
	Parted
	// Untraced means that they may have parted: the voters differ, and one ends before all that the other remembers.
	Untraced
)

// FromOldDisks reports whether old copies of a disk are enough to cause the conflict.
func (c Conflict) FromOldDisks() bool { return c == Parted || c == Untraced }

// String gives the cause in an operator's words.
func (c Conflict) String() string {
	switch c {
	case Origins:
		return "they were not restored from the same file with the same options"
	case Foundings:
		return "they are from separate clusters with the same flags"
	case Forks:
		return "they parted at an accept-risk"
	case Parted:
		return "they parted when members went on from old disks"
	case Untraced:
		return "they have different voters, and are too far apart to show that one continues the other"
	}
	return "they do not conflict"
}

// Compare returns the conflict between two lineages, which is the same in either order.
func Compare(a, b Lineage) Conflict {
	switch {
	case a.Empty() || b.Empty():
		return None
	case a.origin != b.origin:
		return Origins
	case a.Named() && b.Named() && a.name != b.name:
		return Foundings
	}
	if len(a.forks) > len(b.forks) {
		a, b = b, a
	}
	shared := len(a.forks)
	if !slices.EqualFunc(a.forks, b.forks[:shared], sameFork) {
		return Forks
	}
	if shared < len(b.forks) && a.passes(b.forks[shared]) {
		return Forks
	}
	return compareTrails(a.trail, b.trail)
}

// CompareThrough is Compare for lineages that may be Brief. Where they are too far apart to tell, it asks a whole one, such as
// a roster's. If that has come at least as far as the shorter, and conflicts with neither, they do not conflict with each other.
func CompareThrough(a, b Lineage, whole *wire.Lineage) Conflict {
	conflict := Compare(a, b)
	if conflict != Untraced {
		return conflict
	}
	if w := Decode(whole); w.Committed() >= min(a.Committed(), b.Committed()) && Compare(a, w) == None && Compare(w, b) == None {
		return None
	}
	return Untraced
}

// Refounds reports whether l began empty, and separately from other. No operator need have meant that to
// happen, as one must have a restore or an accepted risk.
func (l Lineage) Refounds(other Lineage) bool {
	conflict := Compare(l, other)
	return l.origin == 0 && (conflict == Origins || conflict == Foundings)
}

// WentOnFrom reports whether an operator began l's epoch from other's, or from a later one that descends from it.
func (l Lineage) WentOnFrom(other Lineage) bool {
	return len(l.forks) > len(other.forks) && slices.EqualFunc(l.forks[:len(other.forks)], other.forks, sameFork)
}

func sameFork(a, b *wire.Fork) bool {
	return a.GetTerm() == b.GetTerm() && a.GetLastIndex() == b.GetLastIndex() && a.GetLastTerm() == b.GetLastTerm()
}

// passes reports whether l is a better log, by Raft's order, than the one that an epoch began with. Its
// holder would have refused its vote, had it been asked.
func (l Lineage) passes(f *wire.Fork) bool {
	return cmp.Or(cmp.Compare(l.term, f.GetLastTerm()), cmp.Compare(l.index, f.GetLastIndex())) > 0
}

// SameEpoch reports whether two lineages agree, and end in the same epoch. Only then is one's state sure to
// be an earlier state of the other, so that it can be brought up to date with the changes alone. Across
// a fork, the absence of a conflict is not proof enough: an entry of an old term can be committed late.
func SameEpoch(a, b Lineage) bool { return Compare(a, b) == None && len(a.forks) == len(b.forks) }

// Encode returns the form for messages and checkpoints, which must not be modified.
func (l Lineage) Encode() *wire.Lineage {
	return l.trail.encode(&wire.Lineage{
		Origin: l.origin, Name: l.name, OwnClusterId: l.ownID, Ancestors: l.ancestors, Forks: l.forks, Index: l.index, Term: l.term,
	})
}

// Decode is the inverse of Encode. Nil stands for the empty history.
func Decode(w *wire.Lineage) Lineage {
	return Lineage{
		origin: w.GetOrigin(), name: w.GetName(), ownID: w.GetOwnClusterId(), ancestors: w.GetAncestors(), forks: w.GetForks(),
		index: w.GetIndex(), term: w.GetTerm(), trail: decodeTrail(w),
	}
}
