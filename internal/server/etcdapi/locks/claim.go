package locks

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// claimEvery is how often a claim is repeated in an overload or an outage.
const claimEvery = 50 * time.Millisecond

// claim logs that a key, which is first, is taking its turn. Until then the cluster may evict it, as it does if this
// server is killed. It reports false if the key has gone, or another call has written it.
func (s *Service) claim(ctx context.Context, p *place) (_ *pb.ResponseHeader, first bool, _ error) {
	for {
		resp, err := s.txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{hasProperty(p.key, api.Contending, noTicket)},
			Success: []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key, KeysOnly: true})},
			Failure: []*pb.RequestOp{remove(p.key)}, // This never runs. It gets the transaction logged, even where puts are refused.
		})
		if err == nil {
			p.claimed = found(resp, 0).GetModRevision() == p.written
			return resp.Header, p.claimed, nil
		}
		if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) && !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return nil, false, err
		}
		select {
		case <-ctx.Done():
			return nil, false, status.FromContextError(ctx.Err()).Err()
		case <-time.After(claimEvery):
		}
	}
}

// wasEvicted reports whether it was the cluster that deleted a key, for a missed turn, and whether the key has been used since.
func (s *Service) wasEvicted(ctx context.Context, p *place) (evicted, usedSince bool, _ error) {
	holds := func(property pb.Compare_CompareResult) (bool, error) {
		resp, err := s.txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{hasProperty(p.key, property, p.deletion.GetKv().GetModRevision())},
			Success: []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key, KeysOnly: true})}, // as service.MayOutlastToken requires
		})
		return resp.GetSucceeded(), err
	}
	if other, err := holds(api.NoEvictionAt); other || err != nil {
		return false, false, err
	}
	unchanged, err := holds(api.UnchangedSince)
	return true, !unchanged, err
}
