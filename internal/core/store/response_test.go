package store

import (
	"bytes"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestNoStepOfALongReadAllocatesMuch(t *testing.T) {
	const keys = 100_000
	s := newStore(t)
	for i := range keys {
		apply(s, entryOf(command(putOf(keyName(i), 10))))
	}
	var order *Order
	s.OrderBuffers(func(o *Order) { order = o })
	all := command(everything())
	reading := s.Read(all.Op, all.Body)
	var result Result
	for done := false; !done; {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		result, done = reading.Step(512)
		runtime.ReadMemStats(&after)
		if n := after.TotalAlloc - before.TotalAlloc; n > 128<<10 {
			t.Fatalf("one step allocated %d bytes", n)
		}
		if reading.Waiting() {
			order.Deliver(bytes.Repeat([]byte{0xff}, order.Bytes))
		}
	}
	got, err := decode(t, result, new(pb.RangeResponse))
	if err != nil || len(got.(*pb.RangeResponse).Kvs) != keys {
		t.Fatalf("the reading ended with %v", err)
	}
	for i, kv := range got.(*pb.RangeResponse).Kvs {
		if !bytes.Equal(kv.Key, keyName(i)) {
			t.Fatalf("key %d is %s", i, kv.Key)
		}
	}
}

// Otherwise a client could start and abandon reads to have any amount of memory prepared.
func TestAnAbandonedOrderCountsUntilItIsDelivered(t *testing.T) {
	s := newStore(t)
	fill := func() {
		for i := range 200 {
			must[*pb.PutResponse](t, s, putOf(keyName(i), 10<<10))
		}
	}
	var orders []*Order
	s.OrderBuffers(func(o *Order) { orders = append(orders, o) })
	s.LimitResponses(3 << 20)
	all := command(everything())
	fill()
	first := s.Read(all.Op, all.Body)
	first.Step(unlimited)
	first.Close()
	s.Reset()
	fill()
	second := s.Read(all.Op, all.Body)
	if second.Step(unlimited); len(orders) != 1 || !second.Waiting() {
		t.Fatalf("%d orders of 2 MB within 3 MiB", len(orders))
	}
	if orders[0].Deliver(make([]byte, orders[0].Bytes)); second.Waiting() {
		t.Fatal("the second reading waits although there is room")
	}
	second.Step(unlimited)
	orders[1].Deliver(make([]byte, orders[1].Bytes))
	if result, done := second.Step(unlimited); !done || len(result.Body) < 200*10<<10 {
		t.Errorf("the second reading has %d bytes and %v", len(result.Body), result.Err)
	}
}

func TestReadsMany(t *testing.T) {
	from, to := []byte("a"), []byte("b")
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: everything()}}
	ten := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: from, RangeEnd: to, Limit: 10}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(from, 1)}}
	for request, want := range map[proto.Message]bool{
		everything():                true,
		&pb.RangeRequest{Key: from}: false,
		&pb.RangeRequest{Key: from, RangeEnd: to, Limit: 1}:        false,
		&pb.RangeRequest{Key: from, RangeEnd: to, Limit: 500}:      true,
		&pb.RangeRequest{Key: from, RangeEnd: to, CountOnly: true}: false,
		&pb.TxnRequest{Failure: []*pb.RequestOp{get}}:              true,
		&pb.TxnRequest{Success: []*pb.RequestOp{get, put}}:         false,
		&pb.TxnRequest{Success: []*pb.RequestOp{ten}}:              false,
		&pb.TxnRequest{Success: []*pb.RequestOp{ten, ten}}:         true,
		&pb.DeleteRangeRequest{Key: from, RangeEnd: to}:            false,
	} {
		if c := command(request); ReadsMany(c.Op, c.Body) != want {
			t.Errorf("%T %v: want %v", request, request, want)
		}
	}
}
