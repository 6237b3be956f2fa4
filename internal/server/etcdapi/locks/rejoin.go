package locks

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// rejoin is for a call whose key has gone. It joins the end of the line, or else returns the error that ends the call.
//
// It may join again only if the store has a record that the key was evicted or withdrawn. Any client's delete cancels
// that record, and the write that puts the key back depends on it, so no Unlock is ever undone.
//
// A withdrawal means that another call with the lease has failed. This call may be one that the same client abandoned
// earlier, and would then hold a lock that nobody releases. So it outlasts a withdrawal only if it can hear its caller.
//
// It needs no history, and its steps are as service.MayOutlastToken says.
func (s *Service) rejoin(ctx context.Context, p *place) (_ *pb.ResponseHeader, first bool, _ error) {
	p.yields = false
	lacksRecord := func(property pb.Compare_CompareResult) *pb.Compare {
		c := modifiedAt(p.key, p.created)
		if hearsCaller(ctx) {
			c = createdAt(p.key, p.created) // so that a withdrawal counts too
		}
		c.Result = property
		return c
	}
	read := readKey(p.key)
	resp, err := s.step(ctx, &pb.TxnRequest{Compare: []*pb.Compare{lacksRecord(api.NotEvicted), lacksRecord(api.NotPutBack)}, Success: read, Failure: read})
	if err != nil {
		return nil, false, err
	}
	if resp.Succeeded {
		return nil, false, s.explainLoss(ctx, p)
	}
	if err := callerLeft(ctx); err != nil {
		return nil, false, err
	}
	if own := found(resp, 0); own != nil {
		// Another call with the lease has put it back. They share it, as they would have done had it never gone.
		p.created, p.seenAt, p.deletion = own.CreateRevision, resp.Header.Revision, nil
		return resp.Header, false, nil
	}
	p.gatedCall, p.creates, p.putsBack = p.newTicket(), true, true
	resp, first, err = s.write(ctx, p, &pb.TxnRequest{
		Compare: []*pb.Compare{lacksRecord(api.NotEvicted), hasProperty(p.key, api.Contending, p.gatedCall)},
		Success: read, // The call then looks again.
		Failure: p.writeAndLook(&pb.PutRequest{Key: p.key, Value: p.value, Lease: p.lease}),
	})
	return resp.GetHeader(), first, err
}

// explainLoss returns the error for a call that may not put its key back. That is etcd's if a client deleted the key or
// its lease ended, and errKeyGone if another call may have withdrawn it.
func (s *Service) explainLoss(ctx context.Context, p *place) error {
	switch resp, err := s.step(ctx, asking(hasProperty(p.key, api.MayBeWithdrawn, p.created))); {
	case err != nil:
		return err
	case !resp.Succeeded:
		return errPlaceLost
	}
	// The store may keep no record of withdrawals, so the history has to decide.
	if p.deletion == nil {
		if err := s.awaitDeletion(ctx, p, p.key); err != nil {
			return err
		}
	}
	if p.deletion.GetPrevKv().GetModRevision() == p.written { // Only the latest writer withdraws a key.
		// A key that has been created again did not go with its lease, and may have been evicted.
		if resp, err := s.step(ctx, asking(hasProperty(p.key, api.UnchangedSince, p.deletion.Kv.ModRevision))); err != nil || resp.Succeeded {
			return errPlaceLost
		}
	}
	switch lease, err := s.leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: p.lease}); {
	case service.IsDenial(err): // The wait has outlasted the token, and this question cannot.
		return errKeyGone
	case err != nil:
		return err
	case lease.GrantedTTL == 0:
		return errPlaceLost
	}
	return errKeyGone
}

// asking returns a transaction that only makes a comparison. It reads the key, as service.MayOutlastToken requires.
func asking(c *pb.Compare) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{c}, Success: readKey(c.Key)}
}
