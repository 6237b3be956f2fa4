package store

import "github.com/quarrystone/steadyhand/internal/base/intact"

// Memory can flip a bit, and the kernel reads the arena's overflow back with no checksum. So a record is checked against
// the hash that it got when it was written, wherever its value is sent, exported, copied or compared. A failed check
// panics: see package intact.
//
// A check must not make a command cost much more than it is charged. So where a value is not read, only its key is
// checked, unless the arena overflows, when all is slow anyway and a disk is far likelier to be at fault.

const (
	damagedRecord intact.Damage = "a stored key or value"

	// One HashKV checks up to checksAHash records, and counts a record once more for each bytesACheck of its value.
	// That takes about a second on a busy replica. The next HashKV goes on from there.
	checksAHash = 1 << 18
	bytesACheck = 2 << 10
)

// checkedValue returns a record's value, having checked that, its key and its numbers.
func (t *table) checkedValue(r *record) []byte {
	t.checkRecord(r)
	return r.Value()
}

// checkedKey is for a key that is sent without its record, or from which a read goes on.
func (t *table) checkedKey(e ref) []byte {
	t.byHash.Check(e)
	return t.entry(e).Key()
}

func (t *table) checkRecord(r *record) {
	if mayBeHollow := r.Until != 0 && r.Size() == 0; r.Deleted() || mayBeHollow {
		t.checkHeader(r)
		return
	}
	t.checkNumbers(r)
	intact.Require(t.entry(r.Entry).Size() <= t.longestKey, damagedRecord)
	intact.Require(r.Hash == r.HashWith(t.keyOf(r), r.Value()), damagedRecord)
}

// checkWithoutValue is for a caller that uses only a record's key and numbers.
func (t *table) checkWithoutValue(r *record) {
	if t.arena.Overflowing() {
		t.checkRecord(r)
	} else {
		t.checkHeader(r)
	}
}

// checkHeader does not read the value, which may be large. It is enough to tell whether the key exists.
func (t *table) checkHeader(r *record) {
	t.checkNumbers(r)
	t.byHash.Check(r.Entry)
}

// checkNumbers reads nothing but the record itself.
func (t *table) checkNumbers(r *record) {
	plausible := r.Rev > 0 && r.Create >= 0 && r.Size() <= t.longestValue && r.Entry != 0
	intact.Require(plausible && (!r.Deleted() || r.Hash == 0), damagedRecord)
}

// checkPlace checks the numbers that no hash covers, and that decide whether an export has a record, and where.
func (s *Store) checkPlace(seq uint64, at ref) {
	r := s.table.record(at)
	s.table.checkNumbers(r)
	intact.Require(r.Seq == seq && r.Rev <= s.rev && (r.Until == 0 || s.table.entry(r.Entry).Head != at), damagedRecord)
}

// checkRecords checks the records from one position up to another, or as many as the budget allows.
// It returns where to go on from, and what is left of the budget, which may be less than nothing.
func (s *Store) checkRecords(from, end uint64, budget int) (next uint64, left int) {
	next = end
	s.table.bySeq.Ascend(from, func(seq uint64, at ref) bool {
		if seq >= end || budget <= 0 {
			next = min(seq, end)
			return false
		}
		s.checkPlace(seq, at)
		budget -= 1 + len(s.table.checkedValue(s.table.record(at)))/bytesACheck
		return true
	})
	return next, budget
}
