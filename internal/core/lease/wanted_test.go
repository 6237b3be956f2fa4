package lease

import (
	"iter"
	"math"
	"math/rand/v2"
	"testing"
)

// One table is always sifted, and the other never is.
func TestHowWantedAndReprievedLeasesAreFiledChangesNoOutcome(t *testing.T) {
	const leases, relays = 40, 3
	rng, idle, busy := rand.New(rand.NewPCG(1, 2)), NewTable(0), NewTable(0)
	anyLease := func() int64 { return 1 + rng.Int64N(leases) }
	for step := range uint64(20_000) {
		renewed, stamp := anyLease(), NewStamp(1+rng.Uint64N(relays), step, 0)
		wanted, silent := []int64{anyLease(), anyLease(), anyLease(), anyLease()}, []uint64{1 + rng.Uint64N(relays)}
		elapsed, lag := rng.Int64N(700), rng.Int64N(300)
		for _, table := range []*Table{idle, busy} {
			if table.Renew(renewed, stamp, true) == 0 {
				table.Grant(Lease{ID: renewed, TTL: 2, Renewal: stamp}, true)
			}
			table.Advance(elapsed)
			by := table.clock - lag
			for _, expiring := range []iter.Seq[int64]{table.ExpiringOf(wanted, by), table.Expiring(by, Order{}, func([]int64) {})} {
				for id := range expiring {
					if !table.hadRunOut(id, by) {
						t.Fatalf("step %d ended lease %d, which had not run out", step, id)
					}
					if !table.Reprieve(id, silent, lag) {
						table.Remove(id)
					}
				}
			}
		}
		idle.Sift(math.MaxInt)
		if idle.Hash() != busy.Hash() {
			t.Fatalf("the tables differ after step %d", step)
		}
	}
}
