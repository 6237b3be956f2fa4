package lease_test

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/lease"
)

func TestACopyOfARenewalIsKnownThoughAuthenticationWasSwitched(t *testing.T) {
	const nobody, alice, bob = 0, 1, 2
	for _, test := range []struct {
		first, copied uint32
		covers        bool
	}{{nobody, alice, true}, {alice, nobody, true}, {alice, alice, true}, {bob, alice, false}} {
		first := lease.NewStamp(7, 5, test.first)
		if got := first.Covers(lease.NewStamp(7, 4, test.copied)); got != test.covers {
			t.Errorf("user %d, then user %d: covered is %t", test.first, test.copied, got)
		}
		if first.Covers(lease.NewStamp(7, 6, test.copied)) || first.Covers(lease.NewStamp(8, 4, test.copied)) {
			t.Errorf("user %d, then user %d: a new renewal passes for a copy", test.first, test.copied)
		}
	}
}
