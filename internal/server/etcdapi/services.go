package etcdapi

import (
	"context"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/tunnel"
)

// register lists every call that is implemented. The generated service descriptions are of
// no use here, because they decode each request.
func (g *generation) register() {
	for _, desc := range []*grpc.ServiceDesc{{
		ServiceName: "etcdserverpb.KV",
		Methods: []grpc.MethodDesc{
			g.command("Range", api.Op_OP_RANGE),
			g.command("Put", api.Op_OP_PUT),
			g.command("DeleteRange", api.Op_OP_DELETE_RANGE),
			g.command("Txn", api.Op_OP_TXN),
			g.command("Compact", api.Op_OP_COMPACT),
		},
		Streams: []grpc.StreamDesc{g.stream("RangeStream", false, g.rangeStream)},
	}, {
		ServiceName: "etcdserverpb.Watch",
		Streams:     []grpc.StreamDesc{g.stream("Watch", true, g.watch)},
	}, {
		ServiceName: "etcdserverpb.Lease",
		Methods: []grpc.MethodDesc{
			g.command("LeaseGrant", api.Op_OP_LEASE_GRANT),
			g.command("LeaseRevoke", api.Op_OP_LEASE_REVOKE),
			g.command("LeaseTimeToLive", api.Op_OP_LEASE_TIME_TO_LIVE),
			g.command("LeaseLeases", api.Op_OP_LEASE_LIST),
		},
		Streams: []grpc.StreamDesc{g.stream("LeaseKeepAlive", true, g.keepAlive)},
	}, {
		ServiceName: "etcdserverpb.Maintenance",
		Methods: []grpc.MethodDesc{
			operation(g, "Status", g.status),
			g.command("Alarm", api.Op_OP_ALARM),
			operation(g, "Defragment", g.defragment),
			g.command("Hash", api.Op_OP_HASH),
			g.command("HashKV", api.Op_OP_HASH_KV),
			operation(g, "MoveLeader", g.moveLeader),
			query(g, "Downgrade", g.downgrade),
		},
		Streams: []grpc.StreamDesc{g.stream("Snapshot", false, g.snapshot)},
	}, {
		ServiceName: "etcdserverpb.Cluster",
		Methods: []grpc.MethodDesc{
			g.command("MemberAdd", api.Op_OP_MEMBER_ADD),
			g.command("MemberRemove", api.Op_OP_MEMBER_REMOVE),
			g.command("MemberUpdate", api.Op_OP_MEMBER_UPDATE),
			g.command("MemberPromote", api.Op_OP_MEMBER_PROMOTE),
			g.listMembers(operation(g, "MemberList", g.memberList)),
		},
	}, {
		ServiceName: "grpc.health.v1.Health",
		Methods:     []grpc.MethodDesc{query(g, "Check", g.checkHealth)},
		Streams:     []grpc.StreamDesc{g.stream("Watch", false, g.watchHealth)},
	}, {
		ServiceName: tunnel.Service,
		Streams:     []grpc.StreamDesc{g.stream(tunnel.Method, true, g.tunnel)},
	}} {
		g.add(desc, nil)
	}
	g.add(g.authService(), nil)
	g.add(g.archiveService(), nil)
	// These two are made of calls to the others.
	g.add(&v3lockpb.Lock_ServiceDesc, g.lines)
	g.add(&v3electionpb.Election_ServiceDesc, g.lines)
}

// admit decides whether a new call may start.
func (g *generation) admit(ctx context.Context) error { return g.admitBy(ctx, g.leader) }

func (s *Server) leaderFor(op api.Op) *leaderMonitor {
	if op == api.Op_OP_AUTHENTICATE {
		return s.streamLeader
	}
	return s.leader
}

func (g *generation) admitBy(ctx context.Context, leader *leaderMonitor) error {
	if g.isRetired() || g.isStrangerTo(ctx) {
		return errTryElsewhere
	}
	if leader.isLost() && requiresLeader(ctx) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// isStrangerTo reports whether the caller says that it belongs to an unrelated cluster.
func (s *Server) isStrangerTo(ctx context.Context) bool {
	var theirs api.Ancestry
	for _, value := range metadata.ValueFromIncomingContext(ctx, api.AncestryKey) {
		if name, err := strconv.ParseUint(value, 16, 64); err == nil {
			theirs = append(theirs, name)
		}
	}
	if len(theirs) == 0 {
		return false
	}
	st, _ := s.backend.Status()
	return len(st.Ancestry) > 0 && !st.Ancestry.MaySucceed(theirs)
}

// command describes a unary call that the backend runs.
func (g *generation) command(name string, op api.Op) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var body []byte
		if err := decode(&body); err != nil {
			return nil, err
		}
		if err := g.admitBy(ctx, g.leaderFor(op)); err != nil {
			return nil, err
		}
		body, err := g.run(ctx, op, body)
		if err != nil {
			return nil, err
		}
		return g.withHeader(body, nil), nil
	}
	return grpc.MethodDesc{MethodName: name, Handler: handler}
}

// operation describes a unary call that is decoded, and may wait.
func operation[Request any, Response proto.Message](g *generation, name string, answer func(context.Context, *Request) (Response, error)) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		req := new(Request)
		if err := decode(req); err != nil {
			return nil, err
		}
		if err := g.admit(ctx); err != nil {
			return nil, err
		}
		return answer(ctx, req)
	}
	return grpc.MethodDesc{MethodName: name, Handler: handler}
}

// query is an operation that is answered from local knowledge.
func query[Request any, Response proto.Message](g *generation, name string, answer func(*Request) (Response, error)) grpc.MethodDesc {
	return operation(g, name, func(_ context.Context, req *Request) (Response, error) { return answer(req) })
}

func (g *generation) stream(name string, bidirectional bool, serve func(grpc.ServerStream) error) grpc.StreamDesc {
	leader := g.leader
	if name == "Watch" || name == "LeaseKeepAlive" {
		leader = g.streamLeader
	}
	handler := func(_ any, stream grpc.ServerStream) error {
		if err := g.admitBy(stream.Context(), leader); err != nil {
			return err
		}
		return serve(stream)
	}
	return grpc.StreamDesc{StreamName: name, Handler: handler, ServerStreams: true, ClientStreams: bidirectional}
}
