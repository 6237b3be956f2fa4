package lognotes

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestWhatIsKnownIsRightAndBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.IntRange(1, 6).Draw(t, "capacity")
		notes, index := New(capacity), uint64(0)
		added := map[uint64][]uint32{}
		for range 40 {
			switch index++; rapid.IntRange(0, 15).Draw(t, "event") {
			case 0:
				index += 3
				clear(added)
			case 1:
				notes.Forget()
				clear(added)
			}
			added[index] = rapid.SliceOfN(rapid.Uint32(), 0, 3).Draw(t, "bad tokens")
			notes.Add(index, Note{Hash: index}, added[index])

			followsKnown, bad := false, 0
			for i := range index + 1 {
				note, known := notes.At(i)
				_, wasAdded := added[i]
				if known && (!wasAdded || note.Hash != i) || !known && (followsKnown || i == index) {
					t.Fatalf("entry %d of %d: %v, %v", i, index, note, known)
				}
				if followsKnown && !slices.Equal(notes.BadTokens(i), added[i]) {
					t.Fatalf("entry %d has bad tokens %v, want %v", i, notes.BadTokens(i), added[i])
				}
				bad += len(notes.BadTokens(i))
				followsKnown = known
			}
			if len(notes.ring) > capacity || bad > capacity {
				t.Fatalf("%d notes and %d bad tokens are kept", len(notes.ring), bad)
			}
		}
	})
}
