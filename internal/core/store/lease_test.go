package store

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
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
	elapse(s, 2000+lease.SlackMillis)
	elapse(copied, 2000+lease.SlackMillis)
	for ; s.table.live(s.table.find(lock)) != nil; ticks++ {
		instantTick(s)
		instantTick(copied)
	}
	if s.Hash() != copied.Hash() {
		t.Error("a copy of the store ended other leases")
	}
	return ticks
}

func TestLeasesWithoutKeysDoNotDelayTheEndOfALock(t *testing.T) {
	if ticks := ticksToFreeALock(t, 20*lease.ExpiriesPerTick, false); ticks > 0 {
		t.Errorf("the lock stayed for %d more ticks", ticks)
	}
}

func TestLeasesWithKeysDoNotDelayTheEndOfALock(t *testing.T) {
	if few, many := ticksToFreeALock(t, 10*lease.ExpiriesPerTick, true), ticksToFreeALock(t, 40*lease.ExpiriesPerTick, true); many > 2*few {
		t.Errorf("the lock's delay grows with the crowd, from %d ticks to %d", few, many)
	}
}

// With authentication off, the lock is in the middle of a crowd that looks just like it, except that somebody asks about it.
func TestALockAmidLeasesWithKeysEndsInTime(t *testing.T) {
	for name, ask := range map[string]func(i int) proto.Message{
		"a read":         func(i int) proto.Message { return &pb.RangeRequest{Key: keyName(i)} },
		"a list":         func(i int) proto.Message { return &pb.RangeRequest{Key: keyName(i), RangeEnd: keyName(i + 2)} },
		"a time to live": func(i int) proto.Message { return &pb.LeaseTimeToLiveRequest{ID: int64(1 + i)} },
		"a swap": func(i int) proto.Message {
			free := &pb.Compare{Key: keyName(i), Target: pb.Compare_CREATE}
			take := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: keyName(i)}}}
			return &pb.TxnRequest{Compare: []*pb.Compare{free}, Success: []*pb.RequestOp{take}}
		},
	} {
		ticksAmid := func(crowd int) (ticks int) {
			for s := storeWithExpiredCrowd(t, crowd); s.table.live(s.table.find(keyName(crowd/2))) != nil; ticks++ {
				must[proto.Message](t, s, ask(crowd/2))
				apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), WantedLeases: s.LeaseView().Wanted()}})
			}
			return ticks
		}
		if few, many := ticksAmid(10*lease.ExpiriesPerTick), ticksAmid(40*lease.ExpiriesPerTick); many > 2*few {
			t.Errorf("%s: the lock's delay grows with the crowd, from %d ticks to %d", name, few, many)
		}
	}
}

// A watch of the whole crowd sees this one end, but does not count as asking about it.
func TestALeaseThatNobodyAsksAboutEndsInTime(t *testing.T) {
	ticksAmid := func(crowd int) (ticks int) {
		for s := storeWithExpiredCrowd(t, crowd); s.table.live(s.table.find(keyName(crowd/2))) != nil; ticks++ {
			apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), WantedLeases: s.LeaseView().Wanted()}})
		}
		return ticks
	}
	var err error
	if few, many := ticksAmid(10*lease.ExpiriesPerTick), ticksAmid(40*lease.ExpiriesPerTick); many > 2*few {
		err = fmt.Errorf("its delay grows with the crowd, from %d ticks to %d", few, many)
	}
	knownbug.Expect(t, "B56", "grows with the crowd", err)
}

func storeWithExpiredCrowd(t *testing.T, crowd int) *Store {
	s := newStore(t)
	for i := range crowd {
		apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: int64(1 + i), TTL: 2})))
		apply(s, entryOf(command(&pb.PutRequest{Key: keyName(i), Lease: int64(1 + i)})))
	}
	elapse(s, 2000+lease.SlackMillis)
	return s
}

func TestATickEndsNoWantedLeaseThatHasNotRunOut(t *testing.T) {
	s := newStore(t)
	apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: 1, TTL: 2})))
	elapse(s, 2000+lease.SlackMillis-2)
	for _, step := range []struct{ elapsed, lag, left int64 }{{1, 0, 1}, {1, 1, 1}, {0, 0, 0}} {
		apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: step.elapsed, RenewalWaitMs: step.lag, WantedLeases: []int64{0, 1, 1, 2}}})
		if int64(s.Leases()) != step.left {
			t.Errorf("after %+v there are %d leases", step, s.Leases())
		}
	}
}

// The crowd runs out both before the lock and after it.
func TestOneUsersLeasesDoNotDelayTheEndOfAnothersLock(t *testing.T) {
	for name, c := range map[string]struct{ leases, keysEach int }{"small": {15 * lease.ExpiriesPerTick, 1}, "large": {40, lease.ExpiriesPerTick}} {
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
		elapse(s, 2000+2*lease.SlackMillis)
		elapse(copied, 2000+2*lease.SlackMillis)
		for range 10 {
			instantTick(s)
			instantTick(copied)
		}
		if held := s.leases.Has(lock); held || !s.OverdueAfter(0) || s.Hash() != copied.Hash() {
			t.Errorf("%s leases: the lock is held: %v; %d leases are left, and %d in a copy", name, held, s.Leases(), copied.Leases())
		}
	}
}

func TestASetOfRenewalsIsCheckedLeaseByLease(t *testing.T) {
	s := newStore(t)
	for id, key := range map[int64]string{1: "mine", 2: "theirs"} {
		apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: id, TTL: 10}), command(&pb.PutRequest{Key: []byte(key), Lease: id})))
	}
	s.SetAuth(auth.Import(true, 1,
		[]*authpb.User{{Name: []byte("root"), Roles: []string{"root"}}, {Name: []byte("worker"), Roles: []string{"own"}}},
		[]*authpb.Role{{Name: []byte("own"), KeyPermission: []*authpb.Permission{{PermType: authpb.Permission_WRITE, Key: []byte("mine")}}}}))
	elapse(s, 5000)
	var got []Renewed
	s.ReportRenewals(func(_ *wire.Batch, sets []Renewed) { got = sets })
	apply(s, &wire.Entry{Batches: []*wire.Batch{{Incarnation: 1, Number: 1, Renewals: []*wire.Renewals{
		{Credential: api.Vouch("worker"), Leases: []int64{1, 2, 3}, Sessions: []uint64{7, 7, 7}, Sequences: []uint64{1, 2, 3}},
		{Leases: []int64{2}},
	}}}})
	if !slices.Equal(got[0].TTLs, []int64{10, api.RenewAlone, 0}) || got[1].Err == nil || s.sessions.Len() != 0 {
		t.Errorf("the outcomes are %+v, and there are %d sessions", got, s.sessions.Len())
	}
	s = transferred(t, s)
	for sequence, want := range map[uint64]bool{1: true, 4: false} {
		hedge := service.RenewalOf(1)
		hedge.Credential, hedge.Session, hedge.Sequence = api.Vouch("worker"), 7, sequence
		if _, ran := s.ResultOfRenewal(hedge); ran != want {
			t.Errorf("renewal %d has run: %v", sequence, ran)
		}
	}
	if elapse(s, 6000); !s.leases.Has(1) || s.leases.Has(2) {
		t.Errorf("the permitted lease lives: %v; the other: %v", s.leases.Has(1), s.leases.Has(2))
	}
}

func TestTheAllowanceForAFastClockGrowsWithTheTTL(t *testing.T) {
	const ttl = 3600
	for rules, allowance := range map[uint32]int64{2: 500, 3: 18_000} {
		s, grant := newStore(t), entryOf(command(&pb.LeaseGrantRequest{ID: 1, TTL: ttl}))
		grant.Rules = rules
		s.Apply(1, 1, grant, nil)
		s = transferred(t, s)
		if said := must[*pb.LeaseTimeToLiveResponse](t, s, &pb.LeaseTimeToLiveRequest{ID: 1}).TTL; said != ttl {
			t.Errorf("edition %d: a new lease has %d s", rules, said)
		}
		elapse(s, ttl*1000+lease.UsualTickMillis+allowance-1)
		before := s.Leases()
		if elapse(s, 1); before != 1 || s.Leases() != 0 {
			t.Errorf("edition %d: the allowance is not %d ms", rules, allowance)
		}
	}
}

func TestALowLimitOnRequestsRefusesNoRenewals(t *testing.T) {
	limits, c := DefaultRequestLimits, service.RenewalOf(make([]int64, api.MaxRenewed)...)
	limits.Bytes = 1024
	if _, err := limits.Check(c.Op, c.Body); err != nil {
		t.Error(err)
	}
}

func TestACopyForgetsDisplacedStampsWhenItsSourceDoes(t *testing.T) {
	s := newStore(t)
	apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: 1, TTL: 10})))
	session := uint64(0)
	for range 4 {
		copied, set := newStore(t), new(wire.Renewals)
		transfer(t, s, copied, nil, 0)
		for range 25_000 {
			session++
			set.Leases = append(set.Leases, 1)
			set.Sessions = append(set.Sessions, session)
			set.Sequences = append(set.Sequences, 1)
		}
		entry := &wire.Entry{Batches: []*wire.Batch{{Incarnation: 1, Number: session, Renewals: []*wire.Renewals{set}}}}
		apply(s, entry)
		apply(copied, entry)
		if kept := s.leases.Displaced(); s.Hash() != copied.Hash() || kept > 1<<16 || kept < min(int(session)-1, 1<<15) {
			t.Fatalf("after %d senders %d stamps are kept, and %d in the copy", session, kept, copied.leases.Displaced())
		}
	}
}

func TestACopyKnowsHowLongALeaseHasBeenReprieved(t *testing.T) {
	s := newStore(t)
	apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: 1, TTL: 2})))
	set := &wire.Renewals{Leases: []int64{1}, Sessions: []uint64{7}, Sequences: []uint64{1}}
	apply(s, &wire.Entry{Batches: []*wire.Batch{{Renewals: []*wire.Renewals{set}}}})
	for s.Leases() > 0 && s.Clock() < 20_000 {
		s = transferred(t, s)
		apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: 250, RenewalWaitMs: 1000, SilentRelays: []uint64{7}}})
	}
	if want := int64(2000 + lease.SlackMillis + lease.LongestLagMillis); s.Clock() != want {
		t.Errorf("it ended at %d, want %d", s.Clock(), want)
	}
}

// A replica that replays its log, or is busy, applies ticks without sifting between them.
func TestReprievingAWantedLeaseHarmsNoOther(t *testing.T) {
	const bystander, lock, relay = 1, 2, 7
	for silentTicks := 1; silentTicks < 6; silentTicks++ {
		idle, busy := newStore(t), newStore(t)
		both := func(e *wire.Entry) {
			apply(idle, e)
			idle.SiftLeases(unlimited)
			apply(busy, e)
			if idle.Hash() != busy.Hash() || !busy.leases.Has(bystander) {
				t.Fatalf("after %d ticks of silence, at %d ms, one replica has %d leases and the other %d", silentTicks, busy.Clock(), idle.Leases(), busy.Leases())
			}
		}
		both(entryOf(command(&pb.LeaseGrantRequest{ID: bystander, TTL: 1000})))
		both(entryOf(command(&pb.LeaseGrantRequest{ID: lock, TTL: 2})))
		set := &wire.Renewals{Leases: []int64{lock}, Sessions: []uint64{relay}, Sequences: []uint64{1}}
		both(&wire.Entry{Batches: []*wire.Batch{{Renewals: []*wire.Renewals{set}}}})
		for silentUntil := int64(2000 + lease.SlackMillis + 100*silentTicks); busy.Clock() < 10_000; {
			tick := &wire.Tick{FromMs: busy.Clock(), ElapsedMs: 100, WantedLeases: []int64{lock}}
			if busy.Clock() < silentUntil {
				tick.SilentRelays = []uint64{relay}
			}
			both(&wire.Entry{Tick: tick})
		}
		if busy.Leases() != 1 {
			t.Errorf("%d leases are left", busy.Leases())
		}
	}
}
