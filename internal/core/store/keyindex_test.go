package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Keys are created, deleted and forgotten in runs, so that leaves and branches split, empty and merge.
func TestTheIndexKnowsWhichKeysAreLive(t *testing.T) {
	const keys = 60_000
	s := New()
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 2))
	name := func(i int) []byte { return fmt.Appendf(nil, "key/%06d", i) }
	for round := range 120 {
		first, length, action := random.IntN(keys), random.IntN(keys>>random.IntN(8)), random.IntN(3)
		if round%40 == 0 {
			first, length, action = 0, keys, 0
		}
		s.writeRev = s.rev + 1
		for i := first; i < min(first+length, keys); i += 1 + round%2*random.IntN(3) {
			switch e := s.table.find(name(i)); {
			case action == 0 && e == 0:
				s.change(s.table.addEntry(name(i)), record{Version: 1}, nil)
			case action == 0:
				s.change(e, record{Version: 1}, nil)
			case action == 1 && s.table.live(e) != nil:
				s.change(e, record{}, nil)
			case action == 2 && e != 0:
				s.table.removeEntry(e)
			}
		}
		for _, end := range [][]byte{{0}, nil, name(random.IntN(keys)), name(first + random.IntN(300))} {
			from := name(max(first-random.IntN(keys>>random.IntN(16)), 0))
			var got, want []ref
			s.table.each(from, end, func(e ref) bool {
				if s.table.live(e) != nil {
					want = append(want, e)
				}
				return true
			})
			s.table.eachLive(from, end, func(e ref) bool {
				got = append(got, e)
				return true
			})
			if count := s.table.countLive(from, end); !slices.Equal(got, want) || count != int64(len(want)) {
				t.Fatalf("round %d, %q to %q: visited %d and counted %d, want %d", round, from, end, len(got), count, len(want))
			}
		}
	}
}
