package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

func instantTick(s *Store) { apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock()}}) }

func settle(s *Store) {
	for len(s.table.deletions) > 0 {
		instantTick(s)
	}
}

func deleteKeys(from, to int) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: keyName(from), RangeEnd: keyName(to)}
}

func TestADeletionInSlicesIsLikeOneDoneAtOnce(t *testing.T) {
	var overlaps int
	checkUntil(t, func() bool { return overlaps > 0 }, func(t *rapid.T) {
		sliced, plain := New(), New()
		defer sliced.Close()
		defer plain.Close()
		apply(sliced, &wire.Entry{DeleteSliceKeys: 1})
		for range 400 {
			g := generator{t, plain.rev}
			request := g.request()
			switch g.pick(30) {
			case 0:
				sliced.CollectGarbage(1 + g.pick(3))
			case 1:
				elapse(sliced, lease.UsualTickMillis)
				elapse(plain, lease.UsualTickMillis)
			case 2:
				request = &pb.HashKVRequest{Revision: g.revision()}
			}
			got, err := run(t, sliced, request)
			want, wantErr := run(t, plain, request)
			if err != wantErr || !proto.Equal(got, want) {
				t.Fatalf("%T %v\n got %v, %v\nwant %v, %v", request, request, got, err, want, wantErr)
			}
			overlaps += len(sliced.table.writing) / 2
		}
		sameHistory(t, sliced, plain)
		settle(sliced)
		audit(t, sliced)
		sums := func(s *Store) string {
			return fmt.Sprint(s.table.liveKeys, s.table.liveBytes, s.table.liveHash, s.spent, s.nextSeq)
		}
		if sums(sliced) != sums(plain) {
			t.Fatalf("the sums are %s, want %s", sums(sliced), sums(plain))
		}
	})
	if overlaps == 0 {
		t.Errorf("no two deletions were under way at once")
	}
}

// The range spans many leaves and blocks, and others write inside and beside it all the while.
func TestALargeDeletionPassesTheLimitAndIsWrittenInSlices(t *testing.T) {
	const keys, first, last, slice = 40_000, 1000, 39_000, 500
	sliced, plain := newStore(t), newStore(t)
	both := func(request proto.Message) {
		t.Helper()
		e := entryOf(command(request))
		want := apply(plain, e)
		e.MaxWriteKeys, e.DeleteSliceKeys = slice, slice
		if got := apply(sliced, e); got.Err != nil || !bytes.Equal(got.Body, want.Body) {
			t.Fatalf("%v gave %v, want %v", request, got, want)
		}
	}
	for i := range keys {
		both(putOf(keyName(i*7919%keys), i%20))
	}
	footprint := sliced.Footprint()
	both(deleteKeys(first, last))
	if sliced.Footprint() < footprint {
		t.Errorf("the footprint fell from %d to %d before anything was freed", footprint, sliced.Footprint())
	}
	d := sliced.table.writing[0]
	if d.unwritten() != last-first {
		t.Fatalf("the command left %d markers to be written", d.unwritten())
	}
	for ticks := 0; sliced.OverdueAfter(0); ticks++ {
		before := d.unwritten()
		instantTick(sliced)
		if before-d.unwritten() > slice || ticks > (last-first)/slice {
			t.Fatalf("tick %d wrote %d markers", ticks, before-d.unwritten())
		}
		for i := range 20 {
			both(putOf(keyName((20*ticks+i)*104_729%keys), 5))
		}
		count := &pb.RangeRequest{Key: keyName(ticks), RangeEnd: keyName(keys - ticks), Limit: 3}
		if got, want := must[proto.Message](t, sliced, count), must[proto.Message](t, plain, count); !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	for _, s := range []*Store{sliced, plain} {
		must[proto.Message](t, s, &pb.CompactionRequest{Revision: d.rev})
		tidy(s)
	}
	sameHistoryAt := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: d.rev}
	if !proto.Equal(must[proto.Message](t, sliced, sameHistoryAt), must[proto.Message](t, plain, sameHistoryAt)) {
		t.Errorf("the keys at the deletion's revision differ")
	}
	events := func(s *Store) (b []byte) {
		for c := range s.Changes(s.PositionOf(d.rev)) {
			b = c.AppendEvent(b, false)
		}
		return b
	}
	if !bytes.Equal(events(sliced), events(plain)) || sliced.Bytes() != plain.Bytes() {
		t.Errorf("the events or the sizes differ")
	}
	audit(t, sliced)
}

func TestTrimmingPassesAWideRevisionWhole(t *testing.T) {
	const keys = 4 * wideRevision
	s := newStore(t)
	for i := range keys {
		apply(s, entryOf(command(putOf(keyName(i), 1))))
	}
	wide := must[*pb.DeleteRangeResponse](t, s, deleteKeys(0, keys)).Header.Revision
	spent, head := s.spent, s.Head()
	apply(s, entryOf(command(putOf(keyName(0), 1))))
	for range keys {
		setLimits(s, s.spent-spent, 0)
	}
	if s.Compacted() != wide || s.historySeq != head || s.compactedSpent != spent {
		t.Errorf("trimmed to revision %d and record %d, want %d and %d", s.Compacted(), s.historySeq, wide, head)
	}
}

// The export begins after the deletion was compacted, and sends keys that it has yet to reach. Their
// markers are then forgotten before the export comes to them.
func TestAnExportThatSentHiddenKeysLearnsOfTheirDeletion(t *testing.T) {
	from, to := newStore(t), newStore(t)
	for i := range 100 {
		apply(from, entryOf(command(putOf(keyName(i), 1))))
	}
	apply(from, &wire.Entry{DeleteSliceKeys: 2})
	must[proto.Message](t, from, deleteKeys(0, 100))
	must[proto.Message](t, from, putOf(keyName(100), 1))
	must[proto.Message](t, from, &pb.CompactionRequest{Revision: from.Revision()})
	chunk, _ := from.Export(nil, make([]byte, 0, 1000))
	at, _, err := to.Import(chunk.Data)
	if err != nil || to.table.liveKeys == 0 {
		t.Fatalf("imported %d keys: %v", to.table.liveKeys, err)
	}
	settle(from)
	setLimits(from, 1, 0)
	tidy(from)
	transfer(t, from, to, at, 1000)
	if to.Hash() != from.Hash() {
		t.Errorf("the hashes differ")
	}
}

// One replica has written no marker yet, and the other all of them.
func TestALeaseLosesItsDeletedKeysAtOnce(t *testing.T) {
	const keys = 3 * fewLeaseKeys
	users := auth.Import(true, 1, []*authpb.User{
		{Name: []byte("root"), Roles: []string{"root"}}, {Name: []byte("tenant"), Roles: []string{"tenant"}},
	}, []*authpb.Role{{Name: []byte("tenant"), KeyPermission: []*authpb.Permission{
		{PermType: authpb.READWRITE, Key: keyName(0), RangeEnd: keyName(2)},
	}}})
	leased := func(i int) *pb.PutRequest { return &pb.PutRequest{Key: keyName(i), Lease: 1} }
	for user, requests := range map[string][]proto.Message{
		"tenant": {&pb.LeaseKeepAliveRequest{ID: 1}, leased(1)},
		"root":   {leased(5), leased(keys), &pb.LeaseRevokeRequest{ID: 1}, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}},
	} {
		for _, request := range requests {
			var outcomes [2]string
			for i := range outcomes {
				s := newStore(t)
				must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
				for i := range keys {
					must[proto.Message](t, s, leased(i))
				}
				apply(s, &wire.Entry{DeleteSliceKeys: 1})
				must[proto.Message](t, s, deleteKeys(2, keys))
				s.SetAuth(users)
				if i == 1 {
					s.table.writeAllMarkers()
				}
				e := entryOf(command(request))
				e.MaxWriteKeys, e.Batches[0].Commands[0].Credential = keys, api.Vouch(user)
				result := apply(s, e)
				if result.Err != nil {
					t.Errorf("%s's %T: %v", user, request, result.Err)
				}
				settle(s)
				outcomes[i] = fmt.Sprintf("%x %d %x %d", result.Body, s.meter.spent, s.Hash(), s.table.attached.Get(1).keys)
			}
			if outcomes[0] != outcomes[1] {
				t.Errorf("%s's %T gave %s and %s", user, request, outcomes[0], outcomes[1])
			}
		}
	}
}

func TestDeletionsBeyondTheQueueAreHeldToTheLimit(t *testing.T) {
	s := newStore(t)
	for i := range 2 * (maxDeletions + 1) {
		apply(s, entryOf(command(putOf(keyName(i), 1))))
	}
	for i := range maxDeletions + 1 {
		e := entryOf(command(deleteKeys(2*i, 2*i+2)))
		e.MaxWriteKeys, e.DeleteSliceKeys = 1, 1
		if err := apply(s, e).Err; errors.Is(err, api.ErrTooManyKeys) != (i == maxDeletions) {
			t.Errorf("deletion %d: %v", i, err)
		}
	}
}

// BenchmarkDeleteAMillionKeys reports the steps of a replica that writes markers only when ticks make it.
func BenchmarkDeleteAMillionKeys(b *testing.B) {
	const keys = 1_000_000
	var commands, ticks, tidies []time.Duration
	timed := func(into *[]time.Duration, step func()) {
		start := time.Now()
		step()
		*into = append(*into, time.Since(start))
	}
	for b.Loop() {
		b.StopTimer()
		s := New()
		apply(s, &wire.Entry{DeleteSliceKeys: 4096})
		for i := range keys {
			apply(s, entryOf(command(putOf(keyName(i*7919%keys), 256))))
		}
		tidy(s)
		b.StartTimer()
		timed(&commands, func() { must[proto.Message](b, s, deleteKeys(0, keys)) })
		for len(s.table.deletions) > 0 {
			timed(&ticks, func() { instantTick(s) })
		}
		for more := true; more; {
			timed(&tidies, func() {
				instantTick(s)
				more = s.CollectGarbage(512)
			})
		}
		s.Close()
	}
	slices.Sort(ticks)
	b.ReportMetric(slices.Max(commands).Seconds()*1000, "command-ms")
	b.ReportMetric(ticks[len(ticks)/2].Seconds()*1000, "median-slice-ms")
	b.ReportMetric(slices.Max(ticks).Seconds()*1000, "longest-slice-ms")
	b.ReportMetric(slices.Max(tidies).Seconds()*1000, "longest-trim-ms")
}

// The read needs none of the deleted values, so it holds back only what is written meanwhile.
func TestALongReadOutlastsTheSettlingOfAnEarlierDeletion(t *testing.T) {
	const keys = 1000
	s := newStore(t)
	s.LimitMemory(MemoryLimits{HeldBytes: 64 << 10})
	setLimits(s, 64<<10, 0)
	apply(s, &wire.Entry{DeleteSliceKeys: keys / 4})
	for i := range 2 * keys {
		must[*pb.PutResponse](t, s, putOf(keyName(i), 1000))
	}
	must[*pb.DeleteRangeResponse](t, s, deleteKeys(0, keys))
	reading := s.Read(api.Op_OP_RANGE, command(everything()).Body)
	reading.Step(10)
	for range 8 {
		must[*pb.PutResponse](t, s, putOf([]byte("other"), 1))
		instantTick(s)
		tidy(s)
	}
	got, err := decode(t, finish(reading, 100), new(pb.RangeResponse))
	if err != nil || len(got.(*pb.RangeResponse).Kvs) != keys {
		t.Errorf("a read of the present ended with %v", err)
	}
}

func TestAPlainDeleteOfAnySizeRunsUnderALowLimitOnKeys(t *testing.T) {
	for _, keys := range []int{10, 11, 100, 101} {
		s := newStore(t)
		fill(s, keys, 1)
		e := entryOf(command(deleteKeys(0, keys)))
		e.MaxWriteKeys, e.DeleteSliceKeys = 10, 100
		if got, err := decode(t, apply(s, e), new(pb.DeleteRangeResponse)); err != nil || got.(*pb.DeleteRangeResponse).Deleted != int64(keys) {
			t.Errorf("deleting %d keys gave %v, %v", keys, got, err)
		}
		if settle(s); s.Bytes() != 0 {
			t.Errorf("%d bytes remain of %d keys", s.Bytes(), keys)
		}
	}
}

func TestADeletionDoesNotVisitKeysThatWereDeletedBefore(t *testing.T) {
	const dead, slice = 20_000, 100
	s := newStore(t)
	apply(s, &wire.Entry{DeleteSliceKeys: slice})
	fill(s, dead, 0)
	must[proto.Message](t, s, deleteKeys(0, dead))
	for i := 0; i < dead; i += dead / (2 * slice) {
		must[proto.Message](t, s, putOf(keyName(i), 0))
	}
	must[proto.Message](t, s, deleteKeys(0, dead)) // while the first still lacks its markers
	for len(s.table.deletions) > 0 {
		before := s.table.scanned
		if instantTick(s); s.table.scanned-before > 2*slice {
			t.Fatalf("one tick visited %d keys", s.table.scanned-before)
		}
	}
	audit(t, s)
}

// Stores differ in which markers they have written, and in which they have forgotten.
func TestUnchangedSinceSeesEveryDeletionInTheHistory(t *testing.T) {
	for _, sliceKeys := range []int64{0, 1} {
		s := newStore(t)
		apply(s, &wire.Entry{DeleteSliceKeys: sliceKeys})
		for i := range 3 {
			must[proto.Message](t, s, putOf(keyName(i), 1))
		}
		must[proto.Message](t, s, deleteKeys(0, 2)) // at revision 5
		check := func(key int, since int64, want bool) {
			t.Helper()
			txn := swapOf(keyName(key), since)
			txn.Compare[0].Result, txn.Success = api.UnchangedSince, nil
			if got, _ := decode(t, apply(s, entryOf(command(txn))), new(pb.TxnResponse)); got.(*pb.TxnResponse).Succeeded != want {
				t.Errorf("slices of %d: key %d, since %d, gave %v", sliceKeys, key, since, got)
			}
		}
		check(1, 4, false)
		check(1, 5, true)
		check(2, 3, false)
		check(2, 4, true)
		check(9, 1, true)
		must[proto.Message](t, s, &pb.CompactionRequest{Revision: 5})
		check(9, 4, false)
		check(1, 5, true)
	}
}

func swapOf(key []byte, modRevision int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(key, 7)}}},
	}
}
