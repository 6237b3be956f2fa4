package replica

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/slowness/gossip"
)

func TestHugeReadsTakeHalfOfABusyLoopAndAllOfAnIdleOne(t *testing.T) {
	const steps, stepTakes = 1000, 100 * time.Microsecond
	for busy, want := range map[bool]int{true: steps / 2, false: steps} {
		r, got := &Replica{now: time.Second, reports: gossip.NewSchedule(0, 0), background: background.New(100<<20, 1, 1)}, 0
		for range steps {
			if r.now, r.timer.At = r.now+stepTakes, time.Hour; busy {
				r.reports.NoteRequest(r.now)
			}
			if !r.hugeReadsRest() {
				got++
			} else if r.timer.At > r.now+time.Millisecond {
				t.Fatal("nothing would end the rest")
			}
		}
		if got != want {
			t.Errorf("busy %v: %d slices in %d steps, want %d", busy, got, steps, want)
		}
	}
}
