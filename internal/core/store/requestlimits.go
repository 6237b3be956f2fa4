package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// A Kind says how a command must be run.
type Kind = request.Kind

const (
	// Write commands go through the log, to Apply.
	Write = request.Write
	// Read commands go to Store.Read once the store is known to be current.
	Read = request.Read
	// StaleRead commands may go to Store.Read at any time.
	StaleRead = request.StaleRead
)

// RequestLimits are etcd's --max-request-bytes and --max-txn-ops. A replica holds its own clients to its own limits, before
// anything is logged. What has been let in is held only to HighestRequestLimits, so no flag can make replicas disagree.
type RequestLimits request.Limits

var (
	// DefaultRequestLimits are etcd's.
	DefaultRequestLimits = RequestLimits{Bytes: service.DefaultRequestBytes, TxnOps: 128}
	// HighestRequestLimits are as far as they can be raised.
	HighestRequestLimits = RequestLimits{Bytes: service.MaxRequestBytes, TxnOps: 16384}
)

// Check classifies a command and does all the validation that needs no state. Any goroutine may call it.
func (l RequestLimits) Check(op api.Op, body []byte) (Kind, error) {
	return request.Check(op, body, request.Limits(l))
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
	isUsual := bodyBytes <= DefaultRequestLimits.Bytes && parts <= request.MaxNestedOps
	if isUsual || r.maxCost <= 0 {
		return r.maxCost
	}
	return max(r.maxCost, RequestLimits{Bytes: bodyBytes, TxnOps: min(parts, HighestRequestLimits.TxnOps)}.Cost())
}
