package routing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestASequenceKnowsItsLowestUnansweredNumber(t *testing.T) {
	var s Sequence
	var open []uint64
	for range 500 {
		open = append(open, s.Begin())
	}
	for rng := rand.New(rand.NewPCG(1, 2)); len(open) > 0; {
		if s.Lowest() != open[0] {
			t.Fatalf("the lowest is %d, want %d", s.Lowest(), open[0])
		}
		i := rng.IntN(1 + rng.IntN(len(open)))
		s.Settle(open[i])
		s.Settle(open[i])
		open = slices.Delete(open, i, i+1)
	}
}

func TestACommandIsBornAgainOnlyIfNoCopyCanHaveRun(t *testing.T) {
	for name, test := range map[string]struct {
		other     error
		notRun    bool
		copiesOut int
		want      bool
	}{
		"the other did not run either": {other: api.ErrNotOwner, notRun: true, want: true},
		"a third is still out":         {other: api.ErrForgotten, notRun: true, copiesOut: 1},
		"the other cannot tell":        {other: api.ErrForgotten},
		"the other ran":                {other: api.ErrResultDropped},
	} {
		var f RetryState
		f.Doubt(api.ErrForgotten, true)
		f.Doubt(test.other, test.notRun)
		if (f.Next(test.copiesOut, true) == Reissue) != test.want || (f.Inconclusive == nil) != test.want {
			t.Errorf("%s: %+v", name, f)
		}
	}
}
