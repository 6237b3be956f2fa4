package queue

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAScheduleGivesItsEarliestItem(t *testing.T) {
	var s Schedule[int]
	var slots [20]Slot
	rng, times := rand.New(rand.NewPCG(1, 2)), map[int]time.Duration{}
	for range 5000 {
		if i := rng.IntN(len(slots)); rng.IntN(2) == 0 {
			times[i] = time.Duration(rng.IntN(100))
			s.Set(&slots[i], i, times[i])
		} else {
			delete(times, i)
			s.Delete(&slots[i])
		}
		earliest := time.Duration(math.MaxInt64)
		for _, at := range times {
			earliest = min(earliest, at)
		}
		if s.Len() != len(times) || s.Due() != earliest || (s.Len() > 0 && times[s.First()] != earliest) {
			t.Fatalf("it has %d, from %v; want %v", s.Len(), s.Due(), times)
		}
	}
}
