package sim

import (
	"fmt"
	"testing"
)

// In this seed a replica is copying the state when its donor loses its disk, and is then elected.
func TestALeaderThatIsCopyingTheStateDoesNotWaitForEver(t *testing.T) {
	var err error
	if v := SeedWithRanges(218430840988272, nil, false).Violation; v != nil {
		err = fmt.Errorf("%v", v)
	}
	if err != nil {
		t.Fatal(err)
	}
}
