package locks

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// While more than maxWithdrawing withdrawals are being repeated, each is given up after outcomeWait.
	maxWithdrawing = 4096
	noTicket       = 0
)

// newTicket returns an even one if the key may be evicted. See api.Contending.
func (p *place) newTicket() int64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	gatedCall := int64(binary.LittleEndian.Uint64(random[:]) | 1)
	if p.evictable {
		return gatedCall << 1
	}
	return gatedCall
}

// keepWithdrawing is for a server that is catching up, or cut off. However late, it takes nothing from a retry that has written the key.
func (s *Service) keepWithdrawing(ctx context.Context, p *place) {
	p = &place{key: p.key, lease: p.lease, written: p.written, yields: p.yields, putsBack: p.putsBack, gatedCall: p.gatedCall, ownLease: p.ownLease, doubted: p.doubted}
	s.withdrawing.Add(1)
	defer s.withdrawing.Add(-1)
	for began := time.Now(); time.Since(began) < outcomeWait || s.withdrawing.Load() <= maxWithdrawing; {
		select {
		case <-s.Lifetime.Done():
			return
		case <-time.After(retryGrace):
		}
		if s.withdraw(ctx, p) {
			return
		}
	}
}

// withdraw reports false if it is worth trying again. If it never succeeds, the key goes with its lease.
// It needs the ticket if the write's outcome is unknown, or if the caller's credential no longer serves.
func (s *Service) withdraw(ctx context.Context, p *place) (settled bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), writeTimeout)
	defer cancel()
	var err error
	switch {
	case p.revokes():
		_, err = s.leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: p.lease})
	case p.yields:
		withdrawable := hasProperty(p.key, api.Withdrawable, 0)
		if p.putsBack {
			withdrawable = hasProperty(p.key, api.Withdrawable, api.AfterPutBack)
		}
		_, err = s.kv.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{modifiedAt(p.key, p.written), withdrawable},
			Success: []*pb.RequestOp{remove(p.key)},
		})
	default:
		return s.showTicket(ctx, p)
	}
	if service.IsDenial(err) {
		return s.showTicket(ctx, p)
	}
	if service.IsOverRate(err) {
		s.showTicket(ctx, p) // That counts against no user, so the line need not wait for this one's excess to end.
	}
	return !worthRepeating(err)
}

func (s *Service) showTicket(ctx context.Context, p *place) (settled bool) {
	_, err := s.kv.Txn(s.AsNobody(ctx), &pb.TxnRequest{
		Compare: []*pb.Compare{hasProperty(p.key, api.LacksTicket, p.gatedCall)},
		Failure: []*pb.RequestOp{remove(p.key)},
	})
	return !worthRepeating(err)
}

func worthRepeating(err error) bool {
	return unsettled(err) || refusedForLoad(err)
}
