package store

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/knownbug"
)

// ticksToFreeALock counts the ticks that a lock outlasts its lease, when a crowd of other leases ran out just before.
func ticksToFreeALock(t *testing.T, crowd int, withKeys bool) (ticks int) {
	s := newStore(t)
	for i := range crowd {
		apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: int64(1 + i), TTL: 2})))
		if withKeys {
			apply(s, entryOf(command(&pb.PutRequest{Key: keyName(i), Lease: int64(1 + i)})))
		}
	}
	elapse(s, 1)
	id := must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{TTL: 2}).ID
	lock := []byte("lock")
	must[proto.Message](t, s, &pb.PutRequest{Key: lock, Lease: id})
	// The index of leases with keys is local, so it must come out the same in a copy.
	copied := newStore(t)
	transfer(t, s, copied, nil, 0)
	elapse(s, 2000+leaseSlackMillis)
	elapse(copied, 2000+leaseSlackMillis)
	for ; s.live(s.find(lock)) != nil; ticks++ {
		instantTick(s)
		instantTick(copied)
	}
	if s.Hash() != copied.Hash() {
		t.Error("a copy of the store ended other leases")
	}
	return ticks
}

func TestLeasesWithoutKeysDoNotDelayTheEndOfALock(t *testing.T) {
	if ticks := ticksToFreeALock(t, 20*maxExpiriesPerTick, false); ticks > 0 {
		t.Errorf("the lock stayed for %d more ticks", ticks)
	}
}

func TestLeasesWithKeysDoNotDelayTheEndOfALock(t *testing.T) {
	var outcome error
	if few, many := ticksToFreeALock(t, 10*maxExpiriesPerTick, true), ticksToFreeALock(t, 40*maxExpiriesPerTick, true); many > 2*few {
		outcome = fmt.Errorf("the lock's delay grows with the crowd, from %d ticks to %d", few, many)
	}
	knownbug.Expect(t, "B56", outcome)
}
