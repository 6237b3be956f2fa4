package election

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// The rules take several replicas to show. The scripts in package replica's testdata check them, and docs/internals/raft.md lists those.
func TestLimitsAgree(t *testing.T) {
	longestRetry := 2 * campaignRetry << maxRetryDoublings // with its jitter
	if longestRetry > group.LeaderTimeout {
		t.Errorf("campaigns may be %v apart", longestRetry)
	}
	if firstTimeout<<maxTimeoutDoublings < 3*2*group.StalledAfter {
		t.Error("a disk that is only just taken for stalled could keep every election from succeeding")
	}
	if riskLasts < 24*longestRetry {
		t.Error("an acceptance of risk could lapse after a few attempts")
	}
}
