// Package lognotes remembers what each recently applied entry did, so that an archive can repeat it and check the result.
//
// The log alone is not enough. An entry has no time of day and no revision. Its outcome also depends on which of its
// tokens were genuine, and that takes a secret which no archive may hold.
//
// Notes are kept whether or not an archiver is reading, since one may move to this replica at any time. They
// are bounded, the oldest go first, and no reader can keep one.
package lognotes

import (
	"sort"
	"time"
)

// A Note describes the state just after an entry.
type Note struct {
	Revision int64
	Hash     uint64
	At       time.Duration // when the entry was applied
}

type badToken struct {
	index  uint64
	caller uint32
}

// Notes has a note for each of the latest entries, with no gaps.
type Notes struct {
	capacity int
	ring     []Note // the note of an index is at (index - origin) % capacity
	origin   uint64
	oldest   uint64
	next     uint64     // after the newest
	bad      []badToken // in order, and at most capacity
}

// New returns room for so many notes, and as many bad tokens. It takes memory only as they come.
func New(capacity int) *Notes { return &Notes{capacity: max(capacity, 1)} }

// Add notes an entry, and which of its callers had bad tokens. If the entry does not follow the last, the others are forgotten.
func (n *Notes) Add(index uint64, note Note, badTokens []uint32) {
	if index != n.next || len(n.ring) == 0 {
		*n = Notes{capacity: n.capacity, ring: n.ring[:0], origin: index, oldest: index}
	}
	if len(n.ring) < n.capacity {
		n.ring = append(n.ring, note)
	} else {
		n.ring[n.slot(index)] = note
	}
	n.next = index + 1
	n.oldest = max(n.oldest, n.next-uint64(len(n.ring)))
	for _, caller := range badTokens {
		n.bad = append(n.bad, badToken{index, caller})
	}
	for len(n.bad) > n.capacity || len(n.bad) > 0 && n.bad[0].index <= n.oldest {
		n.oldest = max(n.oldest, n.bad[0].index)
		n.bad = n.bad[1:]
	}
}

func (n *Notes) slot(index uint64) uint64 { return (index - n.origin) % uint64(n.capacity) }

// Forget is told that the state is being replaced.
func (n *Notes) Forget() { *n = Notes{capacity: n.capacity, ring: n.ring[:0]} }

// At returns an entry's note. If that is known, so is all about the entries after it.
func (n *Notes) At(index uint64) (_ Note, known bool) {
	if index < n.oldest || index >= n.next {
		return Note{}, false
	}
	return n.ring[n.slot(index)], true
}

// BadTokens returns what Add was given for an entry that follows a known one.
func (n *Notes) BadTokens(index uint64) (callers []uint32) {
	first := sort.Search(len(n.bad), func(i int) bool { return n.bad[i].index >= index })
	for i := first; i < len(n.bad) && n.bad[i].index == index; i++ {
		callers = append(callers, n.bad[i].caller)
	}
	return callers
}
