package store

import (
	"errors"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
)

func TestAWriteCoversOnlySoManyKeys(t *testing.T) {
	s := newStore(t)
	for i := range 30 {
		must[*pb.PutResponse](t, s, putOf(keyName(i), 1))
	}
	first := func(n int) *pb.DeleteRangeRequest {
		return &pb.DeleteRangeRequest{Key: keyName(0), RangeEnd: keyName(n)}
	}
	del := func(n int) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: first(n)}}
	}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf([]byte("z"), 1)}}
	wide := []*pb.Compare{{Key: keyName(0), RangeEnd: keyName(11)}}
	limited := func(request proto.Message) error {
		e := entryOf(command(request))
		e.MaxWriteKeys = 10
		return apply(s, e).Err
	}
	for name, request := range map[string]proto.Message{
		"a delete":            first(11),
		"ranges together":     &pb.TxnRequest{Success: []*pb.RequestOp{put, del(6), del(5)}},
		"a comparison":        &pb.TxnRequest{Compare: wide, Success: []*pb.RequestOp{put}},
		"a read's comparison": &pb.TxnRequest{Compare: wide},
		"a nested range": &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{del(11)}}}}}},
	} {
		if before, err := s.Revision(), limited(request); !errors.Is(err, api.ErrTooManyKeys) || s.Revision() != before {
			t.Errorf("%s: %v, at revision %d after %d", name, err, s.Revision(), before)
		}
	}
	// Keys that are already deleted do not count, so the same prefix can be worked through.
	for n := 10; n <= 30; n += 10 {
		if err := limited(first(n)); err != nil {
			t.Errorf("up to key %d: %v", n, err)
		}
	}
	if s.Footprint() != 0 {
		t.Errorf("an empty store has a footprint of %d", s.Footprint())
	}
}

func TestLargeResponsesTakeTurns(t *testing.T) {
	s := newStore(t)
	for i := range 200 {
		must[*pb.PutResponse](t, s, putOf(keyName(i), 10<<10))
	}
	all := command(everything())
	s.LimitResponses(3 << 20)
	first, second := s.Read(all.Op, all.Body), s.Read(all.Op, all.Body)
	for first.long == nil || first.long.begun == 0 {
		first.Step(10)
	}
	if _, done := second.Step(unlimited); done {
		t.Error("two responses of 2 MB were built within 3 MiB")
	}
	for _, r := range []*Reading{first, second} {
		if got, err := decode(t, finish(r, 100), new(pb.RangeResponse)); err != nil || len(got.(*pb.RangeResponse).Kvs) != 200 {
			t.Errorf("a reading ended with %v", err)
		}
	}
	s.LimitResponses(1 << 20)
	if err := finish(s.Read(all.Op, all.Body), 100).Err; !errors.Is(err, service.ErrResponseTooLarge) {
		t.Errorf("a response over the limit: %v", err)
	}
}

func TestALeaseHoldsOnlySoManyKeys(t *testing.T) {
	s := newStore(t)
	must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
	must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{ID: 2, TTL: 60})
	put := func(key int, lease int64) *pb.PutRequest { return &pb.PutRequest{Key: keyName(key), Lease: lease} }
	expect := func(request proto.Message, want error) {
		t.Helper()
		e := entryOf(command(request))
		e.MaxWriteKeys = 3
		if before, err := s.Revision(), apply(s, e).Err; !errors.Is(err, want) || (err == nil) == (s.Revision() == before) {
			t.Errorf("%v: got %v, want %v", request, err, want)
		}
	}
	for key := range 3 {
		expect(put(key, 1), nil)
	}
	expect(put(3, 1), api.ErrLeaseFull)
	expect(put(3, 2), nil)

	copied := newStore(t)
	transfer(t, s, copied, Cursor{}, 1<<10)
	s = copied
	expect(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put(3, 1)}}}}, api.ErrLeaseFull)
	expect(put(0, 1), nil) // it is one of the three
	expect(put(1, 2), nil)
	expect(put(3, 1), nil)
	expect(&pb.DeleteRangeRequest{Key: keyName(0)}, nil)
	expect(put(4, 1), nil)
	expect(put(5, 1), api.ErrLeaseFull)
}

// BenchmarkFullestLease is the longest that the default limit lets the end of a lease stop the loop.
func BenchmarkFullestLease(b *testing.B) {
	const keys = 60_000
	s := newStore(b)
	for b.Loop() {
		b.StopTimer()
		must[*pb.LeaseGrantResponse](b, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
		for i := range keys {
			put := putOf(keyName(i*7919%keys), 1024)
			put.Lease = 1
			apply(s, entryOf(command(put)))
		}
		tidy(s)
		b.StartTimer()
		must[*pb.LeaseRevokeResponse](b, s, &pb.LeaseRevokeRequest{ID: 1})
	}
}

// BenchmarkWidestDelete is the longest that the default limit lets one write stop the loop.
func BenchmarkWidestDelete(b *testing.B) {
	const keys = 60_000
	s := newStore(b)
	for b.Loop() {
		b.StopTimer()
		for i := range keys {
			apply(s, entryOf(command(putOf(keyName(i*7919%keys), 1024))))
		}
		tidy(s)
		e := entryOf(command(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
		e.MaxWriteKeys = keys
		b.StartTimer()
		if err := apply(s, e).Err; err != nil {
			b.Fatal(err)
		}
	}
}

func TestTheFootprintCoversWhatLeasesTake(t *testing.T) {
	const leases = 125_000
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s := newStore(t)
	defer s.Reset()
	before := heap()
	for id := range int64(leases) {
		s.table.attached.Set(id+1, attachment{keys: 1})
		s.leases.Grant(lease.Lease{ID: id + 1, TTL: 60, Owner: 1}, true)
	}
	if taken := heap() - before; taken > s.Footprint()+lessor.UncountedBytes {
		t.Errorf("they take %d bytes, and count as %d", taken, s.Footprint())
	}
}
