package pipeline

import (
	"fmt"
	"testing"
)

func TestItEndsAsDoingEverythingInTurnWould(t *testing.T) {
	const items, never = 100, 1000
	for _, c := range []struct {
		failAt   [3]int // by stage, of which the first fills
		finished int
		err      string
	}{
		{[3]int{never, never, never}, items, "<nil>"},
		{[3]int{50, never, never}, 49, "stage 0"},
		{[3]int{51, 50, never}, 49, "stage 1"},
		{[3]int{3, 2, 1}, 0, "stage 2"},
		{[3]int{never, never, items}, items - 1, "stage 2"},
	} {
		var done [3]int
		stage := func(n int) func(*int) error {
			return func(item *int) error {
				if *item == c.failAt[n] {
					return fmt.Errorf("stage %d", n)
				}
				if done[n]++; *item != done[n] {
					t.Errorf("stage %d got item %d in place of %d", n, *item, done[n])
				}
				return nil
			}
		}
		err := Run(4, func(item *int) (bool, error) {
			*item = done[0] + 1
			return *item == items, stage(0)(item)
		}, stage(1), stage(2))
		if fmt.Sprint(err) != c.err || done[2] != c.finished {
			t.Errorf("with failures at %v, it finished %d and gave %v", c.failAt, done[2], err)
		}
	}
}
