//go:build linux

package cluster

import (
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

func TestEachOfTheLeadersReasonsForNoSwapIsRecordedOnce(t *testing.T) {
	notes := 0
	c := &Cluster{Config: Config{Note: func(string, ...any) { notes++ }}}
	for _, why := range []string{"", "overloaded", "overloaded", "", "no standby", "overloaded"} {
		c.noteObstacle(&api.Status{MemberId: 1, Leader: 1, SwapObstacle: why})
		c.noteObstacle(&api.Status{MemberId: 2, Leader: 1, SwapObstacle: "a follower's guess"})
	}
	var got []string
	for _, o := range c.Obstacles() {
		got = append(got, o.Why)
	}
	if want := []string{"overloaded", "no standby"}; !slices.Equal(got, want) || notes != len(want) {
		t.Errorf("recorded %q with %d notes, want %q", got, notes, want)
	}
}
