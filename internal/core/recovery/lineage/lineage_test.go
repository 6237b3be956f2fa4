package lineage

import (
	"math/rand/v2"
	"testing"
)

const era = termsAnEpoch

// history is a named history that runs from each index and term to the next.
func history(name uint64, positions ...uint64) Lineage {
	l := Lineage{}.WithName(name)
	for i := 0; i < len(positions); i += 2 {
		l = l.Extend(positions[i], positions[i+1])
	}
	return l
}

func TestCompare(t *testing.T) {
	forked := history(7, 10, 3, 11, era+5, 20, era+6)
	for name, c := range map[string]struct {
		a, b      Lineage
		want      Conflict
		sameEpoch bool
	}{
		"one is empty":               {Lineage{}, Restored(1, 100, 1), None, true},
		"one is behind":              {history(7, 5, 2), history(7, 10, 3), None, true},
		"one is not yet named":       {history(0, 1, 2), history(7, 10, 3), None, true},
		"founded twice":              {history(8, 10, 3), history(7, 10, 3), Foundings, false},
		"different files":            {Restored(1, 100, 1), Restored(2, 100, 1), Origins, false},
		"restored and not":           {Restored(0, 100, 1), history(7, 10, 3), Origins, false},
		"at the fork":                {history(7, 10, 3), forked, None, false},
		"a longer, superseded log":   {history(7, 15, 2), forked, None, false},
		"past the fork":              {history(7, 11, 3), forked, Forks, false},
		"a shorter log, later term":  {history(7, 8, 4), forked, Forks, false},
		"behind in the new epoch":    {history(7, 10, 3, 11, era+5), forked, None, true},
		"the same epoch by chance":   {history(7, 10, 3, 11, era+6), forked, Forks, false},
		"the same term from another": {history(7, 9, 3, 10, era+5), forked, Forks, false},
		"before the second fork":     {forked, forked.Extend(21, 9*era), None, false},
		"past the second fork":       {forked.Extend(21, era+6), forked.Extend(21, 9*era), Forks, false},
	} {
		a, b := Decode(c.a.Encode()), c.b
		if Compare(a, b) != c.want || Compare(b, a) != c.want || SameEpoch(a, b) != c.sameEpoch {
			t.Errorf("%s: %q, the other way %q, the same epoch %v", name, Compare(a, b), Compare(b, a), SameEpoch(a, b))
		}
	}
}

func TestTheIDChangesOnlyWithTheEra(t *testing.T) {
	l := history(7, 10, 3)
	if history(0, 1, 2).ID() != 0 || l.Extend(11, 4).WithName(8).ID() != l.ID() || l.Extend(11, era).ID() == l.ID() {
		t.Error("the ID should be zero without a name, and then change with each fork and nothing else")
	}
}

func TestErasRiseAndLeaveRoom(t *testing.T) {
	random, term := rand.New(rand.NewPCG(1, 2)), uint64(3)
	for range 10_000 {
		next := NextEpoch(term, random)
		if Epoch(next) <= term || Epoch(next+era/2-1) != Epoch(next) || next >= MaxNumber {
			t.Fatalf("term %d was followed by %d", term, next)
		}
		term = next
	}
}
