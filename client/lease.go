package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// A renewal made for KeepAlive gets another beside it after renewalTimeout, up to maxRenewals for a lease.
	// They are given up once clientv3, which asks twice a second until it has an answer, has not asked for as long.
	renewalTimeout = 2 * time.Second
	maxRenewals    = 4
	// gatherFor is how long a renewal waits for the others that clientv3 asks for in the same round.
	gatherFor = time.Millisecond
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
	s.r.mu.Lock()
	defer s.r.unlock()
	s.r.keepReceipt()
	return &keepAliveStream{streamBase: streamBase{ctx}, r: s.r, results: make(chan renewalResult), renewing: map[int64]*renewing{}}, nil
}

// A keepAliveStream runs the renewals that are due together as one command, which is hedged and moved
// like any other. So the stream never breaks with a connection.
type keepAliveStream struct {
	streamBase
	r       *router
	results chan renewalResult

	mu       sync.Mutex
	renewing map[int64]*renewing // by lease
	gathered []*renewing         // a timer is set if there are any
}

// renewing is one lease's unanswered renewals.
type renewing struct {
	id       int64
	askedAt  time.Time
	restedAt time.Time // until then clientv3 counts as asking, since it may need the renewals that are on their way
	unasked  bool      // one was begun that it did not ask for, and it has not asked since
	running  int
	began    time.Time // the latest, unless one has ended since
	newest   time.Time // when the latest that has been answered began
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
		lease = &renewing{id: in.ID}
		s.renewing[in.ID] = lease
	}
	lease.askedAt, lease.unasked = time.Now(), false
	if lease.running < maxRenewals && lease.askedAt.Sub(lease.began) >= renewalTimeout {
		s.begin(lease)
	}
	return nil
}

// begin starts a renewal. It needs s.mu.
func (s *keepAliveStream) begin(lease *renewing) {
	lease.running++
	lease.began = time.Now()
	s.gathered = append(s.gathered, lease)
	if len(s.gathered) == 1 {
		time.AfterFunc(gatherFor, s.sendGathered)
	}
}

func (s *keepAliveStream) sendGathered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	const bytesALease = 32 // which leaves room for the rest of a message
	fits := min(s.r.limits.send, s.r.limits.receive) / bytesALease
	for set := range slices.Chunk(s.gathered, min(max(fits, 1), api.MaxRenewed)) {
		go s.renewSet(set...)
	}
	s.gathered = nil
}

// requestFor names a single lease as etcd does. Of several none comes first, so that no one lease's error fails them all.
func requestFor(set []*renewing) *pb.LeaseKeepAliveRequest {
	if len(set) == 1 {
		return &pb.LeaseKeepAliveRequest{ID: set[0].id}
	}
	ids := make([]int64, len(set))
	for i, lease := range set {
		ids[i] = lease.id
	}
	in := new(pb.LeaseKeepAliveRequest)
	in.ProtoReflect().SetUnknown(api.AppendFurther(nil, ids))
	return in
}

func (s *keepAliveStream) renewSet(set ...*renewing) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go s.cancelOnceUnwanted(ctx, cancel, set)
	began := time.Now()
	resp, err := renew(ctx, s.r, requestFor(set))
	ttls := api.FurtherOf(resp.ProtoReflect().GetUnknown())
	for i, lease := range set {
		switch {
		case err != nil || len(set) == 1:
			s.end(lease, began, resp, err)
		case ttls.At(i) == api.RenewAlone:
			go s.renewSet(lease)
		default:
			s.end(lease, began, &pb.LeaseKeepAliveResponse{Header: resp.Header, ID: lease.id, TTL: ttls.At(i)}, nil)
		}
	}
}

// cancelOnceUnwanted gives a set up when clientv3 has stopped asking for all of its leases.
func (s *keepAliveStream) cancelOnceUnwanted(ctx context.Context, cancel context.CancelFunc, set []*renewing) {
	for left := renewalTimeout; left > 0; left = s.wantedFor(set) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(left):
		}
	}
	cancel()
}

func (s *keepAliveStream) wantedFor(set []*renewing) (left time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, lease := range set {
		left = max(left, renewalTimeout-time.Since(lease.askedAt), renewalTimeout-time.Since(lease.restedAt))
	}
	return left
}

// end tells clientv3 of one renewal's outcome, if that is of any use to it.
func (s *keepAliveStream) end(lease *renewing, began time.Time, resp *pb.LeaseKeepAliveResponse, err error) {
	// It counts the TTL from the answer's arrival, so a long-delayed answer would overstate it.
	took, usedUp := time.Since(began), false
	if delay := took - renewalTimeout; delay > 0 && resp.GetTTL() > 0 {
		resp.TTL -= int64(delay / time.Second)
		usedUp = resp.TTL <= 0
	}
	// It acts on the lack of a leader. After any other error it simply asks again.
	isNews := !usedUp && (err == nil || errors.Is(err, rpctypes.ErrNoLeader))
	if isNews && resp.GetTTL() > 0 {
		isNews = s.noteRenewed(lease, began, time.Duration(resp.TTL)*time.Second)
	}
	if isNews {
		select {
		case s.results <- renewalResult{resp, err}:
		case <-s.ctx.Done():
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	lease.began = time.Time{} // Whatever it asks for next is due.
	switch lease.running--; {
	case lease.running > 0:
	case took > renewalTimeout && resp.GetTTL() > 0 && !lease.unasked:
		// It rests for a third of the TTL after each answer, and one as slow as this might then come too late.
		lease.unasked = true
		s.begin(lease)
	default:
		delete(s.renewing, lease.id)
	}
}

// noteRenewed reports false if a later renewal has been answered, whose deadline clientv3 would replace with this one's.
func (s *keepAliveStream) noteRenewed(lease *renewing, began time.Time, ttl time.Duration) (isNews bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.Before(lease.newest) {
		return false
	}
	lease.newest, lease.restedAt = began, time.Now().Add(min(time.Since(began), ttl/3))
	return true
}

func (s *keepAliveStream) Recv() (*pb.LeaseKeepAliveResponse, error) {
	select {
	case result := <-s.results:
		return result.resp, result.err
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}
