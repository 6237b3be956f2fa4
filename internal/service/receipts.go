package service

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// A ReceiptIssuer is a Backend that knows the users.
type ReceiptIssuer interface {
	// Receipt returns a token's api.Receipt, or nil unless the token is genuine. It does not look at the time, or block.
	Receipt(token []byte, lapses int64) []byte
}

// MayOutlastToken reports whether a command is one that a Lock, Campaign or Observe call sends after a wait. That is a read,
// or a transaction that only deletes a contender's key or writes it again unchanged. It must follow package locks.
func MayOutlastToken(c *api.Command) bool {
	if c.Op != api.Op_OP_TXN {
		return c.Op == api.Op_OP_RANGE
	}
	var txn pb.TxnRequest
	if len(c.Body) > api.SmallFrameBytes || proto.Unmarshal(c.Body, &txn) != nil {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(op *pb.RequestOp) bool {
		if put := op.GetRequestPut(); put != nil {
			return !isContender(put.Key) || !put.IgnoreValue || !put.IgnoreLease
		}
		if remove := op.GetRequestDeleteRange(); remove != nil {
			return !isContender(remove.Key) || len(remove.RangeEnd) > 0
		}
		return op.GetRequestRange() == nil
	})
}

// isContender reports whether a key is of the form NAME/LEASE.
func isContender(key []byte) bool {
	name := bytes.TrimRight(key, "-0123456789abcdef")
	return len(name) < len(key) && bytes.HasSuffix(name, []byte{'/'})
}
