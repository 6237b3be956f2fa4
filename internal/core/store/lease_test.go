package store

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	if few, many := ticksToFreeALock(t, 10*maxExpiriesPerTick, true), ticksToFreeALock(t, 40*maxExpiriesPerTick, true); many > 2*few {
		t.Errorf("the lock's delay grows with the crowd, from %d ticks to %d", few, many)
	}
}

// With authentication off, the lock is in the middle of a crowd that looks just like it.
func TestALockAmidLeasesWithKeysEndsInTime(t *testing.T) {
	ticksAmid := func(crowd int) (ticks int) {
		s := newStore(t)
		for i := range crowd {
			apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: int64(1 + i), TTL: 2})))
			apply(s, entryOf(command(&pb.PutRequest{Key: keyName(i), Lease: int64(1 + i)})))
		}
		for elapse(s, 2000+leaseSlackMillis); s.live(s.find(keyName(crowd/2))) != nil; ticks++ {
			instantTick(s)
		}
		return ticks
	}
	var err error
	if few, many := ticksAmid(10*maxExpiriesPerTick), ticksAmid(40*maxExpiriesPerTick); many > 2*few {
		err = fmt.Errorf("the lock's delay grows with the crowd, from %d ticks to %d", few, many)
	}
	knownbug.Expect(t, "B56", err)
}

// The crowd runs out both before the lock and after it.
func TestOneUsersLeasesDoNotDelayTheEndOfAnothersLock(t *testing.T) {
	for name, c := range map[string]struct{ leases, keysEach int }{"small": {15 * maxExpiriesPerTick, 1}, "large": {40, maxExpiriesPerTick}} {
		s, id, keys := newStore(t), int64(0), 0
		s.SetAuth(twoRoots())
		as := func(user string, request proto.Message) {
			c := command(request)
			c.Credential = api.Vouch(user)
			if result := apply(s, entryOf(c)); result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		hold := func(user string, leases, keysEach int) int64 {
			for range leases {
				id++
				as(user, &pb.LeaseGrantRequest{ID: id, TTL: 2})
				for range keysEach {
					keys++
					as(user, &pb.PutRequest{Key: keyName(keys), Lease: id})
				}
				as(user, &pb.LeaseKeepAliveRequest{ID: id})
			}
			return id
		}
		hold("root", c.leases, c.keysEach)
		lock := hold("other", 1, 1)
		hold("root", c.leases, c.keysEach)
		copied := newStore(t)
		transfer(t, s, copied, nil, 0)
		elapse(s, 2000+2*leaseSlackMillis)
		elapse(copied, 2000+2*leaseSlackMillis)
		for range 10 {
			instantTick(s)
			instantTick(copied)
		}
		if _, held := s.leases.byID[lock]; held || !s.Overdue() || s.Hash() != copied.Hash() {
			t.Errorf("%s leases: the lock is held: %v; %d leases are left, and %d in a copy", name, held, s.Leases(), copied.Leases())
		}
	}
}
