package etcdapi

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// memberListWait is how long a MemberList that needs no quorum waits for one all the same.
const memberListWait = 500 * time.Millisecond

// listMembers makes a linearizable MemberList a read, and leaves any other to local, which
// needs no quorum. A relay has no list of its own.
func (g *generation) listMembers(local grpc.MethodDesc) grpc.MethodDesc {
	read := g.command(local.MethodName, api.Op_OP_MEMBER_LIST)
	handler := func(server any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(pb.MemberListRequest)
		if err := decode(request); err != nil {
			return nil, err
		}
		_, isReplica := g.backend.(service.Maintainer)
		if st, _ := g.backend.Status(); request.Linearizable || !isReplica || st.Forwarding {
			return read.Handler(server, ctx, func(any) error { return nil }, nil)
		}
		return local.Handler(server, ctx, func(into any) error { proto.Merge(into.(proto.Message), request); return nil }, nil)
	}
	return grpc.MethodDesc{MethodName: local.MethodName, Handler: handler}
}

// memberList answers a request that does not say "linearizable". It may come from a client that wants
// no quorum to be needed, or from one that is older than the field. So the list is current whenever
// a quorum can soon confirm that, and otherwise is what this replica knows.
func (g *generation) memberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	known, _ := g.backend.Status()
	if known.Serving && known.Leader != 0 {
		brief, cancel := context.WithTimeout(ctx, memberListWait)
		_, _ = g.currentRevision(brief) // Only the wait matters.
		cancel()
	}
	st, err := g.servingStatus(ctx)
	if err != nil {
		return nil, err
	}
	resp := &pb.MemberListResponse{Header: header(st, 0)}
	for _, m := range st.Members {
		resp.Members = append(resp.Members, &pb.Member{
			ID: m.ID, Name: m.Name, PeerURLs: m.PeerURLs, ClientURLs: m.ClientURLs, IsLearner: m.Learner,
		})
	}
	return resp, nil
}

func isLearner(st *service.Status) bool {
	return slices.ContainsFunc(st.Members, func(m service.Member) bool { return m.ID == st.MemberID && m.Learner })
}
