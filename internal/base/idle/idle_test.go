package idle

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobRunsSeldomWhileIdleAndAtOnceWhenStirred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		var runs atomic.Int64
		go func() {
			for g.Sleep(t.Context(), 20*time.Millisecond) {
				runs.Add(1)
			}
		}()
		began := time.Now()
		runsIn := func(d time.Duration) int64 {
			for end := time.Now().Add(d); time.Now().Before(end); {
				time.Sleep(50 * time.Millisecond)
				g.Step(time.Since(began))
			}
			synctest.Wait()
			return runs.Swap(0)
		}
		runsIn(2 * After)
		if got := runsIn(4 * RoundEvery); got != 4 {
			t.Errorf("it ran %d times in four idle rounds", got)
		}
		g.Stir()
		if got := runsIn(0); got != 1 {
			t.Errorf("a stir made it run %d times", got)
		}
		if got := runsIn(After); got != 100 {
			t.Errorf("it then ran %d times in a hundred of its periods", got)
		}
	})
}

func TestAStirThatRacesWithAStepIsNotLost(t *testing.T) {
	for range 20_000 {
		var g Gate
		var both sync.WaitGroup
		both.Go(g.Stir)
		g.Step(After)
		both.Wait()
		if g.Idle() {
			t.Fatal("it is idle after a stir")
		}
	}
}
