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

// B2353.
func TestTheMarksOfElectionsReachBeyondTheOthers(t *testing.T) {
	elect := func(l Lineage, name uint64) Lineage { return l.Commit(l.Committed()+1, 9, name).WithElection() }
	before := history(7, 10, 2).Commit(10, 2, 11).WithVoters([]uint64{1})
	old := before.WithElection()
	stray := elect(old, 22)
	grown := remarked(old).WithVoters([]uint64{1, 2, 3})
	roster := elect(grown, 33)
	now := elect(roster, 44)
	for name, c := range map[string]struct {
		a, b, whole Lineage
		want        Conflict
	}{
		"no election since":          {old, grown.Brief(), Lineage{}, None},
		"elections since":            {old.Brief(), now, Lineage{}, None},
		"a stray":                    {stray.Brief(), now, Lineage{}, Parted},
		"from before they were kept": {before, now, roster, Untraced},
		"a message alone":            {old, now.Brief(), Lineage{}, Untraced},
		"a message and a roster":     {old, now.Brief(), roster, None},
		"a stray and a roster":       {stray, now.Brief(), roster, Untraced},
		"a roster that both passed":  {stray, now.Brief(), history(7, 10, 2), Untraced},
	} {
		a, b, whole := Decode(c.a.Encode()), Decode(c.b.Encode()), c.whole.Encode()
		if got, back := CompareThrough(a, b, whole), CompareThrough(b, a, whole); got != c.want || back != c.want {
			t.Errorf("%s: %q, and the other way %q", name, got, back)
		}
	}
	for range 2 * maxMarks * maxMarks {
		now = elect(now, 55)
	}
	if size := now.Encode().SizeVT(); size > 16<<10 {
		t.Errorf("a roster's lineage has %d bytes", size)
	}
}

func TestMarksAreBoundedAndLeaveTheIDAlone(t *testing.T) {
	l := history(7, 10, 2)
	if later := remarked(l); len(later.Encode().MarkNames) != maxMarks || later.ID() != l.ID() {
		t.Errorf("%v became %v", l.Encode(), later.Encode())
	}
}
