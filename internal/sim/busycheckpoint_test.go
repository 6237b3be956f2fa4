package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/replica"
	"github.com/quarrystone/steadyhand/internal/service"
)

// A checkpoint ends only by outrunning the writes. Here the replica's loop runs for a moment in every 20 ms, as
// when it shares a saturated core, and each entry is worth several chunks.
func TestACheckpointOutrunsTheWritesWhenStepsAreFewAndLong(t *testing.T) {
	t.Parallel()
	const turn, valueBytes, turns = 20 * ms, 1400 << 10, 150
	limits := replica.DefaultLimits()
	limits.MinLogBytes, limits.HistoryBytes = 16<<20, 32<<20
	c := founded(t, Config{Limits: limits})
	m := followers(c)[0]
	var longest uint64
	for i := range turns {
		offer(c, c.Leader(), service.Call{Command: putOf(i%8, valueBytes)})
		m.Pause(turn - 100*time.Microsecond)
		c.Run(turn)
		latest, _ := m.process.files.Checkpoints.Latest()
		longest = max(longest, m.Status().Applied-latest.Index)
	}
	applied := m.Status().Applied
	if m.store.Revision() < turns*9/10 || longest > applied/2 {
		t.Errorf("at revision %d it had applied %d entries, and up to %d since a checkpoint", m.store.Revision(), applied, longest)
	}
}
