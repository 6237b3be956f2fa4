package etcdexport

import (
	"bytes"
	"slices"
	"testing"
)

func TestLeasesAreWrittenInTheDatabasesOrder(t *testing.T) {
	var w writer
	writeLeases(&w, map[int64]int64{-2: 5, -1: 5, 1: 5, 2: 5})
	byKey := func(a, b record) int { return bytes.Compare(a.key, b.key) }
	if len(w.pending) != 4 || !slices.IsSortedFunc(w.pending, byKey) {
		t.Errorf("the records are %v", w.pending)
	}
}
