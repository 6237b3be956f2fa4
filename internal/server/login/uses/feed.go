package uses

import "github.com/tidwall/btree"

// usesAtOnce keeps an answer to about 200 KB. A restarted replica learns 40,000 entries in ten round trips.
const usesAtOnce = 4096

// A cursor is how much of another member's table this one has. The asker keeps it, so any message may be lost.
type cursor struct{ run, change uint64 }

// A feed numbers the changes of a table, so that members can ask each other for those that they lack.
type feed[K any] struct {
	run      uint64 // tells this table from the one before a restart
	byChange btree.Map[uint64, K]
	changes  uint64
	cursors  map[uint64]cursor // by member
}

func newFeed[K any](run uint64) *feed[K] { return &feed[K]{run: run, cursors: map[uint64]cursor{}} }

// changed gives an entry a new number in place of its old one.
func (f *feed[K]) changed(k K, old uint64) uint64 {
	f.changes++
	f.byChange.Delete(old)
	f.byChange.Set(f.changes, k)
	return f.changes
}

// news shows the next entries that a member lacks, and returns the numbers that they lie between.
func (f *feed[K]) news(asker cursor, show func(K)) (after, through uint64) {
	if asker.run == f.run {
		after = asker.change
	}
	shown := 0
	f.byChange.Ascend(after+1, func(change uint64, k K) bool {
		show(k)
		through, shown = change, shown+1
		return shown < usesAtOnce
	})
	return after, through
}

// advance moves a member's cursor past its news, unless some came before those.
func (f *feed[K]) advance(member uint64, after cursor, through uint64) bool {
	at := f.cursors[member]
	if at.run != after.run {
		at = cursor{run: after.run}
	}
	if at != after {
		return false
	}
	f.cursors[member] = cursor{after.run, through}
	return true
}
