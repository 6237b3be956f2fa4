package sim

import "testing"

var rareRanges = []string{
	"step ends during a deletion", "process ends during a deletion", "chunk written during a deletion",
	"log reset to copied state", "range watched during a deletion", "deletion event checked", "command deferred",
}

func TestSeedsWithRanges(t *testing.T) { testSeeds(t, SeedWithRanges, seedsToRun(50), rareRanges) }
