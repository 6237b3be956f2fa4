package etcdapi

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

// listMembers makes a linearizable MemberList a read, and leaves any other to local, which
// needs no quorum.
func (g *generation) listMembers(local grpc.MethodDesc) grpc.MethodDesc {
	read := g.command(local.MethodName, api.Op_OP_MEMBER_LIST)
	handler := func(server any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(pb.MemberListRequest)
		if err := decode(request); err != nil {
			return nil, err
		}
		if request.Linearizable {
			return read.Handler(server, ctx, func(any) error { return nil }, nil)
		}
		return local.Handler(server, ctx, func(into any) error { proto.Merge(into.(proto.Message), request); return nil }, nil)
	}
	return grpc.MethodDesc{MethodName: local.MethodName, Handler: handler}
}

func isLearner(st *service.Status) bool {
	return slices.ContainsFunc(st.Members, func(m service.Member) bool { return m.ID == st.MemberID && m.Learner })
}
