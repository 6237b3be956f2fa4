package scenario

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// As TestASuddenFloodOfStarvedReplicasCostsNoLease, on cores of half the speed. Without the flood they carry the renewals.
func TestASuddenFloodOfStarvedReplicasWithSlowerCoresCostsNoLease(t *testing.T) {
	t.Parallel()
	calm, flood := allStarved(150), allStarved(150_000)
	calm.Machines.Slowdown, flood.Machines.Slowdown = 2, 2
	play(t, calm, func(t *testing.T, r *Result) {
		if err := leasesGivenUp(r); err != nil {
			t.Error(err)
		}
	})
	play(t, flood, func(t *testing.T, r *Result) { knownbug.Expect(t, "B2041", "^0 leases were lost", leasesGivenUp(r)) })
}
