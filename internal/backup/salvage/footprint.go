package salvage

import (
	"slices"
	"strconv"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// A keyRange is a key and a range's end, as a request gives them.
type keyRange struct{ key, end string }

var allKeys = keyRange{end: "\x00"}

func (r keyRange) contains(key string) bool {
	if r.end == "" {
		return key == r.key
	}
	return key >= r.key && (r.end == allKeys.end || key < r.end)
}

func (r keyRange) overlaps(o keyRange) bool { return r.contains(o.key) || o.contains(r.key) }

func (r keyRange) String() string {
	if r.end == "" {
		return strconv.Quote(r.key)
	}
	return strconv.Quote(r.key) + ".." + strconv.Quote(r.end)
}

// maxRanges bounds the time of a look at a keySet. Beyond it, the set has every key.
const maxRanges = 1000

// A keySet only grows.
type keySet struct {
	keys   btree.Set[string]
	ranges []keyRange
}

func (s *keySet) add(ranges []keyRange) {
	for _, r := range ranges {
		switch {
		case r.end == "":
			s.keys.Insert(r.key)
		case len(s.ranges) == maxRanges:
			s.ranges = []keyRange{allKeys}
		case !slices.Contains(s.ranges, r):
			s.ranges = append(s.ranges, r)
		}
	}
}

func (s *keySet) overlaps(r keyRange) (found bool) {
	s.keys.Ascend(r.key, func(key string) bool {
		found = r.contains(key)
		return false
	})
	return found || slices.ContainsFunc(s.ranges, r.overlaps)
}

// A footprint is the keys that a command may write, and those on which its effect or its answer depends.
type footprint struct {
	writes, reads []keyRange
	// beyondKeys says that it may change something else, such as a lease or a user.
	beyondKeys bool
	// refusable says that writes to other keys can make it fail: by trimming what it reads, or filling its lease or the quota.
	refusable bool
}

// footprintOf avoids the store's own parser, which the command may kill.
func footprintOf(c *api.Command) (f footprint) {
	read := func(m proto.Message) bool { return proto.Unmarshal(c.GetBody(), m) == nil }
	put, del, txn := new(pb.PutRequest), new(pb.DeleteRangeRequest), new(pb.TxnRequest)
	switch op := c.GetOp(); {
	case op == api.Op_OP_PUT && read(put):
		f.addPut(put)
	case op == api.Op_OP_DELETE_RANGE && read(del):
		f.addDelete(del)
	case op == api.Op_OP_TXN && read(txn):
		f.addTxn(txn)
	default:
		f.beyondKeys = true
	}
	return f
}

func (f *footprint) addDelete(del *pb.DeleteRangeRequest) {
	keys := keyRange{string(del.Key), string(del.RangeEnd)}
	f.writes = append(f.writes, keys)
	f.reads = append(f.reads, keys)
}

func (f *footprint) addPut(put *pb.PutRequest) {
	key := keyRange{key: string(put.Key)}
	f.writes = append(f.writes, key)
	f.refusable = f.refusable || put.Lease != 0
	if put.IgnoreValue || put.IgnoreLease || put.PrevKv {
		f.reads = append(f.reads, key)
	}
}

func (f *footprint) addTxn(txn *pb.TxnRequest) {
	for _, c := range txn.Compare {
		f.reads = append(f.reads, keyRange{string(c.Key), string(c.RangeEnd)})
		if c.Result == api.UnchangedSince { // Any write may have the history trimmed.
			f.reads = append(f.reads, allKeys)
		}
	}
	for _, o := range slices.Concat(txn.Success, txn.Failure) {
		switch request := o.GetRequest().(type) {
		case *pb.RequestOp_RequestPut:
			f.addPut(request.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			f.addDelete(request.RequestDeleteRange)
		case *pb.RequestOp_RequestRange:
			f.reads = append(f.reads, keyRange{string(request.RequestRange.Key), string(request.RequestRange.RangeEnd)})
			f.refusable = f.refusable || request.RequestRange.Revision > 0
		case *pb.RequestOp_RequestTxn:
			f.addTxn(request.RequestTxn)
		}
	}
}
