package lease

import (
	"testing"
	"time"
)

func TestASlowTickDoesNotCutShortTheGraceAfterALongOne(t *testing.T) {
	var k Timekeeper
	k.Ticked(2*time.Second, 0)
	k.Ticked(600*time.Millisecond, 600*time.Millisecond)
	if grace := k.Grace(returnWithin); grace != 2*time.Second-usualTick {
		t.Errorf("while holders may be coming back, the grace is %v", grace)
	}
	if grace := k.Grace(returnWithin + time.Millisecond); grace != 100*time.Millisecond {
		t.Errorf("afterwards it is %v", grace)
	}
}
