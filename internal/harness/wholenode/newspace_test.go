package wholenode

import (
	"strings"
	"testing"
	"time"
)

// A sync in new space costs a real disk several operations more.
func TestAGrowingLogSyncsInSpaceThatHasBeenWritten(t *testing.T) {
	playScene(t, func(*cluster) {}, func(s *scene) {
		cli, value := s.client(waysIn[0]), strings.Repeat("v", 8<<10)
		write := func(puts int) {
			for range puts {
				must(cli.Put(s.within(callTimeout), "k", value))
				time.Sleep(50 * ms)
			}
		}
		write(150) // The first segment is in use from the start.
		disk := s.replicas[0].disk
		disk.logSyncs.Store(0)
		disk.firstWrites.Store(0)
		write(500)
		if all, first := disk.logSyncs.Load(), disk.firstWrites.Load(); all < 500 || first > all/50 {
			t.Errorf("%d of %d syncs were in new space", first, all)
		}
	})
}
