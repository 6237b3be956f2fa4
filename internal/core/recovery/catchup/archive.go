package catchup

import (
	"cmp"
	"errors"
	"sort"

	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// A start takes time in proportion to the state, and so a restarted replica misses log in proportion. Up to
	// one part in absenceShare of the state, that is cheaper than a copy, which must wait for a checkpoint of its own.
	absenceShare = 8
	// bytesALease is more log than can be written in the time that one lease takes to be copied and installed.
	bytesALease = 1 << 10
)

// The reasons why a peer may not have entries from the disk.
var (
	errNotKept  = errors.New("they were released, or precede this process")
	errTooMany  = errors.New("a copy of the state is cheaper")
	errUnsynced = errors.New("they are not on the disk yet")
)

// An Archive is what a donor knows of the applied entries on its own disk, which go further back than those in memory.
// It decides which of them a peer may have, and keeps those when a checkpoint would free them.
//
// Invariants:
//   - The entries after the first mark were applied by this run, one after another, and have not been released.
//   - Those between two marks are all of the later one's term.
//   - Nothing is released that no checkpoint covers.
type Archive struct {
	limits Limits
	store  *state.Summary
	marks  []archiveMark // the last is the latest entry

	covered, released uint64
}

type archiveMark struct {
	wal.Position
	total int64 // the bytes of all entries up to this one
}

// A Want is a peer's need of the entries after an index.
type Want struct {
	After uint64
	// EndsCopy says that it has copied the state as of that entry, and would have to do so again.
	EndsCopy bool
}

// NewArchive returns an empty one. The owner keeps the summary current.
func NewArchive(limits Limits, store *state.Summary) *Archive {
	return &Archive{limits: limits, store: store}
}

// Applied is told of each entry.
func (a *Archive) Applied(at wal.Position, bytes int) {
	next := archiveMark{Position: at}
	n := len(a.marks)
	if n > 0 {
		next.total = a.marks[n-1].total + int64(bytes)
	}
	if n > 1 && a.marks[n-1].Term == at.Term && next.total-a.marks[n-2].total <= int64(a.limits.FetchBytes) {
		a.marks = a.marks[:n-1]
	}
	a.marks = append(a.marks, next)
}

// Forget is told that the state is being replaced, so that the next entry need not follow the last.
func (a *Archive) Forget() { a.marks = nil }

// markAfter returns the place of the first mark beyond an index.
func (a *Archive) markAfter(index uint64) int {
	return sort.Search(len(a.marks), func(i int) bool { return a.marks[i].Index > index })
}

// BytesAfter is about the size of the entries after an index, as far back as the marks go.
func (a *Archive) BytesAfter(index uint64) int64 {
	if len(a.marks) == 0 {
		return 0
	}
	return a.marks[len(a.marks)-1].total - a.marks[max(a.markAfter(index)-1, 0)].total
}

// CheaperThanACopy is the most log that a peer had better fetch than the state.
func (a *Archive) CheaperThanACopy() int64 {
	refetched := min(a.store.Bytes/2, a.limits.MaxLogBytes) // A copy goes on from the peer's last checkpoint.
	return a.store.ExportBytes/absenceShare + refetched
}

// find is markAfter, if the entries are here and are not too many.
func (a *Archive) find(w Want) (place int, refusal error) {
	place = a.markAfter(w.After)
	if place == 0 || place == len(a.marks) {
		return 0, errNotKept
	}
	most := a.CheaperThanACopy()
	if w.EndsCopy {
		most += a.limits.MaxLogBytes + bytesALease*int64(a.store.Leases)
	}
	if a.BytesAfter(w.After) > most {
		return 0, errTooMany
	}
	return place, nil
}

// Locate says what to read for a peer, given how much of the log is committed and on the disk, and the term before that.
func (a *Archive) Locate(w Want, synced uint64) (span wal.Span, afterTerm uint64, offered bool) {
	place, refusal := a.find(w)
	if refusal != nil || synced <= w.After {
		return wal.Span{}, 0, false
	}
	end := a.marks[place]
	afterTerm = end.Term
	if before := a.marks[place-1]; before.Index == w.After {
		afterTerm = before.Term
	}
	return wal.Span{After: w.After, Last: min(end.Index, synced), Term: end.Term}, afterTerm, true
}

// Refusal says why Locate has offered nothing.
func (a *Archive) Refusal(w Want) error {
	_, refusal := a.find(w)
	return cmp.Or(refusal, errUnsynced)
}

// Covered is told that a durable checkpoint makes the entries up to an index needless to this replica.
func (a *Archive) Covered(index uint64) {
	a.covered = index
	a.released = 0 // A copy from another history can go back.
}

// Holding reports whether any such entries have yet to be released.
func (a *Archive) Holding() bool { return a.released < a.covered }

// Release returns the index up to which the log should now be released, or zero if there is no more.
func (a *Archive) Release(wants []Want) uint64 {
	index := a.covered
	for _, w := range wants {
		if place, refusal := a.find(w); refusal == nil && w.After < a.covered {
			// One mark more, since a peer's disk may be behind its last report.
			index = min(index, a.marks[max(place-2, 0)].Index)
		}
	}
	if index <= a.released {
		return 0
	}
	a.released = index
	a.dropUpTo(index)
	return index
}

// dropUpTo makes an index the first mark, so that every entry after it can still be found.
func (a *Archive) dropUpTo(index uint64) {
	place := a.markAfter(index)
	if place == 0 {
		return
	}
	a.marks = a.marks[place-1:]
	switch first := &a.marks[0]; {
	case first.Index == index:
	case len(a.marks) == 1:
		a.marks = nil
	default: // Its total stays, which errs by less than the bytes between two marks.
		first.Position = wal.Position{Index: index, Term: a.marks[1].Term}
	}
}
