package catchup

import (
	"errors"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// B2344. The marks are ten entries apart, and a checkpoint may end anywhere between two.
func TestEveryEntryThatHasNotBeenReleasedIsOffered(t *testing.T) {
	const last = 100
	termOf := func(index uint64) uint64 { return 1 + index/37 }
	for covered := uint64(1); covered < last; covered++ {
		a := NewArchive(Limits{FetchBytes: 1000, MaxLogBytes: 1 << 20}, &state.Summary{Sizes: state.Sizes{Bytes: 1 << 20}})
		for index := uint64(1); index <= last; index++ {
			a.Applied(wal.Position{Index: index, Term: termOf(index)}, 100)
		}
		a.Covered(covered)
		if released := a.Release([]Want{{After: covered}}); released != covered {
			t.Fatalf("released up to %d of the %d that are covered", released, covered)
		}
		for after := range uint64(last) {
			span, afterTerm, offered := a.Locate(Want{After: after}, last)
			switch {
			case after < covered:
				if why := a.Refusal(Want{After: after}); offered || !errors.Is(why, errNotKept) {
					t.Fatalf("released up to %d: for those after %d, offered is %v, because %v", covered, after, offered, why)
				}
			case !offered || afterTerm != termOf(after) || span.Term != termOf(after+1) || span.Term != termOf(span.Last):
				t.Fatalf("released up to %d: for those after %d, offered is %v, with %+v after term %d", covered, after, offered, span, afterTerm)
			}
		}
	}
}
