package store

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

// A generator draws requests over a few keys and leases, so that they collide often.
type generator struct {
	t   *rapid.T
	rev int64
}

// pick is uniform, where rapid's own ranges favour their ends.
func (g generator) pick(n int) int {
	return int(mix(rapid.Uint64().Draw(g.t, "pick"), uint64(g.rev)) % uint64(n))
}
func (g generator) oneIn(n int) bool { return g.pick(n) == 0 }
func (g generator) key() []byte      { return []byte{'a' + byte(g.pick(10))} }
func (g generator) lease() int64     { return int64(1 + g.pick(3)) }
func (g generator) revision() int64  { return g.rev + 1 - int64(g.pick(12)) }
func (g generator) value() []byte {
	return bytes.Repeat([]byte{'0' + byte(g.pick(3))}, []int{0, 1, 1, 200}[g.pick(4)])
}

func (g generator) sometimes(n int, v int64) int64 {
	if g.oneIn(n) {
		return v
	}
	return 0
}

func (g generator) end(oneIn int) []byte {
	switch {
	case !g.oneIn(oneIn):
		return nil
	case g.oneIn(2):
		return []byte{0}
	}
	return g.key()
}

func (g generator) get() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Key: g.key(), RangeEnd: g.end(1 + g.pick(2)), Limit: g.sometimes(2, int64(g.pick(4))), Revision: g.sometimes(3, g.revision()),
		SortOrder: pb.RangeRequest_SortOrder(g.pick(3)), SortTarget: pb.RangeRequest_SortTarget(g.pick(5)),
		KeysOnly: g.oneIn(5), CountOnly: g.oneIn(8), Serializable: g.oneIn(4),
	}
	if g.oneIn(4) {
		r.MinModRevision, r.MaxModRevision = g.sometimes(3, g.revision()), g.sometimes(3, g.revision())
		r.MinCreateRevision, r.MaxCreateRevision = g.sometimes(3, g.revision()), g.sometimes(3, g.revision())
	}
	return r
}

func (g generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(12), IgnoreLease: g.oneIn(12)}
	if !r.IgnoreValue {
		r.Value = g.value()
	}
	if !r.IgnoreLease {
		r.Lease = g.sometimes(4, g.lease())
	}
	return r
}

func (g generator) delete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.key(), RangeEnd: g.end(4), PrevKv: g.oneIn(2)}
}

// wideDelete is likely to be done in slices.
func (g generator) wideDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte{'a' + byte(g.pick(5))}, RangeEnd: g.end(1)}
}

func (g generator) compare() *pb.Compare {
	c := &pb.Compare{Key: g.key(), RangeEnd: g.end(4), Result: pb.Compare_CompareResult(g.pick(4)), Target: pb.Compare_CompareTarget(g.pick(5))}
	switch (int64(c.Target) + g.sometimes(10, 1)) % 5 {
	case 0:
		c.TargetUnion = &pb.Compare_Version{Version: int64(g.pick(3))}
	case 1:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.sometimes(2, g.revision())}
	case 2:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.revision()}
	case 3:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case 4:
		c.TargetUnion = &pb.Compare_Lease{Lease: g.sometimes(2, g.lease())}
	}
	return c
}

func (g generator) txn(depth int) *pb.TxnRequest {
	r := new(pb.TxnRequest)
	for range g.pick(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	for _, list := range []*[]*pb.RequestOp{&r.Success, &r.Failure} {
		for range g.pick(4) {
			op := new(pb.RequestOp)
			switch n := g.pick(6); {
			case n < 2:
				op.Request = &pb.RequestOp_RequestPut{RequestPut: g.put()}
			case n == 2:
				op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.delete()}
			case n == 3 && depth > 0:
				op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}
			default:
				op.Request = &pb.RequestOp_RequestRange{RequestRange: g.get()}
			}
			*list = append(*list, op)
		}
	}
	return r
}

func (g generator) request() proto.Message {
	switch n := g.pick(42); {
	case n >= 40:
		return g.wideDelete()
	case n < 14:
		return g.put()
	case n < 20:
		return g.get()
	case n < 24:
		return g.delete()
	case n < 33:
		return g.txn(2)
	case n < 34:
		return &pb.CompactionRequest{Revision: g.revision()}
	case n < 37:
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: int64(g.pick(4))}
	case n < 38:
		return &pb.LeaseRevokeRequest{ID: g.lease()}
	case n < 39:
		return &pb.LeaseKeepAliveRequest{ID: g.lease()}
	}
	return &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: true}
}
