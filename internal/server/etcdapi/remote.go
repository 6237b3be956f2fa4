package etcdapi

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/tunnel"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// everydayCommands come from the network without a goroutine, and past the usher. Local callers
// use their handlers, as for any other call.
var everydayCommands = map[string]api.Op{
	pb.KV_Range_FullMethodName:              api.Op_OP_RANGE,
	pb.KV_Put_FullMethodName:                api.Op_OP_PUT,
	pb.KV_DeleteRange_FullMethodName:        api.Op_OP_DELETE_RANGE,
	pb.KV_Txn_FullMethodName:                api.Op_OP_TXN,
	pb.Lease_LeaseGrant_FullMethodName:      api.Op_OP_LEASE_GRANT,
	pb.Lease_LeaseRevoke_FullMethodName:     api.Op_OP_LEASE_REVOKE,
	pb.Lease_LeaseTimeToLive_FullMethodName: api.Op_OP_LEASE_TIME_TO_LIVE,
	pb.Lease_LeaseLeases_FullMethodName:     api.Op_OP_LEASE_LIST,
	pb.Auth_Authenticate_FullMethodName:     api.Op_OP_AUTHENTICATE, // which comes before every stream
}

// holdersCalls are those that the holder of a lock makes while others wait for it.
var holdersCalls = map[string]bool{
	v3lockpb.Lock_Unlock_FullMethodName:           true,
	v3electionpb.Election_Proclaim_FullMethodName: true,
	v3electionpb.Election_Resign_FullMethodName:   true,
}

// offer makes a handler available to the transport.
func (g *generation) offer(name string, m method) h2.Method {
	if op, ok := everydayCommands[name]; ok {
		command := h2.Method{ResponseBytes: promisedBytes, Start: func(s *h2.Stream) { g.startCommand(op, s) }}
		if op != api.Op_OP_AUTHENTICATE { // which may carry the token that it is to replace
			command.Expired = g.hasBadToken
		}
		return command
	}
	if name == pb.Lease_LeaseKeepAlive_FullMethodName {
		return h2.Method{Streaming: true, Renews: true, Start: g.startRenewals}
	}
	if name == pb.Watch_Watch_FullMethodName {
		return h2.Method{Streaming: true, Postponable: true, HandlerBytes: backlogStepBytes, Start: g.startWatches}
	}
	if name == healthpb.Health_Watch_FullMethodName {
		return g.healthWatchMethod()
	}
	serve := func(s remoteStream) error {
		if m.stream != nil {
			return m.stream(m.service, s)
		}
		body, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if s.stream.EtcdClient() && g.callGate.stance() == CutOff && g.needsQuorum(name, body) {
			if err := g.callGate.await(s.ctx, gatedCall{stream: s.stream, unary: true, client: s.stream.Caller().Client, body: body}); err != nil {
				return err
			}
		}
		response, err := m.unary(m.service, s.ctx, func(into any) error { return decodeRequest(body, into) }, nil)
		if err != nil {
			return g.explainDoubt(err, s.stream)
		}
		return s.SendMsg(response)
	}
	cost := handlerBytes
	_, contends := m.service.(*locks.Service)
	if contends {
		cost = lockHandlerBytes
	}
	if name == tunnel.FullMethod { // It counts as a connection, and the native server limits what that holds.
		cost = 0
	}
	few := name == pb.Maintenance_Snapshot_FullMethodName || name == api.ArchiveLog
	waits := name == v3lockpb.Lock_Lock_FullMethodName || name == v3electionpb.Election_Campaign_FullMethodName
	start := func(s *h2.Stream) {
		go func() {
			defer g.contain(s.Finish)
			ctx := withRoom(s.NewContext(), streamRoom{s})
			if contends {
				ctx = locks.WithEcho(ctx, s.Echo)
			}
			if contends && s.Proxied() {
				ctx = locks.WithProxy(ctx)
			}
			s.Finish(serve(remoteStream{s, ctx}))
		}()
	}
	streams := m.stream != nil
	return h2.Method{Streaming: streams, Unrepeated: streams, HandlerBytes: cost, Few: few, Releases: holdersCalls[name], Waits: waits, Start: start}
}

// A remoteStream is a call as gRPC's handlers expect it.
type remoteStream struct {
	stream *h2.Stream
	ctx    context.Context
}

var _ grpc.ServerStream = remoteStream{}

func (s remoteStream) Context() context.Context   { return s.ctx }
func (remoteStream) SetHeader(metadata.MD) error  { return nil }
func (remoteStream) SendHeader(metadata.MD) error { return nil }
func (remoteStream) SetTrailer(metadata.MD)       {}

func (s remoteStream) SendMsg(m any) error {
	parts, err := marshal(m)
	if err != nil {
		return err
	}
	return s.stream.Send(parts...)
}

func (s remoteStream) RecvMsg(m any) error {
	data, err := s.stream.Recv()
	if err != nil {
		return err
	}
	return decodeRequest(data, m)
}

func decodeRequest(data []byte, m any) error {
	if _, decoded := m.(proto.Message); decoded && !hasFewFields(data) {
		return errTooManyFields
	}
	return unmarshal(data, m)
}

// A remoteCommand gathers what one everyday command needs into a single allocation.
type remoteCommand struct {
	service.Call
	request     remoteRequest
	command     api.Command // which the backend may change
	generation  *generation
	stream      *h2.Stream
	write       bool
	shape       shape
	reservation *h2.Reservation // nil unless it is a write that returns keys
	named       bool            // its client gave it an identity
	counted     atomic.Bool     // the usher has been told that the write began, and not yet that it ended
}

// A remoteRequest is what lasts from one attempt at a command to the next.
type remoteRequest struct {
	op          api.Op
	body        []byte
	arrivedAt   time.Duration
	tracing     *service.Tracing // of the first attempt
	traced      bool             // its stream has a trace
	resubmitted bool
	step        api.Step  // it has been paid for once it has run
	refuseAt    time.Time // when it stops waiting for room; zero until it has begun, or if it never will
}

// startCommand does not block.
func (g *generation) startCommand(op api.Op, s *h2.Stream) {
	defer g.contain(s.Finish)
	body, err := s.Recv()
	if err != nil {
		s.Finish(err)
		return
	}
	if op != api.Op_OP_AUTHENTICATE {
		visitOf(s).sawCommand(op, body)
	} else if body = loginBody(s.Values(), body); g.passesLoginOn(s) {
		return
	}
	g.submitRequest(remoteRequest{op: op, body: body, arrivedAt: s.ArrivedAt()}, s)
}

// submitRequest makes one attempt at a command. It does not block.
func (g *generation) submitRequest(request remoteRequest, s *h2.Stream) {
	defer g.contain(s.Finish)
	ctx, op, body := s.Values(), request.op, request.body
	c := &remoteCommand{request: request, generation: g, stream: s, shape: shapeOfCall(ctx, op, body)}
	c.command = api.Command{Op: op, Body: body, Credential: g.credentialOf(ctx)}
	c.write = !service.IsRead(op) && op != api.Op_OP_AUTHENTICATE // whose slowness says nothing of the replica
	c.Call = service.Call{Command: &c.command, Tenant: s.Caller().Tenant, Client: s.Caller().Client, From: senderOf(ctx), Done: c.done}
	c.Repeat = request.resubmitted                                         // so that it does not count as new demand
	if op == api.Op_OP_AUTHENTICATE || c.Tenant == share.Unauthenticated { // who may have been recognized since
		c.Tenant = service.TenantOf(g.backend, &c.command, AddressOf(ctx))
	}
	c.Step = request.step
	c.beginTrace(ctx)
	var err error
	if c.write {
		err = identify(ctx, &c.command)
		c.named = c.command.Session != 0
		nameHolder(ctx, &c.command)
	}
	if err == nil {
		err = g.admitBy(ctx, g.leaderFor(op))
	}
	switch servable := g.callGate.stance() == CutOff && needsNoQuorum(op, body); {
	case err != nil:
		s.Finish(err)
	case op == api.Op_OP_AUTHENTICATE && s.EtcdClient() && g.usersMayBeOld() && s.EveryOther(): // see alternating
		s.Finish(errTryElsewhere)
	case !s.EtcdClient() || servable && !service.IsDoubtedToken(c.command.Credential):
		c.enter()
	default:
		login := op == api.Op_OP_AUTHENTICATE || servable // which leads to one, unless another endpoint knows its token
		g.callGate.receive(gatedCall{
			applicant: c, stream: s, unary: true, client: c.Client, body: body, write: c.write, login: login,
			tied: service.IsBadToken(c.command.Credential) && g.holdsPlace(s),
		})
	}
}

func (c *remoteCommand) bounce() {
	c.traceHold()
	c.stream.Redirect(errTryElsewhere)
}

// abort ends a command whose handler has panicked.
func (c *remoteCommand) abort(err error) {
	c.uncount(false)
	c.stream.Finish(err)
}

// Throttled implements service.ThrottleObserver.
func (c *remoteCommand) Throttled(time.Duration) { c.uncount(false) }

func (c *remoteCommand) uncount(answered bool) {
	if c.counted.Swap(false) {
		c.generation.callGate.writeEnded(answered)
	}
}

// maxSwapBytes is the largest request that may be held while its call waits for room. Larger ones could fill it, and wait for each other.
const maxSwapBytes = 16 << 10

// isSwap is false for a command with an identity, which would not run again.
func (c *remoteCommand) isSwap() bool {
	return c.shape.swap && !c.named && len(c.request.body) <= maxSwapBytes
}

// needsRoomFirst reports whether the command may have a large response, and cannot be run again for it.
func (c *remoteCommand) needsRoomFirst() bool {
	return c.shape.writes && c.shape.returnsKeys && !c.isSwap()
}

func (c *remoteCommand) enter() {
	if c.needsRoomFirst() {
		c.stream.Promise(len(c.request.body), c.submit)
	} else {
		c.submit(nil)
	}
}

// submit follows any wait for room, which may have failed.
func (c *remoteCommand) submit(err error) {
	defer c.generation.contain(c.abort)
	if err != nil {
		c.stream.Finish(err)
		return
	}
	if repeatable(&c.command) {
		c.stream.MarkRepeatable()
	}
	// After the mark, so that either this or the recall sees the other.
	if c.generation.isRetired() {
		c.bounce()
		return
	}
	if deadline := c.stream.Deadline(); !deadline.IsZero() {
		if c.Timeout = time.Until(deadline); c.Timeout <= 0 {
			c.stream.Finish(context.DeadlineExceeded)
			return
		}
	}
	// A read may take long on a healthy replica, so only what is surely a write can show it to be stuck.
	if c.write && c.shape.writes && !c.shape.unknown {
		c.generation.callGate.writeBegan()
		c.counted.Store(true)
		c.Observer = c
	}
	if c.needsRoomFirst() {
		c.reservation = c.stream.NewReservation()
		c.Room = c.reservation
	}
	if c.command.Op == api.Op_OP_AUTHENTICATE {
		c.Unwanted = c.stream.IsOver
	}
	c.generation.backend.Submit(&c.Call)
}

// done runs on the replica's loop.
func (c *remoteCommand) done(a service.Answer) {
	defer c.generation.contain(c.abort)
	c.traceAnswer(&a)
	c.uncount(a.Outcome == service.Final)
	reserved := c.reservation != nil && c.reservation.Close(len(a.Body))
	if a = c.generation.expiredInstead(&c.command, a); c.awaitRoom(a) || c.bouncesLoginLater(a) || c.sendsInPieces(a) {
		return
	}
	if a.Body, a.Err = c.generation.response(c.command.Op, a, c.named, c.stream.EtcdClient()); a.Err != nil {
		c.stream.Finish(c.generation.explainDoubt(a.Err, c.stream))
		return
	}
	onlyRead := !c.shape.writes || c.isSwap() && txnFailed(a.Body)
	if size := len(a.Body) + framingBytes; onlyRead && !c.stream.Hold(size) {
		request, g, stream := c.request, c.generation, c.stream
		request.resubmitted, request.step = true, api.Step_STEP_PAID
		stream.Await(size, len(request.body), func(err error) {
			if err != nil {
				stream.Finish(err)
			} else {
				g.submitRequest(request, stream)
			}
		})
		return
	}
	st, _ := c.generation.backend.Status()
	head, rest := replaceHeader(make([]byte, 0, maxHeaderBytes), st, a.Body)
	if reserved {
		c.stream.ReplyReserved(head, rest)
	} else {
		c.stream.Reply(head, rest)
	}
}

// needsQuorum is for the unary calls that are not everyday commands. Those that concern one replica are never passed on.
func (g *generation) needsQuorum(name string, body []byte) bool {
	switch name {
	case pb.Maintenance_Alarm_FullMethodName:
		return true
	case pb.Cluster_MemberList_FullMethodName:
		var list pb.MemberListRequest
		_, isReplica := g.backend.(service.Maintainer)
		return !isReplica || decodeRequest(body, &list) == nil && list.Linearizable
	}
	return !strings.HasPrefix(name, "/etcdserverpb.Maintenance/") && !strings.HasPrefix(name, "/grpc.health.")
}

// needsNoQuorum reports whether a command is made only of serializable reads. It runs on the poller, so it
// does not decode a long one, which is then treated like any command that needs a quorum.
func needsNoQuorum(op api.Op, body []byte) bool {
	const longestBytes = 32 << 10
	if len(body) > longestBytes {
		return false
	}
	var read pb.RangeRequest
	if op == api.Op_OP_RANGE {
		return proto.Unmarshal(body, &read) == nil && read.Serializable
	}
	var txn pb.TxnRequest
	if op != api.Op_OP_TXN || proto.Unmarshal(body, &txn) != nil {
		return false
	}
	requests := append(txn.Success, txn.Failure...)
	for _, request := range requests {
		if !request.GetRequestRange().GetSerializable() {
			return false
		}
	}
	return len(requests) > 0 // Comparisons alone cannot ask to be serializable.
}
