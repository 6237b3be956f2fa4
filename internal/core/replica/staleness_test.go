package replica

import (
	"testing"
	"time"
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
		s.update(lifeServing, c.applied, quorumApplied, now)
		if s.lags(now) != c.lagging || s.behind != c.behind {
			t.Errorf("%+v: got %+v", c, s)
		}
	}
}
