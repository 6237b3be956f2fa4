package store

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const fleetLeases = 1_000_000

func fleetLease(i int) int64 { return int64(mix(uint64(i)) >> 1) }

// newFleet grants a million leases of 10 s, with a key each, in the course of a second.
func newFleet(b *testing.B) *Store {
	s := New()
	b.Cleanup(s.Close)
	moveTo(s, version.Newest)
	for i := range fleetLeases {
		grant := command(&pb.LeaseGrantRequest{ID: fleetLease(i), TTL: 10})
		grant.NameHolder(addressOf(int64(i)))
		apply(s, entryOf(grant, command(&pb.PutRequest{Key: keyName(i), Lease: fleetLease(i)})))
		if i%(fleetLeases/10) == 0 {
			elapse(s, 100)
		}
	}
	tidy(s)
	return s
}

// BenchmarkFleetRenewal renews each lease every third of its TTL, in no order. It includes the ticks.
func BenchmarkFleetRenewal(b *testing.B) {
	s, order := newFleet(b), rand.Perm(fleetLeases)
	set := new(wire.Renewals)
	entry := &wire.Entry{Batches: []*wire.Batch{{Incarnation: 1, Renewals: []*wire.Renewals{set}}}}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%30_000 == 0 {
			elapse(s, 100)
		}
		if set.Leases = append(set.Leases, fleetLease(order[i%fleetLeases])); len(set.Leases) == benchBatch {
			entry.Batches[0].Number++
			apply(s, entry)
			s.SiftLeases(1024)
			set.Leases = set.Leases[:0]
		}
	}
	if s.Leases() != fleetLeases {
		b.Fatalf("%d leases are left", s.Leases())
	}
}

// BenchmarkFleetExpiry lets them all run out.
func BenchmarkFleetExpiry(b *testing.B) {
	var total, longest time.Duration
	timed := func(step func()) {
		start := time.Now()
		step()
		took := time.Since(start)
		total, longest = total+took, max(longest, took)
	}
	for b.Loop() {
		s := newFleet(b)
		for s.Leases() > 0 {
			timed(func() { elapse(s, 10) })
			for more := true; more; {
				timed(func() { more = s.SiftLeases(1024) })
			}
			tidy(s)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/float64(b.N*fleetLeases), "ns/lease")
	b.ReportMetric(longest.Seconds()*1000, "max-ms/step")
}
