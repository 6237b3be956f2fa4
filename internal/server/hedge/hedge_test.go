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

// The only calls at this replica are one client's slow ones, such as logins, one after another.
func TestSlowCallsAloneDoNotKeepHedgesOut(t *testing.T) {
	const slowCall, promptCall, hedges = 100 * ms, 2 * ms, 1000
	var g Gate
	admitted := map[time.Duration]bool{}
	for now := slowCall; now < slowCall+hedges*ms; now += ms {
		if now%slowCall == 0 {
			g.Ended(Write, now-slowCall, now)
			g.Began(Write, now)
		}
		if admitted[now-promptCall] {
			g.Ended(Write, now-promptCall, now)
		}
		g.Heard(first, now)
		if now > 2*slowCall && g.Admits(Write, first, waited, now) {
			g.Began(Write, now)
			admitted[now] = true
		}
	}
	if len(admitted) < hedges/2 {
		t.Errorf("%d of about %d hedges were run", len(admitted), hedges)
	}
}
