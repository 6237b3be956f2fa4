package locks

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
)

// claim logs that a key, which is first, is taking its turn. Until then the cluster may evict it, as it does if this
// server is killed. It reports false if the key has gone, or another call has written it.
func (s *Service) claim(ctx context.Context, p *place) (_ *pb.ResponseHeader, first bool, _ error) {
	req := &pb.TxnRequest{
		Compare: []*pb.Compare{hasProperty(p.key, api.Contending, noTicket)},
		Success: readKey(p.key),
		Failure: []*pb.RequestOp{remove(p.key)}, // This never runs. It gets the transaction logged, even where puts are refused.
	}
	resp, err := s.step(ctx, req)
	for errors.Is(err, rpctypes.ErrGRPCTimeout) { // An unclaimed key holds up nobody for long, so a claim may wait out an outage.
		resp, err = s.step(ctx, req)
	}
	if err != nil {
		return nil, false, err
	}
	p.claimed = found(resp, 0).GetModRevision() == p.written
	return resp.Header, p.claimed, nil
}
