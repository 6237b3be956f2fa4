package sim

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

const (
	// With smallMaxCost as the limit, a request with mostComparisons is accepted. One with about a
	// quarter as many is deferred when the cluster has spent much, and one with a third always is.
	smallMaxCost    = 128 << 10
	mostComparisons = 120
)

// costlyRequest reads or increments a counter, in a transaction whose comparisons serve only to add
// to its cost. The counter's version then shows a deferred write that ran twice, or never.
func (cs *clients) costlyRequest() *request {
	key := counters + checker.Key(cs.c.rand.IntN(counterKeys))
	var r *request
	var op pb.RequestOp
	if cs.c.chance(0.3) {
		r = cs.get(key, 0)
		op.Request = &pb.RequestOp_RequestRange{RequestRange: decode(r.command.Body, new(pb.RangeRequest))}
	} else {
		r = cs.put(checker.Increment, key, 0)
		op.Request = &pb.RequestOp_RequestPut{RequestPut: decode(r.command.Body, new(pb.PutRequest))}
	}
	comparison := []*pb.Compare{{Key: keyBytes(key)}}
	r.command = command(api.Op_OP_TXN, &pb.TxnRequest{
		Compare: slices.Repeat(comparison, 1+cs.c.rand.IntN(mostComparisons)),
		Success: []*pb.RequestOp{&op},
		Failure: []*pb.RequestOp{&op},
	})
	r.finish = func(op *checker.Op, a service.Answer) {
		response := decode(a.Body, new(pb.TxnResponse))
		if op.Kind == checker.Get {
			cs.saw(op, response.Header.Revision, response.Responses[0].GetResponseRange().Kvs)
			return
		}
		op.Revision = response.Header.Revision
		op.Version = response.Responses[0].GetResponsePut().PrevKv.GetVersion() + 1
	}
	return r
}
