package hedge

import (
	"testing"
	"time"
)

const (
	ms     = time.Millisecond
	first  = 7 // the member that the call has waited for
	waited = 10 * ms
)

func TestWhichHedgesAreRun(t *testing.T) {
	const now = time.Second
	stalled := func(g *Gate) { g.Began(Write, now-9*ms) }
	for name, c := range map[string]struct {
		before  func(*Gate)
		silence time.Duration
		want    bool
	}{
		"this replica is idle":          {func(*Gate) {}, ms, true},
		"its calls are young":           {func(g *Gate) { g.Began(Write, now-2*ms) }, ms, true},
		"the stall is shared":           {stalled, ms, false},
		"the first replica has stopped": {stalled, 8 * ms, true},
		"only reads are stalled":        {func(g *Gate) { g.Began(Read, now-9*ms) }, ms, true},
		"one call is slow by nature": {func(g *Gate) {
			g.Began(Write, now-500*ms)
			g.Began(Write, now-499*ms)
			g.Ended(Write, now-499*ms, now-497*ms)
		}, ms, true},
		"calls are answered, but late": {func(g *Gate) {
			g.Began(Write, now-12*ms)
			g.Ended(Write, now-12*ms, now-ms)
		}, ms, false},
		"an older call's answer proves nothing": {func(g *Gate) {
			stalled(g)
			g.Ended(Write, now-20*ms, now-8*ms)
		}, ms, false},
		"the stall is long over": {func(g *Gate) {
			g.Began(Write, now-100*ms)
			g.Ended(Write, now-100*ms, now-80*ms)
		}, ms, true},
	} {
		var g Gate
		g.Heard(first, now-c.silence)
		c.before(&g)
		if got := g.Admits(Write, first, waited, now); got != c.want {
			t.Errorf("%s: admitted is %v", name, got)
		}
		if !g.Admits(Write, first, 0, now) || !g.Admits(Write, first+1, waited, now) {
			t.Errorf("%s: it declined an ordinary request, or a hedge against a member that it has never heard", name)
		}
	}
}
