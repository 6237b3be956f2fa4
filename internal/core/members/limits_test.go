package members

import (
	"testing"
	"time"
)

func TestLimitsAgree(t *testing.T) {
	if DefaultSwapDelay < minSwapDelay || DefaultSwapDelay > maxSwapDelay || SwapBudget*DefaultSwapDelay > time.Hour {
		t.Error("the default delay could not be set again, or the budget could never be spent")
	}
	if SwapBudget < MaxStandbys || swapsKept < SwapBudget {
		t.Error("a standby could go unused for an hour, or an hour's swaps could not all be shown")
	}
}
