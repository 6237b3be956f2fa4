package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// RequestLimits are etcd's --max-request-bytes and --max-txn-ops. A replica holds its own clients to its own limits, before
// anything is logged. What has been let in is held only to HighestRequestLimits, so no flag can make replicas disagree.
type RequestLimits struct {
	// Bytes is the largest body of a write.
	Bytes int
	// TxnOps limits each list in a transaction, and is shared along a path of nesting.
	TxnOps int
}

var (
	// DefaultRequestLimits are etcd's.
	DefaultRequestLimits = RequestLimits{Bytes: service.DefaultRequestBytes, TxnOps: 128}
	// HighestRequestLimits are as far as they can be raised.
	HighestRequestLimits = RequestLimits{Bytes: service.MaxRequestBytes, TxnOps: 16384}
)

// Check classifies a command and does all the validation that needs no state. Any goroutine may call it.
func (l RequestLimits) Check(op api.Op, body []byte) (Kind, error) {
	r := checkers.Get().(*request)
	kind, err := r.parse(op, body, l)
	r.clear()
	checkers.Put(r)
	return kind, err
}

// Check is RequestLimits.Check for the default limits.
func Check(op api.Op, body []byte) (Kind, error) { return DefaultRequestLimits.Check(op, body) }

// Cost is a limit on one command's cost that leaves room for the largest put with its previous value,
// and for the longest transaction that compares and puts single keys.
func (l RequestLimits) Cost() int64 {
	const opCost = 3*parseCost + writeCost + 3*visitCost
	moreBytes, moreOps := max(l.Bytes-DefaultRequestLimits.Bytes, 0), max(l.TxnOps-DefaultRequestLimits.TxnOps, 0)
	return DefaultMaxCost + freeCostPerByte*int64(moreBytes) + opCost*int64(moreOps)
}

// maxCostOf is the limit for one command. A request beyond the default limits has what its own size needs, whatever the leader's flags.
func (r *ration) maxCostOf(bodyBytes, parts int) int64 {
	isUsual := bodyBytes <= DefaultRequestLimits.Bytes && parts <= maxNestedOps
	if isUsual || r.maxCost <= 0 {
		return r.maxCost
	}
	return max(r.maxCost, RequestLimits{Bytes: bodyBytes, TxnOps: min(parts, HighestRequestLimits.TxnOps)}.Cost())
}

// maxNestedOps limits a whole tree of transactions, which etcd does not. It bounds the work and memory of decoding one.
const maxNestedOps = 2048

// A txnRoom is how many more operations and comparisons a tree may have, and how many of those may be transactions.
type txnRoom struct{ parts, txns int }

// txnRoom is enough for three full lists, and a fourth.
func (l RequestLimits) txnRoom() txnRoom {
	return txnRoom{parts: max(maxNestedOps, 4*l.TxnOps), txns: maxNestedOps}
}
