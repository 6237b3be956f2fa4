package etcdapi

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/tunnel"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// credentialOf returns the credential of a call: its token, or else its connection's certificate.
func (s *Server) credentialOf(ctx context.Context) []byte {
	if pinned, ok := ctx.Value(credentialKey{}).([]byte); ok {
		return pinned
	}
	var caller *service.Caller
	if p, ok := peer.FromContext(ctx); ok {
		caller = service.CallerAt(p.Addr)
	}
	token, given := findToken(ctx)
	if given && token == "" {
		token = "none" // It is refused, as in etcd, and does not leave the call to the certificate.
	}
	return caller.Credential(s.backend, []byte(token))
}

func tokenOf(ctx context.Context) string {
	token, _ := findToken(ctx)
	return token
}

func findToken(ctx context.Context) (token string, given bool) {
	tokens := metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)
	if len(tokens) == 0 {
		tokens = metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameSwagger)
	}
	if len(tokens) == 0 {
		return "", false
	}
	return strings.TrimPrefix(tokens[0], "Bearer "), true
}

type credentialKey struct{}

// pinCredential keeps a call's token from expiring while the call lasts.
func (s *Server) pinCredential(ctx context.Context) context.Context {
	return context.WithValue(ctx, credentialKey{}, s.credentialOf(ctx))
}

type scopeKey struct{}

type lastingKey struct{}

// isLasting reports whether a context came from outlast, so that its watches are the server's own steps, and not a client's.
func isLasting(ctx context.Context) bool { return ctx.Value(lastingKey{}) != nil }

// outlast lets the later steps of a call, made with the context that it returns, outlive their token until release
// is called. At a replica a pinned credential is enough. At a relay the context ends while a JWT's last receipt still
// serves, so that a waiter can give up its place.
func (s *Server) outlast(ctx context.Context, scope api.Scope) (_ context.Context, release func()) {
	credential := s.credentialOf(ctx)
	ctx = context.WithValue(ctx, lastingKey{}, true)
	keeper, ok := s.backend.(service.ReceiptKeeper)
	if !ok {
		return ctx, service.HoldToken(s.backend, credential)
	}
	ctx = context.WithValue(ctx, scopeKey{}, scope)
	drop := keeper.KeepReceipt(credential, scope)
	token, _ := api.ParseToken(credential)
	if !token.IsJWT() {
		return ctx, drop
	}
	ctx, cancel := context.WithDeadline(ctx, token.LastLapse().Add(-api.ReceiptLife))
	return ctx, func() {
		cancel()
		drop()
	}
}

// outlivedReceipts reports whether a stream began with a token for which no receipt can be had any more.
func (s *Server) outlivedReceipts(ctx context.Context) bool {
	token, ok := api.ParseToken(s.credentialOf(ctx))
	return ok && time.Until(token.LastLapse()) < api.ReceiptLife
}

type pinnedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s pinnedStream) Context() context.Context { return s.ctx }

// allowsStale reports whether a caller accepts a backup or a login that no quorum has confirmed.
func allowsStale(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, api.AllowStaleKey), "true")
}

// loginBody puts what a login's metadata asks for in its body, which is all that a relay passes on.
func loginBody(ctx context.Context, request []byte) []byte {
	if allowsStale(ctx) {
		return api.AllowStaleLogin(request)
	}
	return request
}

// usersMayBeOld reports whether the backend is a replica that is out of service, perhaps for good. It still
// knows some users, for the operator's tools. etcd's clients would take its word on them as final.
func (s *Server) usersMayBeOld() bool {
	st, _ := s.backend.Status()
	_, isReplica := s.backend.(service.Maintainer)
	return isReplica && !st.Serving && !st.Forwarding
}

// errUsersAreOld says nothing of the token, and yet etcd's Go client logs in again on hearing it.
var errUsersAreOld = status.Error(codes.Unavailable, rpctypes.ErrAuthOldRevision.Error())

// explainDoubt turns api.ErrDoubtedToken into what etcd's Go client acts on. A server that is cut off is left only with
// calls that have nowhere better to go, whose clients must log in again if they can.
func (s *Server) explainDoubt(err error, call *h2.Stream) error {
	if !call.EtcdClient() || !errors.Is(err, api.ErrDoubtedToken) {
		return err
	}
	switch st, _ := s.backend.Status(); {
	case !st.CutOff || s.usersMayBeOld():
		return errTryElsewhere
	case call.EtcdVersion() < "3.6": // Those have no Config.Token, and may know no other reason to log in.
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return errUsersAreOld
}

// response is what a caller gets for a command's answer. A replica that is out of service refuses no login for good. It gives a
// token only to etcd's Go client, which wants one before the call that would tell it why the replica does not serve.
func (s *Server) response(op api.Op, a service.Answer, named, etcdClient bool) ([]byte, error) {
	if op != api.Op_OP_AUTHENTICATE {
		return a.Body, commandError(a, named)
	}
	st, _ := s.backend.Status()
	var login pb.AuthenticateResponse
	switch outOfService := s.usersMayBeOld(); {
	case outOfService && a.Err != nil:
		return nil, errTryElsewhere
	case outOfService && !etcdClient:
		return nil, notServing(st)
	case etcdClient && errors.Is(a.Err, rpctypes.ErrGRPCTimeout): // which would end the watches that the login is for
		return nil, errTryElsewhere
	case a.Err != nil || !etcdClient || !outOfService && !a.Unconfirmed || unmarshal(a.Body, &login) != nil:
		return a.Body, clientError(a)
	}
	if _, ok := api.ParseToken([]byte(login.Token)); ok {
		login.Token += service.Unconfirmed
	}
	return proto.Marshal(&login)
}

const (
	// A client is sent back to log in so often, and but for the first time with so long a rest. A replica that lags has by then
	// caught up, or passes logins on.
	secondChances    = 4
	secondChanceRest = time.Second
)

func isUnconfirmed(ctx context.Context) bool {
	return strings.HasSuffix(tokenOf(ctx), service.Unconfirmed)
}

// secondChance is for a stream whose token has proved void. etcd's Go client would take that as final, so if the token was given without a
// quorum, the stream is to end after a rest, and the client logs in again. One that keeps showing that token has no password.
// A watch that resumes with an expired token is treated alike, so that it finds the server that readmits it.
func secondChance(s *h2.Stream) (rest time.Duration, given bool) {
	if s == nil || !s.EtcdClient() {
		return 0, false
	}
	v, now := visitOf(s), time.Now()
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Sub(v.restEnds) > readmitFor {
		v.refusals, v.restEnds = 0, now
	}
	// Streams that are refused together count once.
	if !now.Before(v.restEnds) {
		if v.refusals++; v.refusals > 1 {
			v.restEnds = now.Add(secondChanceRest)
		}
	}
	return v.restEnds.Sub(now), v.refusals <= secondChances
}

// A guard checks a call's credential, at its user's rate, and has a denial audited.
type guard func(context.Context, service.Backend, []byte) service.Answer

// guardOf returns the guard that comes before a method, if any. As in etcd the cluster's affairs are for
// root, but for a few looks at it. So is any service that is not named here.
func guardOf(serviceName, method string) guard {
	switch serviceName {
	case "etcdserverpb.KV", "etcdserverpb.Watch", "etcdserverpb.Lease", "etcdserverpb.Auth", "v3lockpb.Lock", "v3electionpb.Election", tunnel.Service:
		return nil // They are made of commands and watches, which the store checks.
	case "grpc.health.v1.Health":
		return nil
	}
	if method == "Status" || method == "MemberList" || method == "Alarm" { // raising or clearing one is a command
		return service.RequireUser
	}
	return service.RequireRoot
}

// guarded returns a service whose handlers apply their guards, and pin their credentials if they can
// last. Interceptors would not do, since local calls bypass them.
func (s *Server) guarded(desc *grpc.ServiceDesc) *grpc.ServiceDesc {
	out := *desc
	out.Methods, out.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	actionPrefix := map[string]string{api.ArchiveService: "Archive"}[desc.ServiceName]
	enter := func(ctx context.Context, method string) (context.Context, error) {
		ctx = s.pinCredential(ctx)
		if service.IsDoubtedToken(s.credentialOf(ctx)) { // which it would stay, however long the call tried
			return ctx, api.ErrDoubtedToken
		}
		if check := guardOf(desc.ServiceName, method); check != nil {
			ctx = service.WithAction(ctx, senderOf(ctx), actionPrefix+method)
			a := check(ctx, s.backend, s.credentialOf(ctx))
			if a.Err != nil && (s.usersMayBeOld() || s.isStrangerTo(ctx)) {
				return ctx, errTryElsewhere
			}
			return ctx, clientError(a)
		}
		return ctx, nil
	}
	for i, m := range desc.Methods {
		if guardOf(desc.ServiceName, m.MethodName) == nil && strings.HasPrefix(desc.ServiceName, "etcdserverpb.") {
			continue // a single command
		}
		out.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			ctx, err := enter(ctx, m.MethodName)
			if err != nil {
				return nil, err
			}
			return m.Handler(srv, ctx, decode, nil)
		}
	}
	for i, m := range desc.Streams {
		out.Streams[i].Handler = func(srv any, stream grpc.ServerStream) error {
			ctx, err := enter(stream.Context(), m.StreamName)
			if err != nil {
				return err
			}
			return m.Handler(srv, pinnedStream{stream, ctx})
		}
	}
	return &out
}

func (g *generation) authService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: "etcdserverpb.Auth",
		Methods: []grpc.MethodDesc{
			g.command("Authenticate", api.Op_OP_AUTHENTICATE),
			g.command("AuthStatus", api.Op_OP_AUTH_STATUS),
			g.command("AuthEnable", api.Op_OP_AUTH_ENABLE),
			g.command("AuthDisable", api.Op_OP_AUTH_DISABLE),
			g.command("UserAdd", api.Op_OP_AUTH_USER_ADD),
			g.command("UserGet", api.Op_OP_AUTH_USER_GET),
			g.command("UserList", api.Op_OP_AUTH_USER_LIST),
			g.command("UserDelete", api.Op_OP_AUTH_USER_DELETE),
			g.command("UserChangePassword", api.Op_OP_AUTH_USER_CHANGE_PASSWORD),
			g.command("UserGrantRole", api.Op_OP_AUTH_USER_GRANT_ROLE),
			g.command("UserRevokeRole", api.Op_OP_AUTH_USER_REVOKE_ROLE),
			g.command("RoleAdd", api.Op_OP_AUTH_ROLE_ADD),
			g.command("RoleGet", api.Op_OP_AUTH_ROLE_GET),
			g.command("RoleList", api.Op_OP_AUTH_ROLE_LIST),
			g.command("RoleDelete", api.Op_OP_AUTH_ROLE_DELETE),
			g.command("RoleGrantPermission", api.Op_OP_AUTH_ROLE_GRANT_PERMISSION),
			g.command("RoleRevokePermission", api.Op_OP_AUTH_ROLE_REVOKE_PERMISSION),
		},
	}
}
