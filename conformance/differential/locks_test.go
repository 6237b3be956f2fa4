package differential

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	election "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lock "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// doInLine makes a call of the Lock or Election service. Observe's request is Leader's, so it has none.
func doInLine(ctx context.Context, conn *grpc.ClientConn, req proto.Message) (_ proto.Message, known bool, err error) {
	var resp proto.Message
	switch locks, elections := lock.NewLockClient(conn), election.NewElectionClient(conn); r := req.(type) {
	case *lock.LockRequest:
		resp, err = locks.Lock(ctx, r)
	case *lock.UnlockRequest:
		resp, err = locks.Unlock(ctx, r)
	case *election.CampaignRequest:
		resp, err = elections.Campaign(ctx, r)
	case *election.ProclaimRequest:
		resp, err = elections.Proclaim(ctx, r)
	case *election.LeaderRequest:
		resp, err = elections.Leader(ctx, r)
	case *election.ResignRequest:
		resp, err = elections.Resign(ctx, r)
	default:
		return nil, false, nil
	}
	if err != nil {
		// etcd loses the code of an error from within, and reports Unknown. Steadyhand keeps it.
		err = errors.New(status.Convert(err).Message())
	}
	return resp, true, err
}

var allKeys = &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}

// wait starts a call that joins a line on both servers, and returns once it has. The functions
// compare its answers, or abandon it.
func (p *pair) wait(req proto.Message) (finish, abandon func()) {
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	p.t.Cleanup(cancel)
	answers := map[*side]chan proto.Message{p.etcd: make(chan proto.Message, 1), p.steady: make(chan proto.Message, 1)}
	for s, answer := range answers {
		conn := s.raw.next()
		go func() {
			resp, _, _ := doInLine(ctx, conn, req)
			answer <- resp
		}()
	}
	p.awaitRevision()
	finish = func() { p.compare(req, <-answers[p.etcd], <-answers[p.steady]) }
	return finish, func() { cancel(); p.awaitRevision() }
}

// awaitRevision waits for both servers to make one more change, and compares their keys.
func (p *pair) awaitRevision() {
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	p.onBoth(func(s *side) error {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if resp, err := s.raw.do(ctx, allKeys); err != nil || headerOf(resp).Revision > p.revision {
				return err
			}
		}
	})
	p.do(allKeys)
}

func newPairWithLeases(t *testing.T) *pair {
	t.Parallel()
	p := newPair(t, plainGRPC)
	for _, id := range []int64{1, 2, 3, 0xbeef} {
		p.do(&pb.LeaseGrantRequest{ID: id, TTL: 600})
	}
	return p
}

func TestLockService(t *testing.T) {
	p, name := newPairWithLeases(t), []byte("l")
	p.do(&lock.LockRequest{Name: name, Lease: 99})
	p.do(&lock.UnlockRequest{})
	p.do(&lock.UnlockRequest{Key: []byte("never locked")})
	p.do(&lock.LockRequest{Lease: 1})

	held := p.do(&lock.LockRequest{Name: name, Lease: 0xbeef}).(*lock.LockResponse)
	second, _ := p.wait(&lock.LockRequest{Name: name, Lease: 3})
	_, abandon := p.wait(&lock.LockRequest{Name: name, Lease: 2})
	third, _ := p.wait(&lock.LockRequest{Name: name, Lease: 1})
	abandon()
	p.do(&lock.UnlockRequest{Key: held.Key})
	second()
	p.do(&pb.LeaseRevokeRequest{ID: 3})
	third()
	p.do(allKeys)
}

func TestElectionService(t *testing.T) {
	p, name := newPairWithLeases(t), []byte("e")
	p.do(&election.LeaderRequest{Name: name})
	p.do(&election.ProclaimRequest{})
	p.do(&election.ResignRequest{})
	p.do(&election.CampaignRequest{Name: name, Lease: 99})

	first := p.do(&election.CampaignRequest{Name: name, Lease: 1, Value: []byte("a")}).(*election.CampaignResponse).Leader
	observed := p.observe(name)
	observed()
	p.do(&election.ProclaimRequest{Leader: first, Value: []byte("b")})
	observed()
	second, _ := p.wait(&election.CampaignRequest{Name: name, Lease: 2, Value: []byte("c")})
	_, abandon := p.wait(&election.CampaignRequest{Name: name, Lease: 3})
	abandon()
	p.do(&election.LeaderRequest{Name: name})
	p.do(&election.ResignRequest{Leader: first})
	second()
	observed()

	p.do(&election.ProclaimRequest{Leader: first, Value: []byte("too late")})
	p.do(&election.ResignRequest{Leader: first})
	p.do(&pb.LeaseRevokeRequest{ID: 2})
	p.do(&election.LeaderRequest{Name: name})
	p.do(&election.CampaignRequest{Name: name, Lease: 1, Value: []byte("d")})
	observed()
	p.do(allKeys)
}

// observe returns a function that compares the next value that each server announces.
func (p *pair) observe(name []byte) func() {
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	p.t.Cleanup(cancel)
	streams := map[*side]election.Election_ObserveClient{}
	p.onBoth(func(s *side) (err error) {
		streams[s], err = election.NewElectionClient(s.raw.next()).Observe(ctx, &election.LeaderRequest{Name: name})
		return err
	})
	return func() {
		p.t.Helper()
		values := map[*side]*election.LeaderResponse{}
		p.onBoth(func(s *side) (err error) {
			values[s], err = streams[s].Recv()
			return err
		})
		p.compare("an observed leader", values[p.etcd], values[p.steady])
	}
}
