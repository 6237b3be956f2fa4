package store

import (
	"errors"
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// crampedStore holds 4 MB in 400 keys, and has 1.5 MB for responses.
func crampedStore(t *testing.T) *Store {
	s := newStore(t)
	for i := range 400 {
		must[*pb.PutResponse](t, s, putOf(keyName(i), 10_000))
	}
	s.LimitResponses(1_500_000)
	return s
}

// B1500: clients take a page that is not full for the last.
func TestARangeWithALimitIsWholeOrRefused(t *testing.T) {
	s := crampedStore(t)
	page := everything()
	page.Limit = 300
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: page}}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{read, read}}
	for _, c := range []*api.Command{command(page), command(txn)} {
		if err := finish(s.Read(c.Op, c.Body), 100).Err; !errors.Is(err, service.ErrResponseTooLarge) {
			t.Errorf("%v with no room for its keys ended with %v", c.Op, err)
		}
	}

	s.AllowOversized(7_000_000)
	pages := []*pb.RangeResponse{must[*pb.RangeResponse](t, s, page)}
	for _, response := range must[*pb.TxnResponse](t, s, txn).Responses {
		pages = append(pages, response.GetResponseRange())
	}
	for i, got := range pages {
		if len(got.Kvs) != 300 || !got.More || got.Count != 400 {
			t.Errorf("range %d has %d keys of %d, and more is %v", i, len(got.Kvs), got.Count, got.More)
		}
	}
}

func TestAPageOfAStreamIsMadeToFit(t *testing.T) {
	s := crampedStore(t)
	for _, mark := range []func(*pb.RangeRequest){api.MarkFirstPage, api.MarkLaterPage} {
		page := everything()
		page.Limit = 1000
		mark(page)
		got := must[*pb.RangeResponse](t, s, page)
		if n := len(got.Kvs); n == 0 || n > 150 || !got.More || string(got.Kvs[n-1].Key) != string(keyName(n-1)) {
			t.Errorf("the page has %d keys, and more is %v", n, got.More)
		}
	}
}

func TestOversizedResponsesComeOneAtATimeAndDelayNoOthers(t *testing.T) {
	s := crampedStore(t)
	s.AllowOversized(5_000_000)
	var orders []*Order
	s.OrderBuffers(func(o *Order) { orders = append(orders, o) })
	all, some := command(everything()), command(&pb.RangeRequest{Key: keyName(0), RangeEnd: keyName(120)})
	first, second, ordinary := s.Read(all.Op, all.Body), s.Read(all.Op, all.Body), s.Read(some.Op, some.Body)
	for _, r := range []*Reading{first, second, ordinary} {
		r.Step(unlimited)
	}
	if len(orders) != 2 || !orders[0].Oversized || orders[1].Oversized {
		t.Fatalf("the orders are %+v", orders)
	}
	for _, o := range orders {
		o.Deliver(make([]byte, o.Bytes))
	}
	if !second.Waiting() {
		t.Error("two oversized responses may be built at once")
	}
	for r, keys := range map[*Reading]int{first: 400, ordinary: 120} {
		if got, err := decode(t, finish(r, 100), new(pb.RangeResponse)); err != nil || len(got.(*pb.RangeResponse).Kvs) != keys {
			t.Errorf("a reading of %d keys ended with %v", keys, err)
		}
	}
	second.Step(unlimited)
	orders[2].Deliver(nil)
	if err := finish(second, 100).Err; !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("a declined reading ended with %v", err)
	}
}

func TestALoggedCommandRunsWhateverThisReplicaWouldLetIn(t *testing.T) {
	s, copied := newStore(t), newStore(t)
	long := new(pb.TxnRequest)
	for i := range HighestRequestLimits.TxnOps {
		long.Compare = append(long.Compare, &pb.Compare{Key: keyName(i)})
		long.Success = append(long.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(i), 1)}})
	}
	const size = 32<<20 - 100
	large := putOf([]byte("large"), size)
	large.PrevKv = true
	for i, c := range entryOf(command(long), command(large), command(large)).Batches[0].Commands {
		if _, err := Check(c.Op, c.Body); err == nil {
			t.Fatalf("command %d is within the default limits", i)
		}
		e := entryOf(c)
		e.MaxCost, e.Batches[0].CostAllowance = DefaultMaxCost, math.MaxInt64
		if err := apply(s, e).Err; err != nil {
			t.Fatalf("command %d: %v", i, err)
		}
	}
	transfer(t, s, copied, nil, 1<<20)
	got := must[*pb.RangeResponse](t, copied, &pb.RangeRequest{Key: large.Key})
	if copied.Hash() != s.Hash() || len(got.Kvs[0].Value) != size || copied.table.liveKeys != int64(len(long.Success))+1 {
		t.Error("the copy differs")
	}
	audit(t, s)
}
