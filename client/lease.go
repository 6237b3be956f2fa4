package client

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
)

// renewalTimeout limits one renewal made for KeepAlive, which then asks for another. clientv3
// counts the TTL from the answer's arrival, so a long-delayed answer would overstate it.
const renewalTimeout = 2 * time.Second

// lessor is clientv3's Lease, except that a single renewal does not open a stream.
type lessor struct {
	clientv3.Lease
	r *router
}

func (l lessor) KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	resp, err := renew(ctx, l.r, &pb.LeaseKeepAliveRequest{ID: int64(id)})
	if err != nil {
		return nil, clientv3.ContextError(ctx, err)
	}
	if resp.TTL <= 0 {
		err = rpctypes.ErrLeaseNotFound
	}
	return &clientv3.LeaseKeepAliveResponse{ResponseHeader: resp.Header, ID: clientv3.LeaseID(resp.ID), TTL: resp.TTL}, err
}

func renew(ctx context.Context, r *router, in *pb.LeaseKeepAliveRequest) (*pb.LeaseKeepAliveResponse, error) {
	return command[pb.LeaseKeepAliveResponse](ctx, r, api.Op_OP_LEASE_RENEW, renewal, in)
}

// leaseStub stands in for the gRPC stub beneath clientv3's Lease.
type leaseStub struct{ r *router }

func (s leaseStub) LeaseGrant(ctx context.Context, in *pb.LeaseGrantRequest, _ ...grpc.CallOption) (*pb.LeaseGrantResponse, error) {
	return command[pb.LeaseGrantResponse](ctx, s.r, api.Op_OP_LEASE_GRANT, write, in)
}

func (s leaseStub) LeaseRevoke(ctx context.Context, in *pb.LeaseRevokeRequest, _ ...grpc.CallOption) (*pb.LeaseRevokeResponse, error) {
	return command[pb.LeaseRevokeResponse](ctx, s.r, api.Op_OP_LEASE_REVOKE, write, in)
}

func (s leaseStub) LeaseTimeToLive(ctx context.Context, in *pb.LeaseTimeToLiveRequest, _ ...grpc.CallOption) (*pb.LeaseTimeToLiveResponse, error) {
	return command[pb.LeaseTimeToLiveResponse](ctx, s.r, api.Op_OP_LEASE_TIME_TO_LIVE, read, in)
}

func (s leaseStub) LeaseLeases(ctx context.Context, in *pb.LeaseLeasesRequest, _ ...grpc.CallOption) (*pb.LeaseLeasesResponse, error) {
	return command[pb.LeaseLeasesResponse](ctx, s.r, api.Op_OP_LEASE_LIST, read, in)
}

func (s leaseStub) LeaseKeepAlive(ctx context.Context, _ ...grpc.CallOption) (pb.Lease_LeaseKeepAliveClient, error) {
	return &keepAliveStream{streamBase: streamBase{ctx}, r: s.r, results: make(chan renewalResult)}, nil
}

// A keepAliveStream runs each renewal as a command of its own, so renewals are hedged and moved
// like any other, and the stream never breaks with a connection.
type keepAliveStream struct {
	streamBase
	r        *router
	results  chan renewalResult
	renewing sync.Map // lease IDs; clientv3 asks again twice a second until it has an answer
}

type renewalResult struct {
	resp *pb.LeaseKeepAliveResponse
	err  error
}

func (s *keepAliveStream) Send(in *pb.LeaseKeepAliveRequest) error {
	if _, busy := s.renewing.LoadOrStore(in.ID, nil); busy {
		return nil
	}
	go func() {
		defer s.renewing.Delete(in.ID)
		ctx, cancel := context.WithTimeout(s.ctx, renewalTimeout)
		defer cancel()
		resp, err := renew(ctx, s.r, in)
		// clientv3 acts on the lack of a leader. After any other error it simply asks again.
		if err == nil || errors.Is(err, rpctypes.ErrNoLeader) {
			select {
			case s.results <- renewalResult{resp, err}:
			case <-s.ctx.Done():
			}
		}
	}()
	return nil
}

func (s *keepAliveStream) Recv() (*pb.LeaseKeepAliveResponse, error) {
	select {
	case result := <-s.results:
		return result.resp, result.err
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}
