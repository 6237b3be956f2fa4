package locks

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Observe sends the present leader's value, and then every value of every leader. It ends as
// compacted if the history can no longer show that none was missed.
func (s *Service) Observe(req *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	ctx, release := s.Outlast(service.WithSteps(stream.Context()), api.ScopeOf(service.HeadOfLine(req.Name).Key))
	defer release()
	o := &observer{service: s, name: req.Name, stream: stream}
	for step := observerStep(o.findLeader); ; {
		next, err := step(ctx)
		if err != nil {
			return err
		}
		step = next
	}
}

// An observer has sent all that leaders proclaimed up to its revision, since it began.
type observer struct {
	service *Service
	name    []byte
	stream  v3electionpb.Election_ObserveServer

	revision int64            // 0 until the first read
	leader   *mvccpb.KeyValue // as last sent, or nil if there is none
}

// An observerStep returns the next.
type observerStep func(context.Context) (observerStep, error)

// findLeader reads who led at the observer's revision.
func (o *observer) findLeader(ctx context.Context) (observerStep, error) {
	header, leader, err := o.leaderAt(ctx, o.revision)
	if err != nil {
		return nil, err
	}
	if o.revision == 0 {
		o.revision = header.GetRevision()
	}
	o.leader = leader
	if leader != nil {
		o.sendLeader(header)
	}
	return o.follow, nil
}

// follow watches the leader's key. It watches the whole line only while that is empty, so that
// contenders' events cannot put it behind a compaction.
func (o *observer) follow(ctx context.Context) (observerStep, error) {
	line := service.HeadOfLine(o.name)
	watch := &pb.WatchCreateRequest{Key: line.Key, RangeEnd: line.RangeEnd}
	wasEmpty := o.leader == nil
	if !wasEmpty {
		watch = &pb.WatchCreateRequest{Key: o.leader.Key}
	}
	watch.StartRevision = o.revision + 1

	next := o.follow
	err := o.service.watch(ctx, func(resp *pb.WatchResponse) (more bool) {
		for _, e := range resp.Events {
			if leaderLeft := o.apply(resp.Header, e); leaderLeft {
				next = o.findLeader
				return false
			}
		}
		return !wasEmpty
	}, watch)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return o.passCompaction, nil
	}
	return next, err
}

func (o *observer) apply(header *pb.ResponseHeader, e *mvccpb.Event) (leaderLeft bool) {
	o.revision = e.Kv.ModRevision
	switch {
	case o.leader != nil && !bytes.Equal(e.Kv.Key, o.leader.Key):
		return false
	case e.Type == mvccpb.Event_DELETE:
		return true
	case o.leader == nil: // The first to join an empty line leads.
		header = proto.CloneOf(header)
		header.Revision = e.Kv.ModRevision // as in etcd
	}
	o.leader = e.Kv
	o.sendLeader(header)
	return false
}

// passCompaction goes on from the present, if the leader's key shows that nothing has happened.
func (o *observer) passCompaction(ctx context.Context) (observerStep, error) {
	header, leader, err := o.leaderAt(ctx, 0)
	if err != nil {
		return nil, err
	}
	if leader == nil || !proto.Equal(leader, o.leader) {
		return nil, rpctypes.ErrGRPCCompacted
	}
	o.revision = header.GetRevision()
	return o.follow, nil
}

func (o *observer) leaderAt(ctx context.Context, revision int64) (*pb.ResponseHeader, *mvccpb.KeyValue, error) {
	head := service.HeadOfLine(o.name)
	head.Revision = revision
	var resp *pb.RangeResponse
	err := repeat(ctx, func() (again bool, err error) {
		resp, err = o.service.kv.Range(ctx, head)
		return o.revision != 0 && refusedForLoad(err), err // Only a stream that has yet to begin is refused.
	})
	if err != nil || len(resp.Kvs) == 0 {
		return resp.GetHeader(), nil, err
	}
	return resp.Header, resp.Kvs[0], nil
}

func (o *observer) sendLeader(header *pb.ResponseHeader) {
	// A failure ends the stream's context, and so the next step.
	_ = o.stream.Send(&v3electionpb.LeaderResponse{Header: header, Kv: o.leader})
}
