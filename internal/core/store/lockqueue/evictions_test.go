package lockqueue

import "testing"

func TestCancelledRecordsLeaveNothingBehind(t *testing.T) {
	var es evictions
	for _, e := range []eviction{{"a/1", 1, 5}, {"b/1", 1, 6}, {"b/2", 2, 7}, {"c/2", 2, 8}} {
		es.add(e)
	}
	es.noteEndOf(1)
	if es.has([]byte("b/1"), 6) || !es.has([]byte("b/2"), 7) {
		t.Error("the end of a lease did not cancel just its own records")
	}
	es.noteDelete([]byte("b/"), []byte("b0"))
	es.noteDelete([]byte("c/2"), nil)
	if es.bytes != 0 || es.hash != 0 || es.byName.Len() > 0 || es.byLease.Len() > 0 {
		t.Errorf("%d bytes are left, with the hash %x and %d entries by lease", es.bytes, es.hash, es.byLease.Len())
	}
}
