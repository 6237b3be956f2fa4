package store

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// This file finds the later writes that a skip may alter without shifting any revision, such as a
// transaction that now takes its other branch. It avoids the store's own parser, which the command may kill.

// A footing is the keys that a command may write, those that it may delete or return, and those on which its writes depend.
type footing struct {
	writes, visits, reads []keyRange
	leases                []int64 // that it may give keys to
	// beyondKeys says that it may change something else, such as a lease or a user.
	beyondKeys bool
}

// A keyRange is a key and a range's end, as a request gives them.
type keyRange struct{ key, end []byte }

var allKeys = keyRange{end: []byte{0}}

func (r keyRange) contains(key []byte) bool {
	if len(r.end) == 0 {
		return bytes.Equal(key, r.key)
	}
	return bytes.Compare(key, r.key) >= 0 && (string(r.end) == "\x00" || bytes.Compare(key, r.end) < 0)
}

func (r keyRange) overlaps(o keyRange) bool { return r.contains(o.key) || o.contains(r.key) }

func footingOf(c *api.Command) (f footing) {
	read := func(m proto.Message) bool { return proto.Unmarshal(c.GetBody(), m) == nil }
	put, del, txn := new(pb.PutRequest), new(pb.DeleteRangeRequest), new(pb.TxnRequest)
	switch op := c.GetOp(); {
	case op == api.Op_OP_PUT && read(put):
		f.addPut(put)
	case op == api.Op_OP_DELETE_RANGE && read(del):
		f.addDelete(del)
	case op == api.Op_OP_TXN && read(txn):
		f.addTxn(txn)
	case op == api.Op_OP_LEASE_REVOKE:
		f.writes, f.visits = []keyRange{allKeys}, []keyRange{allKeys}
		fallthrough
	default:
		f.beyondKeys = true
	}
	return f
}

func (f *footing) addDelete(del *pb.DeleteRangeRequest) {
	keys := keyRange{del.Key, del.RangeEnd}
	f.writes, f.visits = append(f.writes, keys), append(f.visits, keys)
}

func (f *footing) addPut(put *pb.PutRequest) {
	if f.writes = append(f.writes, keyRange{key: put.Key}); put.IgnoreValue || put.IgnoreLease {
		f.reads = append(f.reads, keyRange{key: put.Key})
	}
	if put.Lease != 0 {
		f.leases = append(f.leases, put.Lease)
	}
}

func (f *footing) addTxn(txn *pb.TxnRequest) {
	for _, c := range txn.Compare {
		f.reads = append(f.reads, keyRange{c.Key, c.RangeEnd})
		if c.Result == api.UnchangedSince { // Any write may have the history trimmed.
			f.reads = append(f.reads, allKeys)
		}
	}
	for _, o := range slices.Concat(txn.Success, txn.Failure) {
		if put := o.GetRequestPut(); put != nil {
			f.addPut(put)
		} else if del := o.GetRequestDeleteRange(); del != nil {
			f.addDelete(del)
		} else if read := o.GetRequestRange(); read.GetRevision() > 0 {
			f.visits = append(f.visits, allKeys) // for the same reason
		} else if read != nil {
			f.visits = append(f.visits, keyRange{read.Key, read.RangeEnd})
		} else if nested := o.GetRequestTxn(); nested != nil {
			f.addTxn(nested)
		}
	}
}

func overlap(a, b []keyRange) bool {
	return slices.ContainsFunc(a, func(r keyRange) bool { return slices.ContainsFunc(b, r.overlaps) })
}
