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
	notEvicted, read := hasProperty(p.key, api.NotEvicted, p.created), []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key, KeysOnly: true})}
	resp, err := s.txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{notEvicted, hasProperty(p.key, api.NotPutBack, p.created)}, Success: read, Failure: read})
	if err != nil || resp.Succeeded {
		return nil, false, err
	}
	if err := callerLeft(ctx); err != nil {
		return nil, false, err
	}
	if own := found(resp, 0); own != nil {
		// Another call with the lease has put it back. They share it, as they would have done but for the eviction.
		p.created, p.seenAt, p.deletion = own.CreateRevision, resp.Header.Revision, nil
		return resp.Header, false, nil
	}
	p.gatedCall, p.creates = p.newTicket(), true
	resp, first, err = s.write(ctx, p, &pb.TxnRequest{
		Compare: []*pb.Compare{notEvicted, hasProperty(p.key, api.Contending, p.gatedCall)},
		Success: read, // The call then looks again.
		Failure: p.writeAndLook(&pb.PutRequest{Key: p.key, Value: p.value, Lease: p.lease}),
	})
	return resp.GetHeader(), first, err
}
