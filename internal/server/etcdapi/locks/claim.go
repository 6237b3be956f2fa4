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

// undoEviction joins the line again, if the key went only because this server was too slow to claim its turn.
// Otherwise it returns no header. It needs no history, and its steps are as service.MayOutlastToken says.
func (s *Service) undoEviction(ctx context.Context, p *place) (_ *pb.ResponseHeader, first bool, _ error) {
	req := &pb.TxnRequest{
		Compare: []*pb.Compare{hasProperty(p.key, api.NotEvicted, p.written)},
		Success: []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key, KeysOnly: true})},
	}
	if resp, err := s.txn(ctx, req); err != nil || resp.Succeeded {
		return nil, false, err
	}
	if err := callerLeft(ctx); err != nil {
		return nil, false, err
	}
	p.ticket, p.creates = p.newTicket(), true
	req.Compare = append(req.Compare, hasProperty(p.key, api.Contending, p.ticket))
	req.Failure = p.writeAndLook(&pb.PutRequest{Key: p.key, Value: p.value, Lease: p.lease})
	resp, first, err := s.write(ctx, p, req)
	if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		err = errPlaceLost
	}
	if err != nil || resp.Succeeded {
		return nil, false, err
	}
	return resp.Header, first, nil
}
