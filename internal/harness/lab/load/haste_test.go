package load

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

func TestAHastyAttemptIsMadeAgainAfterItsOwnHangUpAndNeverAfterARefusal(t *testing.T) {
	for refused, want := range map[bool]int{true: 1, false: 2} {
		c := caller{Generator: new(Generator), ctx: t.Context(), timeout: time.Minute, resends: 2, haste: time.Millisecond}
		attempts := 0
		err := c.attempt(new(checker.Op), func(ctx context.Context) error {
			if attempts++; refused {
				return rpctypes.ErrTooManyRequests
			} else if attempts == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if (err != nil) != refused || attempts != want {
			t.Errorf("refused: %t; it made %d attempts, not %d, and returned %v", refused, attempts, want, err)
		}
	}
}
