package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// A renewal made for KeepAlive gets another beside it after renewalPatience, up to maxRenewals for a lease.
	// They are given up once clientv3, which asks twice a second until it has an answer, has not asked for as long.
	renewalPatience = 2 * time.Second
	maxRenewals     = 4
)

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

// renew also sends the renewal by the bypass, if it is held up on its connection.
func renew(ctx context.Context, r *router, in *pb.LeaseKeepAliveRequest) (*pb.LeaseKeepAliveResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var bypassed atomic.Pointer[pb.LeaseKeepAliveResponse]
	defer time.AfterFunc(cloggedAfter, func() {
		if resp := r.renewByBypass(ctx, in); resp != nil {
			bypassed.Store(resp)
			cancel()
		}
	}).Stop()
	resp, err := command[pb.LeaseKeepAliveResponse](ctx, r, api.Op_OP_LEASE_RENEW, renewal, in)
	if other := bypassed.Load(); other != nil {
		return other, nil
	}
	return resp, err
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
	s.r.mu.Lock()
	defer s.r.unlock()
	s.r.keepReceipt(time.Now())
	return &keepAliveStream{streamBase: streamBase{ctx}, r: s.r, results: make(chan renewalResult), renewing: map[int64]*renewing{}}, nil
}

// A keepAliveStream runs each renewal as a command of its own, so renewals are hedged and moved
// like any other, and the stream never breaks with a connection.
type keepAliveStream struct {
	streamBase
	r       *router
	results chan renewalResult

	mu       sync.Mutex
	renewing map[int64]*renewing // by lease
}

// renewing is one lease's unanswered renewals.
type renewing struct {
	ctx     context.Context
	cancel  context.CancelFunc
	unasked *time.Timer // calls cancel
	running int
	began   time.Time // the latest, unless one has ended since
}

type renewalResult struct {
	resp *pb.LeaseKeepAliveResponse
	err  error
}

func (s *keepAliveStream) Send(in *pb.LeaseKeepAliveRequest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease := s.renewing[in.ID]
	if lease == nil {
		lease = new(renewing)
		lease.ctx, lease.cancel = context.WithCancel(s.ctx)
		lease.unasked = time.AfterFunc(renewalPatience, lease.cancel)
		s.renewing[in.ID] = lease
	}
	lease.unasked.Reset(renewalPatience)
	if lease.running < maxRenewals && time.Since(lease.began) >= renewalPatience {
		lease.running, lease.began = lease.running+1, time.Now()
		go s.renew(lease, in)
	}
	return nil
}

func (s *keepAliveStream) renew(lease *renewing, in *pb.LeaseKeepAliveRequest) {
	defer s.ended(lease, in.ID)
	began := time.Now()
	resp, err := renew(lease.ctx, s.r, in)
	// clientv3 acts on the lack of a leader. After any other error it simply asks again.
	if err != nil && !errors.Is(err, rpctypes.ErrNoLeader) {
		return
	}
	// It counts the TTL from the answer's arrival, so a long-delayed answer would overstate it.
	if delay := time.Since(began) - renewalPatience; delay > 0 && resp.GetTTL() > 0 {
		if resp.TTL -= int64(delay / time.Second); resp.TTL <= 0 {
			return
		}
	}
	lease.unasked.Reset(renewalPatience) // clientv3 is about to stop asking, but may need those that follow.
	select {
	case s.results <- renewalResult{resp, err}:
	case <-s.ctx.Done():
	}
}

func (s *keepAliveStream) ended(lease *renewing, id int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease.began = time.Time{} // Whatever clientv3 asks for next is due.
	if lease.running--; lease.running == 0 {
		lease.unasked.Stop()
		lease.cancel()
		delete(s.renewing, id)
	}
}

func (s *keepAliveStream) Recv() (*pb.LeaseKeepAliveResponse, error) {
	select {
	case result := <-s.results:
		return result.resp, result.err
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}
