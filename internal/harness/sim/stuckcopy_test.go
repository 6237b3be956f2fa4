package sim

import (
	"fmt"
	"testing"
)

// This seed found B228, but does not reach that case. The replica's script elected-amid-copy does.
func TestALeaderThatIsCopyingTheStateDoesNotWaitForEver(t *testing.T) {
	var err error
	if v := SeedWithRanges(218430840988272, nil, false).Violation; v != nil {
		err = fmt.Errorf("%v", v)
	}
	if err != nil {
		t.Fatal(err)
	}
}
