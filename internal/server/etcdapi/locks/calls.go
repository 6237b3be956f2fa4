package locks

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Clients know these by etcd's codes and texts.
var (
	errNoLeader    = status.Error(codes.Unknown, "election: no leader")
	errNotLeader   = status.Error(codes.Unknown, "election: not leader")
	errNoLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
)

// Lock waits until the caller holds the lock, and returns the key that stands for it.
func (s *Service) Lock(ctx context.Context, req *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	p := &place{name: req.Name, lease: req.Lease, evictable: true}
	header, err := s.takeTurn(ctx, p)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: header, Key: p.key}, nil
}

// Unlock deletes a key that Lock returned.
func (s *Service) Unlock(ctx context.Context, req *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	resp, err := s.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: req.Key})
	if err != nil {
		return nil, err
	}
	return &v3lockpb.UnlockResponse{Header: resp.Header}, nil
}

// Campaign waits until the caller leads.
func (s *Service) Campaign(ctx context.Context, req *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	p := &place{name: req.Name, lease: req.Lease, value: req.Value}
	header, err := s.takeTurn(ctx, p)
	if err != nil {
		return nil, err
	}
	header.Revision = p.written // as in etcd
	return &v3electionpb.CampaignResponse{
		Header: header,
		Leader: &v3electionpb.LeaderKey{Name: p.name, Key: p.key, Rev: p.created, Lease: p.lease},
	}, nil
}

// Proclaim changes a leader's value.
func (s *Service) Proclaim(ctx context.Context, req *v3electionpb.ProclaimRequest) (*v3electionpb.ProclaimResponse, error) {
	lease := req.Leader.GetLease()
	resp, err := s.whileLeading(ctx, req.Leader, put(&pb.PutRequest{Key: req.Leader.GetKey(), Value: req.Value, Lease: lease, IgnoreLease: lease == 0}))
	if err != nil {
		return nil, err
	}
	if !resp.Succeeded {
		return nil, errNotLeader
	}
	return &v3electionpb.ProclaimResponse{Header: resp.Header}, nil
}

// Resign ends a leadership, unless it has ended already.
func (s *Service) Resign(ctx context.Context, req *v3electionpb.ResignRequest) (*v3electionpb.ResignResponse, error) {
	resp, err := s.whileLeading(ctx, req.Leader, remove(req.Leader.GetKey()))
	if err != nil {
		return nil, err
	}
	return &v3electionpb.ResignResponse{Header: resp.Header}, nil
}

func (s *Service) whileLeading(ctx context.Context, leader *v3electionpb.LeaderKey, op *pb.RequestOp) (*pb.TxnResponse, error) {
	if leader == nil {
		return nil, errNoLeaderKey
	}
	// A named call's identity depends on these bytes, so they must be the same in every release.
	return s.txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{createdAt(leader.Key, leader.Rev), {Key: leader.Key, Target: pb.Compare_MOD, Result: api.Contending}},
		Success: []*pb.RequestOp{op},
	})
}

// Leader returns the present leader's key and value.
func (s *Service) Leader(ctx context.Context, req *v3electionpb.LeaderRequest) (*v3electionpb.LeaderResponse, error) {
	resp, err := s.kv.Range(ctx, service.HeadOfLine(req.Name))
	if err != nil {
		return nil, err
	}
	if len(resp.Kvs) == 0 {
		return nil, errNoLeader
	}
	return &v3electionpb.LeaderResponse{Header: resp.Header, Kv: resp.Kvs[0]}, nil
}
