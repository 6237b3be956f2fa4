package request

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// Chosen is the branch that runs.
func (t *Txn) Chosen() []Operation {
	if t.Succeeded {
		return t.Success
	}
	return t.Failure
}

// MayPut reports whether any branch has a put.
func (t *Txn) MayPut() bool {
	puts := func(o Operation) bool { return o.Kind == OpPut || o.Kind == OpTxn && o.Txn.MayPut() }
	return slices.ContainsFunc(t.Success, puts) || slices.ContainsFunc(t.Failure, puts)
}

// EachPut visits the keys of the puts in every branch, taken or not.
func (t *Txn) EachPut(visit func(key []byte)) {
	for _, ops := range [][]Operation{t.Success, t.Failure} {
		for i := range ops {
			switch o := &ops[i]; o.Kind {
			case OpPut:
				visit(o.Key)
			case OpTxn:
				o.Txn.EachPut(visit)
			}
		}
	}
}

// FirstKeysSuffice reports whether only the first limit+1 keys need be found. Given a sort target
// but no order, etcd sorts only those.
func (o *RangeOptions) FirstKeysSuffice() bool {
	return o.Limit > 0 && (o.InKeyOrder() || o.Order == pb.RangeRequest_NONE && !o.Filtered())
}

// PicksFromLine reports whether only the oldest or the newest key is wanted, as it is by a contender for a lock.
func (o *RangeOptions) PicksFromLine() bool {
	return o.Limit == 1 && o.Target == pb.RangeRequest_CREATE && o.Order != pb.RangeRequest_NONE
}

// InKeyOrder reports whether the keys need no sorting.
func (o *RangeOptions) InKeyOrder() bool {
	return o.Target == pb.RangeRequest_KEY && o.Order != pb.RangeRequest_DESCEND
}

// Filtered reports whether keys are left out by their revisions.
func (o *RangeOptions) Filtered() bool { return o.MinMod|o.MaxMod|o.MinCreate|o.MaxCreate != 0 }

// LikelyKey returns the key of a range, put or deletion, or of a transaction's first comparison.
func LikelyKey(c *api.Command) []byte {
	f := fields{rest: c.GetBody(), delimited: keyAndSecond}
	if !f.next() || f.number != 1 {
		return nil
	}
	switch c.Op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE:
		return f.data
	case api.Op_OP_TXN:
		for f = (fields{rest: f.data, delimited: compareFields}); f.next(); {
			if f.number == 3 {
				return f.data
			}
		}
	}
	return nil
}
