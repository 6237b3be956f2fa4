package load

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// B772. The client ends a call that is held back with this error, just before its deadline.
func TestOnlyAHastyAttemptIsMadeAgainAfterARefusal(t *testing.T) {
	for haste, want := range map[time.Duration]int{0: 1, time.Millisecond: 2} {
		c := caller{Generator: new(Generator), ctx: t.Context(), timeout: time.Second, resends: 2, haste: haste}
		attempts := 0
		err := c.attempt(new(checker.Op), func(context.Context) error {
			attempts++
			return rpctypes.ErrTooManyRequests
		})
		if err == nil || attempts != want {
			t.Errorf("with a haste of %v it made %d attempts, not %d, and returned %v", haste, attempts, want, err)
		}
	}
}
