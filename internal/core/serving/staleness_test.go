package serving

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

func TestAReplicaLagsBeforeItIsBehind(t *testing.T) {
	var s staleness
	quorumApplied := func() uint64 { return 10 }
	for _, c := range []struct {
		at              time.Duration
		applied         uint64
		lagging, behind bool
	}{
		{0, 5, false, false},
		{laggingAfter - 1, 5, false, false},
		{laggingAfter, 5, true, false},
		{behindAfter, 5, true, true},
		{behindAfter + behindAtLeast, 10, false, false},
	} {
		now := time.Hour + c.at
		s.update(Serving, c.applied, quorumApplied, now)
		if s.lags(now) != c.lagging || s.behind != c.behind {
			t.Errorf("%+v: got %+v", c, s)
		}
	}
}

func TestAReplicaIsBehindUntilItIsSeenToKeepUp(t *testing.T) {
	const unheard = 0
	type moment struct {
		millis          time.Duration
		applied, quorum uint64
		behind          bool
	}
	for name, moments := range map[string][]moment{
		"it reaches old targets late": {
			{1000, 5, 20, true}, {1100, 10, 30, true}, {1500, 12, 40, true}, {2050, 14, 50, true}, {2100, 50, 50, true}, {3100, 60, 60, false},
		},
		"it seldom hears its peers": {
			{1000, 5, unheard, false}, {1300, 6, 20, true}, {2500, 10, unheard, true}, {3200, 11, 50, true}, {3900, 12, 60, true},
		},
		"it is cut off":         {{1000, 5, 20, true}, {2500, 5, unheard, true}, {3500, 5, unheard, false}},
		"that history has gone": {{1000, 5, 3, false}, {1100, 5, 6, false}},
	} {
		var s staleness
		for _, m := range append([]moment{{0, 5, 10, false}}, moments...) {
			s.update(Serving, m.applied, func() uint64 { return m.quorum }, time.Hour+m.millis*time.Millisecond)
			if s.behind != m.behind {
				t.Errorf("%s: at %+v, behind is %v", name, m, s.behind)
			}
		}
	}
}

func TestLimitsAgree(t *testing.T) {
	if sampleQuorumEvery >= laggingAfter || laggingAfter >= behindAfter {
		t.Error("a replica should be found lagging soon, and before it is found behind")
	}
	if max(sampleQuorumEvery+behindAfter, leftBehindAfter) > group.StalledAfter/2 {
		t.Error("its clients would have too little time left to move")
	}
	if unheardLasts <= behindAtLeast {
		t.Error("silence would keep a replica behind no longer than catching up does")
	}
}
