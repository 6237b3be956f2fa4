package store

import (
	"bytes"
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// A range of any size is deleted at once, and its markers are written afterwards.
//
// The command counts the range in the index, takes one revision, reserves a record number for each
// key, and clears the range's live bits. From then on the keys are hidden: reads and writes find
// them absent. The markers fill the reserved numbers in key order, in slices, so the history ends
// up as if they had all been written by the command. How far that has got is local, and changes no
// result. Whoever needs the markers (an export, a hash, a watch of the range) waits for them.
//
// The size and the hash of the deleted values are known only once every key has been visited, but
// replicas must agree on them after each entry. So the keys go on counting towards the quota
// and Hash, until the deletion is settled by a tick that the log determines. Each
// tick until then makes sure of one slice, so that the last never has more to do than the others.

const (
	// maxDeletions is the most that may be unsettled. A further one is held to the limit on a write's keys.
	maxDeletions = 16
	// deletionsFormat is the first format of the state that has them.
	deletionsFormat = 7
)

// A deletion is a range deletion that has not been settled.
type deletion struct {
	rev   int64
	first uint64 // the number of its first marker
	keys  int64
	slice int64 // keys for each tick
	due   int64 // keys that later ticks have yet to account for

	// These grow as the markers are written. They are whole in any export.
	bytes int64
	hash  uint64

	// The rest matters only until the markers are written.
	key, end  []byte
	next, max uint64 // the markers that remain are numbered from next to just below max
	spent     int64  // the history cost of all records before first
	resume    []byte
	released  map[int64]bool // the leases that list none of its keys
}

func (d *deletion) covers(key []byte) bool {
	return bytes.Compare(key, d.key) >= 0 && (index.Unbounded(d.end) || bytes.Compare(key, d.end) < 0)
}

func (d *deletion) unwritten() int64 { return int64(d.max - d.next) }

// spentThrough is the history cost up to and including one of its markers. The bytes of the keys
// and values are added when it is settled.
func (d *deletion) spentThrough(seq uint64) int64 {
	return d.spent + int64(seq+1-d.first)*recordCharge
}

// hiddenBy returns the deletion that had ended a version by a revision, if its marker may be missing.
func (t *table) hiddenBy(r *record, rev int64) *deletion {
	for _, d := range t.writing {
		if r.Rev < d.rev && d.rev <= rev && !r.Deleted() && d.covers(t.keyOf(r)) {
			return d
		}
	}
	return nil
}

// reserving returns the deletion whose marker has a number, if that marker may be missing.
func (t *table) reserving(seq uint64) *deletion {
	for _, d := range t.writing {
		if d.first <= seq && seq < d.max {
			return d
		}
	}
	return nil
}

// revisionOf returns the revision of the record with a number, or 0 if it has been freed.
func (t *table) revisionOf(seq uint64) int64 {
	if d := t.reserving(seq); d != nil {
		return d.rev
	}
	if at, ok := t.bySeq.Get(seq); ok {
		return t.record(at).Rev
	}
	return 0
}

// spentThrough returns the history cost up to and including the record with a number, unless that has been freed.
func (t *table) spentThrough(seq uint64) (spent int64, ok bool) {
	if d := t.reserving(seq); d != nil {
		return d.spentThrough(seq), true
	}
	at, ok := t.bySeq.Get(seq)
	if !ok {
		return 0, false
	}
	return t.record(at).Spent, true
}

// releaseHidden takes hidden keys off a lease's list, where they otherwise stay until their markers are
// written. The list is then the same on every replica, so this must come before any use of it.
func (t *table) releaseHidden(lease int64) {
	for _, d := range t.writing {
		if d.released[lease] || t.attached.Get(lease).keys == 0 {
			continue
		}
		d.released[lease] = true
		for _, e := range t.attachedWithin(lease, d) {
			if t.live(e) == nil {
				t.release(t.record(t.entry(e).Head))
			}
		}
	}
}

// attachedWithin returns at least those of a lease's entries that are in a deletion's range.
func (t *table) attachedWithin(lease int64, d *deletion) (entries []ref) {
	index := t.largeLeases[lease]
	if index == nil {
		for e := t.attached.Get(lease).first; e != 0; e = t.entry(e).LeaseNext {
			entries = append(entries, e)
		}
	} else if first := index.first(d.key); first != 0 {
		index.entries.Ascend(first, func(e ref) bool {
			entries = append(entries, e)
			return d.covers(t.entry(e).Key())
		})
	}
	return entries
}

// release takes a hidden version, which is its key's newest record, off its lease's list. An entry
// that is its own predecessor has been taken off already.
func (t *table) release(r *record) {
	if e := t.entry(r.Entry); r.Lease != 0 && e.LeasePrev != r.Entry {
		t.detach(r.Entry, r.Lease)
		e.LeasePrev = r.Entry
	}
}

// deleteInSlices runs a range deletion, unless it is better done at once or needs the old values.
func (w *writer) deleteInSlices(o *request.Operation) (done bool) {
	if len(o.End) == 0 || o.PrevKV || w.s.sliceKeys <= 0 || len(w.deletions) >= maxDeletions {
		return false
	}
	count := w.countLive(o.Key, o.End)
	tooManyAtOnce := w.s.rules >= 1 && w.s.maxKeys > 0 && count > w.s.maxKeys
	if count <= w.s.sliceKeys && !tooManyAtOnce {
		return false
	}
	d := &deletion{
		first: w.s.nextSeq, keys: count, slice: min(w.s.sliceKeys, count), due: count, released: map[int64]bool{},
		key: bytes.Clone(o.Key), end: bytes.Clone(o.End), rev: w.s.writeRev,
		next: w.s.nextSeq, max: w.s.nextSeq + uint64(count), spent: w.s.spent,
	}
	d.resume = d.key
	w.deletions, w.writing = append(w.deletions, d), append(w.writing, d)
	w.byKey.ClearLive(o.Key, o.End)
	w.s.locks.NoteRangeDetached(o.Key, o.End)
	w.s.locks.NoteDelete(o.Key, o.End)
	tenants{w.s}.noteRangeDeleted(o.Key, o.End)
	w.liveKeys -= count
	w.s.rev, w.s.nextSeq, w.s.spent = d.rev, d.max, d.spentThrough(d.max-1)
	w.s.written += count * (usualRecordPrefix + int64(len(o.Key)))
	w.out = appendInt(appendHeader(w.out, w.s.rev), 2, count)
	return true
}

// writtenSince counts the records from a number within the present entry. A deletion counts as one slice.
func (s *Store) writtenSince(seq uint64) int64 {
	n := int64(s.nextSeq - seq)
	for _, d := range s.table.deletions {
		if d.first >= seq {
			n -= d.keys - d.slice
		}
	}
	return n
}

// markersAfter is for a write that reads the past. It has every change after a revision written, if
// the meter allows for as many as any replica may lack.
func (e *estimate) markersAfter(rev int64) (ok bool) {
	if len(e.deletions) == 0 || e.deletions[len(e.deletions)-1].rev <= rev {
		return true
	}
	for _, d := range e.deletions {
		if !e.charge(d.due * writeCost) {
			return false
		}
	}
	e.writeAllMarkers()
	return true
}

// writeMarkers visits about budget keys for the oldest deletion that lacks markers, if there is one.
func (t *table) writeMarkers(budget int) {
	if len(t.writing) == 0 {
		return
	}
	d := t.writing[0]
	budget = int(min(int64(budget), d.slice))
	var window [prefetch.Window]index.KeyPlace
	for budget > 0 && d.unwritten() > 0 {
		places := t.byKey.AppendHidden(window[:0:min(budget, len(window))], d.resume)
		if len(places) == 0 {
			panic("store: a range has fewer keys than its deletion counted")
		}
		t.scanned += int64(len(places))
		for _, p := range places {
			index.PrefetchEntry(&t.arena, t.byKey.EntryAt(p))
		}
		for _, p := range places {
			index.PrefetchRecord(&t.arena, t.entry(t.byKey.EntryAt(p)).Head)
		}
		for i := 0; i < len(places) && d.unwritten() > 0; i++ {
			visited, hiddenAgain := t.writeMarker(d, t.byKey.EntryAt(places[i]))
			if budget -= visited; !hiddenAgain {
				t.byKey.ClearHidden(places[i])
			}
		}
		d.resume = slices.Concat(t.entry(t.byKey.EntryAt(places[len(places)-1])).Key(), []byte{0})
	}
	if d.unwritten() == 0 {
		t.writing = t.writing[1:]
	}
}

// writeMarker writes the deletion's next marker, if the key existed just before it. The key may have
// been written since, and then the marker goes between its records. It returns how many it looked at,
// and whether a later deletion may have a marker to write for the key.
func (t *table) writeMarker(d *deletion, e ref) (visited int, hiddenAgain bool) {
	link, until := &t.entry(e).Head, int64(0)
	for visited = 1; *link != 0 && t.record(*link).Rev > d.rev; visited++ {
		newer := t.record(*link)
		link, until = &newer.Prev, newer.Rev
		hiddenAgain = hiddenAgain || t.hiddenBy(newer, latest) != nil
	}
	if *link == 0 || t.record(*link).Deleted() {
		return visited, hiddenAgain
	}
	old := t.record(*link)
	if until == 0 {
		t.release(old)
	}
	old.Until = d.rev
	d.bytes += t.entry(e).Size() + old.Size()
	d.hash += old.Hash
	at := arena.Allocate[record](&t.arena, arena.RecordSlot, 0)
	*t.record(at) = record{
		Rev: d.rev, Until: until, Prev: *link, Entry: e, Seq: d.next, Spent: d.spentThrough(d.next), PrevRev: old.Rev,
	}
	*link = at
	t.bySeq.Insert(at)
	d.next++
	return visited, hiddenAgain
}

func (t *table) writeAllMarkers() {
	for len(t.writing) > 0 {
		t.writeMarkers(unlimited)
	}
}

// advanceDeletions is a tick's share of the oldest deletion.
func (s *Store) advanceDeletions() {
	if len(s.table.deletions) == 0 {
		return
	}
	d := s.table.deletions[0]
	d.due = max(d.due-d.slice, 0)
	for d.unwritten() > d.due {
		s.table.writeMarkers(int(d.unwritten() - d.due))
	}
	if d.due == 0 {
		s.settleDeletion()
		s.gc.noteReplaced(s.nextSeq, d.first, d.bytes)
	}
}

// settleDeletion moves the keys of the oldest deletion, whose markers are written, from the present
// state's account to the history's.
func (s *Store) settleDeletion() {
	d := s.table.deletions[0]
	s.table.deletions = slices.Delete(s.table.deletions, 0, 1)
	s.table.liveBytes -= d.bytes
	s.table.liveHash -= d.hash
	s.spent += d.bytes
}

// dropDeletions leaves the records, and the sums over them, as an import expects to find them.
func (s *Store) dropDeletions() {
	s.table.writeAllMarkers()
	for len(s.table.deletions) > 0 {
		s.settleDeletion()
	}
}

// presentHash is the sum over the keys that exist. No marker may be missing.
func (t *table) presentHash() uint64 {
	sum := t.liveHash
	for _, d := range t.deletions {
		sum -= d.hash
	}
	return sum
}

func (t *table) deletionsHash() (sum uint64) {
	for _, d := range t.deletions {
		sum += mix(d.first, uint64(d.slice), uint64(d.due))
	}
	return sum
}

// An Unwritten is a range deletion that has taken effect, but some of whose changes are not yet
// among the Changes. Its slices must not be modified.
type Unwritten struct {
	Key, End []byte
	Revision int64
	// From is the position of its first change, and To is the position after its last.
	From, To uint64
}

// UnwrittenAfter returns the first such deletion after a revision.
func (s *Store) UnwrittenAfter(rev int64) (_ Unwritten, found bool) {
	for _, d := range s.table.writing {
		if d.rev > rev {
			return Unwritten{Key: d.key, End: d.end, Revision: d.rev, From: d.first, To: d.max}, true
		}
	}
	return Unwritten{}, false
}

// WriteChanges does about budget records' worth of the work on those deletions, as Tidy does. Unlike
// Tidy it leaves every Change valid.
func (s *Store) WriteChanges(budget int) { s.table.writeMarkers(max(budget, 1)) }

// Deleting reports whether any deletion is Unwritten.
func (s *Store) Deleting() bool { return len(s.table.writing) > 0 }

// exportDeletions is for a store in which no marker is missing.
func (s *Store) exportDeletions(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(len(s.table.deletions)))
	for _, d := range s.table.deletions {
		b = codec.AppendNumbers(b, d.rev, int64(d.first), d.keys, d.slice, d.due, d.bytes, int64(d.hash))
	}
	return b
}

func (s *Store) importDeletions(from *codec.Decoder, format uint8) (ok bool) {
	if format < deletionsFormat {
		return true
	}
	for n := from.Count(); n > 0 && !from.Short(); n-- {
		d := &deletion{
			rev: from.Int(), first: from.Uint(), keys: from.Int(), slice: from.Int(), due: from.Int(),
			bytes: from.Int(), hash: from.Uint(),
		}
		if d.slice <= 0 || d.due <= 0 || len(s.table.deletions) == maxDeletions {
			return false
		}
		s.table.deletions = append(s.table.deletions, d)
		s.table.liveBytes += d.bytes
		s.table.liveHash += d.hash
	}
	return true
}
