package model

import "testing"

func TestSwapsAreSafe(t *testing.T) {
	for _, bounds := range []string{
		"N=3 S=2 CHANGES=4",
		"N=3 S=3 CHANGES=6 SUDDEN QUIET",
		"N=4 S=2 CHANGES=4 SUDDEN",
		"N=5 S=1 CHANGES=2",
		"N=5 S=2 CHANGES=4 SUDDEN QUIET",
	} {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{file: "swaps.pml", defines: bounds, optimize: true}.mustFindNothing(t)
		})
	}
}

func TestSwapsAreSafeWithinWiderBounds(t *testing.T) {
	if !*deep {
		t.Skip("it takes many minutes: ask for it with -deep")
	}
	for _, bounds := range []string{"N=3 S=2 CHANGES=6", "N=3 S=3 CHANGES=6 SUDDEN", "N=5 S=2 CHANGES=4 SUDDEN", "N=7 S=1 CHANGES=2 SUDDEN"} {
		t.Run(bounds, func(t *testing.T) {
			search{file: "swaps.pml", defines: bounds, optimize: true, large: true}.mustFindNothing(t)
		})
	}
}

// The first four leave out rules that only swaps need, since former voters keep running.
func TestBrokenSwapsAreCaught(t *testing.T) {
	for _, c := range []struct{ defines, property string }{
		{"N=3 S=2 BUG_STANDBYS_NOT_AWAITED", "committedEntryLost"},
		{"N=3 S=1 BUG_PROMOTED_NOT_AWAITED", "committedEntryLost"},
		{"N=3 S=1 BUG_DEMOTE_AT_ONCE", "committedEntryLost"},
		{"N=5 S=2 SUDDEN QUIET BUG_MISSED_SWAPS_FORGOTTEN", "committedEntryLost"},
		{"N=3 S=2 BUG_ANY_ROSTER", "committedEntryLost"},
		{"N=3 S=1 BUG_PROMOTE_UNCONFIRMED", "toleratesFewer"},
		{"N=3 S=1 BUG_DEMOTE_FIRST", "toleratesFewer"},
		{"N=3 S=1 BUG_INTENT_IN_MEMORY", "swapForgotten"},
		{"N=3 S=1 WITNESS", "swappedBack"}, // no bug: it shows that the search reaches a former voter's return
	} {
		t.Run(c.defines, func(t *testing.T) {
			t.Parallel()
			search{file: "swaps.pml", defines: c.defines, optimize: c.defines[2] == '5'}.mustFind(t, c.property)
		})
	}
}

// An empty replica in the place of a machine that is gone counts as one lost disk. TestSwapsAreSafe has a minority of those.
func TestAnEmptyReplicaIsSafeOnlyWithinAMinority(t *testing.T) {
	for _, bounds := range []string{"N=3 S=0 CHANGES=0 LOST=2", "N=5 S=0 CHANGES=0 LOST=3"} {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			search{file: "swaps.pml", defines: bounds}.mustFind(t, "committedEntryLost")
		})
	}
}
