package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
)

// A Change is a put or a deletion of one key. It is valid until the next Tidy, Import or Reset.
type Change struct {
	t *table
	r *record
}

// Key returns the store's own bytes, which last as long as the change. They are checked, since they decide who gets the event.
func (c Change) Key() []byte { return c.t.checkedKey(c.r.Entry) }

// Revision is when the change was made.
func (c Change) Revision() int64 { return c.r.Rev }

// Position is the change's place among all changes. Unlike the change itself it outlasts a Tidy.
func (c Change) Position() uint64 { return c.r.Seq }

// Deleted tells a deletion from a put.
func (c Change) Deleted() bool { return c.r.Deleted() }

// previous returns what the key held before this revision, unless this change created it.
func (c Change) previous() *record {
	if c.r.Create == c.r.Rev {
		return nil
	}
	first, r := c.r, c.r
	for r.Rev == c.r.Rev && r.Prev != 0 {
		first, r = r, c.t.record(r.Prev)
	}
	// If the revision began by creating the key, r was deleted, though perhaps no marker says so yet.
	if r.Rev == c.r.Rev || r.Deleted() || first.Create == first.Rev {
		return nil
	}
	return r
}

// LacksPrevious reports whether the key had a value before this revision, and compaction has taken it.
func (c Change) LacksPrevious() bool {
	if c.r.Create == c.r.Rev {
		return false
	}
	for r := c.r; ; r = c.t.record(r.Prev) {
		switch {
		case r.Create == r.Rev && r.PrevRev != r.Rev:
			return false
		case r.Prev == 0 || c.t.record(r.Prev).Rev != r.PrevRev:
			return true
		case r.PrevRev != r.Rev:
			return false
		}
	}
}

func (c Change) sizes(prevKV bool) (event int, previous *record) {
	event = intSize(boolInt(c.Deleted())) + nestedSize(c.t.kvSize(c.r, whole))
	if prevKV {
		if previous = c.previous(); previous != nil {
			event += nestedSize(c.t.kvSize(previous, whole))
		}
	}
	return event, previous
}

// EventSize is the number of bytes that AppendEvent appends.
func (c Change) EventSize(prevKV bool) int {
	size, _ := c.sizes(prevKV)
	return nestedSize(size)
}

// AppendEvent appends the change as one of a WatchResponse's events. It has no previous value
// if the change LacksPrevious.
func (c Change) AppendEvent(b []byte, prevKV bool) []byte {
	size, previous := c.sizes(prevKV)
	b = appendInt(appendNested(b, 11, size), 1, boolInt(c.Deleted()))
	b = c.t.appendKV(b, 2, c.r, whole)
	if previous != nil {
		b = c.t.appendKV(b, 3, previous, whole)
	}
	return b
}

// Head is the position of the next change to be made. Positions count changes.
func (s *Store) Head() uint64 { return s.nextSeq }

// Tidied is the position before which changes, or their previous values, may be gone.
func (s *Store) Tidied() uint64 { return s.gc.tidiedSeq }

// Hold asks Tidy to stop at a position, which must be the first of its revision and not yet Tidied.
// It replaces the previous hold. It is refused once more has been written after that revision than
// the history and slow readers may keep together. Neither the revision's own size counts nor any value
// that was deleted, since that takes no more memory while it is held than it did before.
func (s *Store) Hold(position uint64) (granted bool) {
	s.gc.heldSeq = 0
	if first, ok := s.table.bySeq.Get(position); ok && position < s.historySeq {
		last := s.seqAfter(s.table.record(first).Rev) - 1
		spent, _ := s.table.spentThrough(last)
		if s.gc.compactedAfter(last, spent) > s.gc.heldLimit() {
			return false
		}
	}
	s.gc.heldSeq = position
	return true
}

// Release ends the hold.
func (s *Store) Release() { s.gc.heldSeq = 0 }

// ChangeAt returns the change at a position that is not yet Tidied.
func (s *Store) ChangeAt(position uint64) Change {
	at, _ := s.table.bySeq.Get(position)
	return Change{&s.table, s.table.record(at)}
}

// PositionOf returns the position of the first change at or after a revision, which must not be
// before Compacted.
func (s *Store) PositionOf(rev int64) uint64 { return s.seqAfter(rev - 1) }

// Changes yields the changes held, in order, from a position. It passes over any that are Unwritten.
func (s *Store) Changes(from uint64) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		s.table.bySeq.Ascend(from, func(_ uint64, at ref) bool { return yield(Change{&s.table, s.table.record(at)}) })
	}
}

// surveyChanges is about the most that one survey collects.
const surveyChanges = 1024

// A Survey finds the changes to a key range since some revision by looking at each key,
// where Changes would go through the whole history. It also reaches back before the
// compacted revision, wherever the surviving records prove that none is missing. It holds
// nothing back, so it may be dropped at any time; it must be after an Import or Reset.
type Survey struct {
	s             *Store
	key, end      []byte
	from, through int64

	resume  uint64 // the record to go on from, within a key that has many
	scanned bool   // no key remains, but for resume
	found   []position
	shedAt  int
	gap     bool

	// Resumed is for a watch that began before a client's Compact, which then counts only as trimming does.
	Resumed bool
}

// Survey begins a survey of an etcd key range, for revisions from the one given.
func (s *Store) Survey(key, end []byte, from int64) *Survey {
	return &Survey{s: s, key: key, end: end, from: from, through: s.rev, shedAt: 2 * surveyChanges}
}

// Step visits about budget records, and returns how many.
func (v *Survey) Step(budget int) (visited int, done bool) {
	s := v.s
	left := max(budget, 1)
	if v.resume != 0 {
		at, held := s.table.bySeq.Get(v.resume)
		if v.gap = v.gap || !held; held {
			v.follow(at, &left)
		}
	}
	if v.resume == 0 && !v.scanned && !v.gap {
		v.scanned = true
		known := false
		s.table.each(v.key, v.end, func(e ref) bool {
			if known && left <= 0 || v.resume != 0 {
				v.key, v.scanned = bytes.Clone(s.table.checkedKey(e)), false
				return false
			}
			known = true
			v.follow(s.table.entry(e).Head, &left)
			return !v.gap
		})
		// A key that was deleted and forgotten leaves no trace, so it could have been here.
		if (len(v.end) != 0 || !known) && s.gc.forgotten.rev >= v.from {
			v.gap = true
		}
	}
	v.gap = v.gap || v.from < s.explicit && !v.Resumed
	return max(budget-left, 1), v.gap || v.scanned && v.resume == 0
}

// follow collects one key's changes, going back in time.
func (v *Survey) follow(at ref, budget *int) {
	v.resume = 0
	for {
		*budget--
		r := v.s.table.record(at)
		if r.Rev < v.from {
			return
		}
		if r.Rev <= v.through {
			v.collect(position{rev: r.Rev, seq: r.Seq})
		}
		if r.PrevRev < v.from {
			return
		}
		if r.Prev == 0 || v.s.table.record(r.Prev).Rev != r.PrevRev || obsolete(r.PrevRev, r.Rev, v.s.compacted) {
			v.gap = true
			return
		}
		if at = r.Prev; *budget <= 0 {
			v.resume = v.s.table.record(at).Seq
			return
		}
	}
}

// collect keeps the survey small by giving up on its later revisions.
func (v *Survey) collect(p position) {
	if v.found = append(v.found, p); len(v.found) < v.shedAt {
		return
	}
	v.sort()
	v.through = v.found[surveyChanges].rev
	if v.found[len(v.found)-1].rev == v.through {
		v.through-- // this revision alone has too many changes
	}
	v.found = slices.DeleteFunc(v.found, func(p position) bool { return p.rev > v.through })
	v.shedAt = 2 * max(len(v.found), surveyChanges)
}

func (v *Survey) sort() {
	slices.SortFunc(v.found, func(a, b position) int { return cmp.Compare(a.seq, b.seq) })
}

// Result appends to dst, in order, all that a finished survey's range went through up to a
// revision. That is the revision when the survey began, unless the changes were too many.
// It is the revision before the first one wanted, if that has too many by itself.
// Ok is false if compaction may have taken one.
func (v *Survey) Result(dst []Change) (changes []Change, through int64, ok bool) {
	if v.gap {
		return dst, 0, false
	}
	v.sort()
	for _, p := range v.found {
		at, held := v.s.table.bySeq.Get(p.seq)
		if !held {
			return dst, 0, false
		}
		dst = append(dst, Change{&v.s.table, v.s.table.record(at)})
	}
	return dst, v.through, true
}
