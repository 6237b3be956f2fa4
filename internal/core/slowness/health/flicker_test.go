package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyRepliesThatAreLateByOneSmallStepFlicker(t *testing.T) {
	const best, probeEvery = ms / 4, 5 * ms
	rng := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		least, spread time.Duration // of a late reply's rise
		oneIn         int
		want          bool
	}{
		"a step":       {2 * ms, ms / 10, 3, true},
		"a rare step":  {2 * ms, ms / 10, 200, false},
		"pauses":       {ms, 3 * ms, 3, false},
		"a long queue": {50 * ms, ms, 1, false},
	} {
		var f flicker
		accused := false
		for i := range int(time.Hour / probeEvery) {
			if f.latest = best; i%c.oneIn == 0 {
				f.latest += c.least + time.Duration(rng.Int64N(int64(c.spread)))
			}
			accused = f.observe(best, ms, probeEvery) || accused
		}
		if accused != c.want {
			t.Errorf("%s: accused is %v", name, accused)
		}
	}
}
