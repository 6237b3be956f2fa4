package store

import "github.com/quarrystone/steadyhand/internal/core/store/arena"

// The kernel reads the arena's overflow back with no checksum. So while there is any, a record is checked before
// anything depends on it. Damage ends the process, and the next reads the state from the log and the checkpoints.

// checkedValue returns a record's value, having checked that, its key and its numbers.
func (t *table) checkedValue(r *record) []byte {
	if t.arena.Overflowing() {
		t.checkRecord(r)
	}
	return r.Value()
}

func (t *table) checkRecord(r *record) {
	t.checkHeader(r)
	mayBeHollow := r.Until != 0 && r.Size() == 0
	arena.RequireIntact(r.Deleted() || mayBeHollow || r.Hash == r.HashWith(t.keyOf(r), r.Value()))
}

// checkHeader does not read the value, which may be large. It is enough to tell whether the key exists.
func (t *table) checkHeader(r *record) {
	arena.RequireIntact(r.Rev > 0 && r.Size() <= 2*int64(HighestRequestLimits.Bytes) && r.Entry != 0)
	t.byHash.Check(r.Entry)
}
