package store

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
)

// The hash of a past revision, found one change at a time while others are made and trimmed,
// is the one that the store had then. So it is in a copy.
func TestAPastHashIsWhatItWasThen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, copied := New(), New()
		defer s.Close()
		defer copied.Close()
		setLimits(s, rapid.SampledFrom([]int64{1, 3000, 1 << 20}).Draw(t, "history"), 0)
		then := map[int64]uint32{1: s.KeysHash()}
		var slow *Reading
		for range 200 {
			g := generator{t, s.rev}
			_, _ = run(t, s, g.request())
			then[s.rev] = s.KeysHash()
			s.CollectGarbage(1 + g.pick(8))
			if rev := max(s.rev-int64(g.pick(20)), s.compacted, 1); slow == nil {
				slow = s.Read(api.Op_OP_HASH_KV, command(&pb.HashKVRequest{Revision: rev}).Body)
			}
			if result, done := slow.Step(1); done {
				got := new(pb.HashKVResponse)
				if _, err := decode(t, result, got); err != nil || got.Hash != then[got.HashRevision] {
					t.Fatalf("got %v, %v; want %d", got, err, then[got.HashRevision])
				}
				slow = nil
			}
		}
		transfer(t, s, copied, nil, 500)
		for rev := max(s.compacted, 1); rev <= s.rev; rev++ {
			if got := must[*pb.HashKVResponse](t, copied, &pb.HashKVRequest{Revision: rev}); got.Hash != then[rev] || got.HashRevision != rev {
				t.Fatalf("the copy has %v at revision %d, want %d", got, rev, then[rev])
			}
		}
	})
}

func TestHashesFollowTheContentsAndNotTheTime(t *testing.T) {
	s := newStore(t)
	hash := func() uint32 { return must[*pb.HashResponse](t, s, &pb.HashRequest{}).Hash }
	empty := hash()
	must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 100})
	granted, keys := hash(), s.KeysHash()
	elapse(s, 5000)
	must[*pb.LeaseKeepAliveResponse](t, s, &pb.LeaseKeepAliveRequest{ID: 1})
	if granted == empty || hash() != granted {
		t.Errorf("%d when empty, %d with a lease, %d after renewing it", empty, granted, hash())
	}
	if must[*pb.PutResponse](t, s, putOf(keyName(1), 1)); hash() == granted || s.KeysHash() == keys {
		t.Error("a put left a hash as it was")
	}
}

func alarmCount(t *testing.T, s *Store) int {
	return len(must[*pb.AlarmResponse](t, s, &pb.AlarmRequest{}).Alarms)
}

func TestTheQuotaRaisesAnAlarmUntilThereIsRoom(t *testing.T) {
	s := newStore(t)
	setLimits(s, 0, 10_000)
	overfill := func() {
		t.Helper()
		if _, err := run(t, s, putOf(keyName(2), 500)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			t.Fatal(err)
		}
		if elapse(s, 1000); alarmCount(t, s) != 1 {
			t.Fatal("there is no alarm")
		}
	}
	must[*pb.PutResponse](t, s, putOf(keyName(1), 9800))
	overfill()
	must[*pb.AlarmResponse](t, s, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE})
	if alarmCount(t, s) != 0 {
		t.Error("disarming did nothing")
	}
	overfill()
	must[*pb.PutResponse](t, s, putOf(keyName(1), 100))
	if elapse(s, 1); alarmCount(t, s) != 0 {
		t.Error("the alarm outlasts its cause")
	}
}

func TestASmallQuotasAlarmLastsOnlyIfTheWriteCouldEverFit(t *testing.T) {
	for size, want := range map[int]int{3000: 1, 11_000: 0} {
		s := newStore(t)
		setLimits(s, 0, 10_000)
		must[*pb.PutResponse](t, s, putOf(keyName(1), 8000))
		if _, err := run(t, s, putOf(keyName(2), size)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			t.Fatal(err)
		}
		elapse(s, 1000)
		if got := alarmCount(t, s); got != want {
			t.Errorf("a second after %d bytes were refused there are %d alarms, want %d", size, got, want)
		}
	}
}

func TestRaisedAlarmsAreCopiedAndBounded(t *testing.T) {
	s, copied := newStore(t), newStore(t)
	raise := func(member uint64) error {
		_, err := run(t, s, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: member, Alarm: pb.AlarmType_NOSPACE})
		return err
	}
	for member := range uint64(maxAlarms) {
		if err := raise(member); err != nil {
			t.Fatal(err)
		}
	}
	if err := raise(maxAlarms); !errors.Is(err, errTooManyAlarms) {
		t.Errorf("one too many: %v", err)
	}
	transfer(t, s, copied, nil, 1000)
	if _, err := run(t, copied, putOf(keyName(1), 1)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) || alarmCount(t, copied) != maxAlarms {
		t.Errorf("the copy has %d alarms, and a put gives %v", alarmCount(t, copied), err)
	}
}
