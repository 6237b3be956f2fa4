package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// The leader outlasts its quorum for a moment, so the restarted followers catch up, and from each other.
func restartTwoBesideTheLeader(t *testing.T, limits replica.Limits, missedWrites, laggard int) (stuck error) {
	c := founded(t, Config{Seed: 1, Records: true, Limits: limits})
	s := seats(c)
	s[1], s[laggard] = s[laggard], s[1]
	s[4].PowerOff()
	s[1].Kill()
	value := mustPut(t, c, s[0], 1)
	for range missedWrites {
		mustPut(t, c, s[0], 2)
	}
	c.Run(time.Second)
	s[3].PowerOff()
	s[2].Kill()
	s[2].Start()
	c.Run(30 * ms) // it now has as much to give as the leader
	s[1].Start()
	if !c.RunUntil(5*time.Second, serve(s[:3]...)) {
		stuck = errors.New(c.describe())
	}
	startAll(c.Machines...)
	within(t, c, 5*time.Second, "the return", c.Whole)
	requireValue(t, c, 1, value)
	return stuck
}

func TestRestartedFollowersThatFetchFromEachOtherStillResume(t *testing.T) {
	for laggard := 1; laggard < 5; laggard++ {
		if err := restartTwoBesideTheLeader(t, replica.DefaultLimits(), 1, laggard); err != nil {
			t.Error(err)
		}
	}
}

func TestRestartedFollowersThatCopyStateFromEachOtherStillResume(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes, limits.MinLogBytes = 1<<10, 1<<10
	var stuck error
	for laggard := 1; laggard < 5; laggard++ {
		stuck = errors.Join(stuck, restartTwoBesideTheLeader(t, limits, 100, laggard))
	}
	if stuck != nil {
		t.Error(stuck)
	}
}
