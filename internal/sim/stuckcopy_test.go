package sim

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/knownbug"
)

// In this seed a replica is copying the state when its donor loses its disk, and is then elected.
func TestALeaderThatIsCopyingTheStateDoesNotWaitForEver(t *testing.T) {
	var err error
	if v := SeedWithRanges(218430840988272, nil, false).Violation; v != nil {
		err = fmt.Errorf("%v", v)
	}
	knownbug.Expect(t, "B228", err)
}
