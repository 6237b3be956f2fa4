package share

import "testing"

func TestUpcomingNamesTheNextItemsOfOneTenant(t *testing.T) {
	var turns Turns[int]
	if places := turns.Upcoming(make([]*int, 0, 4)); len(places) > 0 {
		t.Errorf("an empty queue has %d upcoming", len(places))
	}
	for i := range 9 {
		turns.Push(Holder{Client: uint64(i / 3)}, i)
	}
	turns.Pop()
	var named []int
	for _, place := range turns.Upcoming(make([]*int, 0, 7)) {
		named = append(named, *place)
	}
	if len(named) != 7 {
		t.Fatalf("it names %v, and had room for 7", named)
	}
	for _, want := range named {
		if got := turns.Pop(); got != want {
			t.Errorf("%d came next, but it named %v", got, named)
		}
	}
}
