package lineage

import "testing"

// remarked returns l after more marked entries than a trail keeps.
func remarked(l Lineage) Lineage {
	for range 2 * maxMarks {
		l = l.Commit(l.Committed()+1, 9, 1000+l.Committed())
	}
	return l
}

func TestTrails(t *testing.T) {
	alone := history(7, 10, 2).Commit(1, 1, 11).Commit(10, 2, 0).WithVoters([]uint64{1})
	grown := alone.Commit(20, 3, 22).WithVoters([]uint64{1, 2, 3})
	pooled := grown.WithPool([]uint64{1, 2, 3, 4})
	swapped := remarked(pooled).WithVoters([]uint64{2, 3, 4})
	for name, c := range map[string]struct {
		a, b Lineage
		want Conflict
	}{
		"merely old":                   {alone, grown, None},
		"from before marks":            {history(7, 10, 2), remarked(grown), None},
		"a short fork":                 {alone.Commit(11, 3, 33), grown, Parted},
		"a long fork":                  {alone.Commit(11, 3, 33).Commit(99, 3, 0), grown, Parted},
		"it went on with no election":  {alone.Commit(99, 3, 0), grown, Parted},
		"a later term too early":       {alone.Commit(11, 4, 0), grown, Parted},
		"the fork has forgotten":       {remarked(alone), grown, Untraced},
		"the cluster has forgotten":    {alone.Commit(11, 3, 33), remarked(grown), Untraced},
		"very old, of the same voters": {grown, remarked(grown), None},
		"many swaps ago":               {pooled, swapped, None},
		"from before the standbys":     {grown, swapped, Untraced},
		"a fork within the last swaps": {pooled.Commit(21, 3, 44), pooled.Commit(21, 3, 55), Parted},
	} {
		a, b := Decode(c.a.Encode()), c.b
		if Compare(a, b) != c.want || Compare(b, a) != c.want {
			t.Errorf("%s: %q, and the other way %q", name, Compare(a, b), Compare(b, a))
		}
	}
}

func TestMarksAreBoundedAndLeaveTheIDAlone(t *testing.T) {
	l := history(7, 10, 2)
	if later := remarked(l); len(later.Encode().MarkNames) != maxMarks || later.ID() != l.ID() {
		t.Errorf("%v became %v", l.Encode(), later.Encode())
	}
}
