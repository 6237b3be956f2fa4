package sim

import (
	"testing"
	"time"
)

var rareRanges = []string{
	"step ends during a deletion", "chunk written during a deletion",
	"log reset to copied state", "range watched during a deletion", "deletion event checked", "command deferred",
}

func TestSeedsWithRanges(t *testing.T) { testSeeds(t, SeedWithRanges, seedsToRun(50), rareRanges) }

// B771. A deletion is so short that random faults alone end a process in one about once in hundreds of seeds.
func TestProcessesEndDuringDeletions(t *testing.T) {
	t.Parallel()
	const seeds = 20
	ended := 0
	for seed := uint64(1); seed <= seeds; seed++ {
		result := play(configWithRanges(seed), nil, false, func(c *Cluster) {
			x := newChaos(c)
			endThoseDeleting(x)
			x.run()
			c.Finish()
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		ended += result.Reached["process ends during a deletion"]
	}
	t.Logf("%d processes ended during a deletion", ended)
	if ended < seeds {
		t.Error("that is too few")
	}
}

// endThoseDeleting kills them, or cuts their power, for as long as there are other faults.
func endThoseDeleting(x *chaos) {
	if x.now >= x.end {
		return
	}
	for _, m := range x.Machines {
		if m.process != nil && m.store.Deleting() {
			pick(x.rand, m.Kill, m.PowerOff)()
			m.StartAfter(x.upTo(min(100*ms, x.end-x.now)))
		}
	}
	x.agenda.add(x.now+200*time.Microsecond, func() { endThoseDeleting(x) })
}
