package differential

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// keys are few, so that requests collide. They are at most twelve because etcd's order among
// equal sort keys is arbitrary for longer results.
var keys = []string{"\x00", "a", "a\x00", "a/1", "a/2", "ab", "b", "b/1", "c", "c\xff", "\xff", "\xff\xff"}

// A generator makes requests, mostly valid ones, about the revisions that exist.
type generator struct {
	*rand.Rand
	revision, compacted int64
	// raw allows requests that etcd's Go client cannot express.
	raw bool
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, from ...T) T { return from[g.IntN(len(from))] }

func (g *generator) key() []byte {
	if g.oneIn(80) {
		return nil
	}
	return []byte(pick(g, keys...))
}

// span returns a single key, a prefix, everything from a key, or a range that may be empty.
func (g *generator) span() (key, end []byte) {
	switch g.IntN(8) {
	case 0:
		return []byte{0}, []byte{0}
	case 1:
		return g.key(), []byte{0}
	case 2:
		return g.key(), g.key()
	case 3:
		first := pick[byte](g, 'a', 'b', 'c')
		return []byte{first}, []byte{first + 1}
	}
	return g.key(), nil
}

func (g *generator) value() []byte {
	switch {
	case g.oneIn(400):
		// Over the server's limit, and over gRPC's.
		return bytes.Repeat([]byte{'x'}, pick(g, 1600<<10, 2500<<10))
	case g.oneIn(30):
		return bytes.Repeat([]byte{'y'}, g.IntN(20<<10))
	case g.oneIn(10):
		return nil
	}
	return fmt.Append(nil, "v", g.IntN(6))
}

// someRevision favours the edges of the history.
func (g *generator) someRevision() int64 {
	switch g.IntN(8) {
	case 0:
		return g.compacted + g.Int64N(3) - 1
	case 1:
		return g.revision + g.Int64N(4) - 1
	case 2:
		return g.Int64N(g.revision+2) - 1
	}
	return g.compacted + g.Int64N(g.revision-g.compacted+1)
}

func (g *generator) revisionOneIn(n int) int64 {
	if g.oneIn(n) {
		return g.someRevision()
	}
	return 0
}

func (g *generator) lease() int64 { return pick[int64](g, 1, 2, 3, -4, math.MaxInt64) }

func (g *generator) request() proto.Message {
	switch n := g.IntN(100); {
	case n < 26:
		return g.put()
	case n < 48:
		return g.get()
	case n < 52:
		return &rangeStream{g.get()}
	case n < 57:
		return g.delete()
	case n < 84:
		return survivable(g.txn(0))
	case n < 86:
		return &pb.CompactionRequest{Revision: g.someRevision(), Physical: g.oneIn(2)}
	case n < 91:
		if g.oneIn(10) {
			return &pb.LeaseGrantRequest{ID: g.lease(), TTL: 9_000_000_001}
		}
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: pick[int64](g, 3600, 100_000, 9_000_000_000)}
	case n < 93:
		return &pb.LeaseRevokeRequest{ID: g.lease()}
	case n < 96:
		return &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: g.oneIn(2)}
	case n < 99:
		return &pb.LeaseKeepAliveRequest{ID: g.lease()}
	}
	return &pb.LeaseLeasesRequest{}
}

func (g *generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(12), IgnoreLease: g.oneIn(12)}
	if !r.IgnoreValue || g.oneIn(8) {
		r.Value = g.value()
	}
	if g.oneIn(5) && (!r.IgnoreLease || g.oneIn(2)) {
		r.Lease = g.lease()
	}
	return r
}

func (g *generator) get() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Revision:          g.revisionOneIn(3),
		Serializable:      g.oneIn(8),
		KeysOnly:          g.oneIn(5),
		CountOnly:         g.oneIn(8),
		MinModRevision:    g.revisionOneIn(10),
		MaxModRevision:    g.revisionOneIn(10),
		MinCreateRevision: g.revisionOneIn(10),
		MaxCreateRevision: g.revisionOneIn(10),
	}
	r.Key, r.RangeEnd = g.span()
	if r.RangeEnd == nil && g.oneIn(2) {
		r.Key, r.RangeEnd = g.span()
	}
	if g.oneIn(2) {
		r.Limit = g.Int64N(7) - 1
	}
	if g.oneIn(2) {
		r.SortTarget, r.SortOrder = pb.RangeRequest_SortTarget(g.enum(5)), pb.RangeRequest_SortOrder(g.enum(3))
	}
	return r
}

// enum returns one of n values, or rarely one that is not defined.
func (g *generator) enum(n int32) int32 {
	if g.oneIn(60) {
		return n
	}
	return g.Int32N(n)
}

func (g *generator) delete() *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{PrevKv: g.oneIn(2)}
	if r.Key, r.RangeEnd = g.span(); g.oneIn(2) {
		r.RangeEnd = nil // Keep the store from being empty most of the time.
	}
	return r
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	r := &pb.TxnRequest{Success: g.branch(depth), Failure: g.branch(depth)}
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	if g.oneIn(40) {
		// Around the limit on a transaction's size, which nested ones share.
		for range 122 + g.IntN(8) {
			r.Success = append(r.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}})
		}
	}
	return r
}

// survivable changes the one kind of transaction on which etcd 3.7.4 panics: a put that keeps
// the value or the lease of a key that the transaction may have deleted.
func survivable(txn *pb.TxnRequest) *pb.TxnRequest {
	ops := slices.Concat(txn.Success, txn.Failure)
	for i := 0; i < len(ops); i++ {
		ops = slices.Concat(ops, ops[i].GetRequestTxn().GetSuccess(), ops[i].GetRequestTxn().GetFailure())
	}
	for _, op := range ops {
		put := op.GetRequestPut()
		if put != nil && slices.ContainsFunc(ops, func(op *pb.RequestOp) bool { return deletes(op.GetRequestDeleteRange(), put.Key) }) {
			put.IgnoreValue, put.IgnoreLease = false, false
		}
	}
	return txn
}

func deletes(r *pb.DeleteRangeRequest, key []byte) bool {
	if r == nil {
		return false
	}
	from, end, k := string(r.Key), string(r.RangeEnd), string(key)
	return k == from || k > from && (end == "\x00" || k < end)
}

func (g *generator) branch(depth int) (ops []*pb.RequestOp) {
	for range g.IntN(4) {
		op := new(pb.RequestOp)
		switch n := g.IntN(10); {
		case g.raw && g.oneIn(200):
		case n < 4:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: g.put()}
		case n < 5:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.delete()}
		case n < 7 && depth < 2:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth + 1)}
		default:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: g.get()}
		}
		ops = append(ops, op)
	}
	return ops
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(g.enum(4)), Target: pb.Compare_CompareTarget(g.enum(5))}
	c.Key, c.RangeEnd = g.span()
	operand := c.Target
	if g.oneIn(20) {
		operand = pb.Compare_CompareTarget(g.IntN(6)) // The wrong one, or none.
	}
	switch operand {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.revisionOneIn(2)}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.revisionOneIn(2)}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: pick(g, 0, g.lease())}
	}
	return c
}

func (g *generator) watch() *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{StartRevision: g.revisionOneIn(2), PrevKv: g.oneIn(2), Fragment: g.oneIn(4)}
	r.Key, r.RangeEnd = g.span()
	for _, filter := range []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE} {
		if g.oneIn(6) {
			r.Filters = append(r.Filters, filter)
		}
	}
	if g.raw && g.oneIn(3) {
		r.WatchId = 1 + g.Int64N(12)
	}
	return r
}
