package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
)

const (
	loginTimeout = 10 * time.Second
	// minRenewDelay stops a client whose clock is ahead from logging in without end.
	minRenewDelay = time.Second
	// maxLogins is how often one call or watch may have its token refused.
	maxLogins = 3
	// noToken is refused whenever authentication is on.
	noToken = "none"
)

// An account is a client's login. It is guarded by router.mu. The name and the password are the
// clientv3.Client's fields, which a program may change.
type account struct {
	accountOwner
	hasPassword bool

	token   []byte
	logins  int       // that have succeeded
	renewAt time.Time // well before the token expires; zero if it cannot
	// lapsesAt is when it expires, until a call has begun to replace it. So only an idle client gets that far.
	lapsesAt time.Time
	pending  *attempt

	keepsReceipt bool
	receipts     *receipts // nil until one is needed
}

// An accountOwner is what an account needs of its router.
type accountOwner struct {
	cli    *clientv3.Client
	mu     *sync.Mutex
	unlock func() // the router's
	// authenticate is a read like any other: hedged, and retried elsewhere.
	authenticate func(*pb.AuthenticateRequest) (*pb.AuthenticateResponse, error)
	tokenInUse   func([]byte, time.Time)
	calls        *callTable
	scheduler    *scheduler
}

// An attempt to log in is shared by all who need it.
type attempt struct {
	done    chan struct{}
	err     error
	overdue bool // it began after the token had lapsed
}

// refusesToken reports whether an error says that a copy went no further for want of a good token.
func refusesToken(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty)
}

// credential returns the token to send now. An ageing one is replaced in the background, so no call
// waits for that.
func (a *account) credential(now time.Time) []byte {
	if !a.renewAt.IsZero() && now.After(a.renewAt) {
		a.renewAt = now.Add(minRenewDelay)
		if at := a.startLogin(); !a.lapsesAt.IsZero() {
			at.overdue, a.lapsesAt = now.After(a.lapsesAt), time.Time{}
		}
	}
	return a.token
}

// holdForLogin has a new call wait for an overdue login. Sent now, it would count as a stranger's, and hold up that login.
func (a *account) holdForLogin(c *call) {
	if a.pending != nil && a.pending.overdue && c.command.Op != api.Op_OP_AUTHENTICATE {
		c.login = a.pending
	}
}

// tokenIn returns the token in a context's metadata, as a replica would find it there.
func tokenIn(md metadata.MD) string {
	for _, key := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		if tokens := md[key]; len(tokens) > 0 {
			if token := strings.TrimPrefix(tokens[0], "Bearer "); token != "" && len(token) <= api.MaxTokenBytes {
				return token
			}
			return noToken // An empty one must not leave the call to the certificate.
		}
	}
	return ""
}

// credentialFor returns the token to send for a call that brought its own, or an empty one. As in clientv3,
// the client's comes first, then the call's, and then the certificate.
func (a *account) credentialFor(given string, now time.Time) []byte {
	token := a.credential(now)
	if len(token) == 0 && given != "" {
		token = []byte(given)
	}
	if len(token) > 0 {
		a.tokenInUse(token, now)
	}
	return token
}

// logInFirst waits for as long as timeout, or without end if that is zero.
func (a *account) logInFirst(timeout time.Duration) error {
	ctx := a.cli.Ctx()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasPassword = true
	return rpctypes.Error(a.awaitLogin(ctx, 0))
}

func (a *account) startLogin() *attempt {
	if a.pending == nil {
		a.pending = &attempt{done: make(chan struct{})}
		request := &pb.AuthenticateRequest{Name: a.cli.Username, Password: a.cli.Password}
		if a.logins > 0 { // No caller is told the answer, and the new token can do only what the old one could.
			request.ProtoReflect().SetUnknown(api.AllowStaleLogin(nil))
		}
		go a.logIn(a.pending, request)
	}
	return a.pending
}

func (r *router) authenticate(request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	ctx, cancel := context.WithTimeout(r.ctx, loginTimeout)
	defer cancel()
	return command[pb.AuthenticateResponse](ctx, r, api.Op_OP_AUTHENTICATE, read, request)
}

func (a *account) logIn(at *attempt, request *pb.AuthenticateRequest) {
	resp, err := a.authenticate(request)
	a.mu.Lock()
	defer a.unlock()
	a.pending, at.err = nil, a.take(resp, err)
	if at.err == nil {
		a.tokenInUse(a.token, time.Now())
	}
	close(at.done)
	for _, c := range a.calls.byID {
		if c.login == at {
			a.resumeWithToken(c)
		}
	}
}

// take keeps the token from a login's outcome, or returns why there is none.
func (a *account) take(resp *pb.AuthenticateResponse, err error) error {
	if err == nil || errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		a.token, a.renewAt, err = []byte(resp.GetToken()), time.Time{}, nil
		if a.logins++; len(a.token) == 0 {
			// Authentication is off. With no token at all, the client would pass for its certificate once
			// that is on. This one is refused instead, and so it logs in.
			a.token = []byte(noToken)
		}
	}
	if token, ok := api.ParseToken(a.token); ok && err == nil {
		life := max(time.Until(token.Expiry()), 2*minRenewDelay)
		a.renewAt, a.lapsesAt = time.Now().Add(between(life/2, life*3/4)), time.Now().Add(life)
	}
	return err
}

// awaitLogin returns once there have been more logins than before, or the password has been refused.
// It releases the mutex meanwhile.
func (a *account) awaitLogin(ctx context.Context, before int) error {
	for a.logins == before {
		at := a.startLogin()
		a.unlock()
		select {
		case <-at.done:
		case <-ctx.Done():
		}
		a.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if at.err != nil && !errors.Is(at.err, context.DeadlineExceeded) {
			return at.err
		}
	}
	return nil
}

// outlivesToken reports whether an answer refuses the token of a write whose only result may yet come by another copy.
// That was sent earlier, perhaps in time, and logInAgain would stop listening for it.
func (a *account) outlivesToken(c *call, answer *api.Answer) bool {
	return answer.Failure != nil && refusesToken(answer.Failure.Err()) && a.hasPassword && c.renewals < maxLogins &&
		c.class == write && (c.route.Copies() > 0 || len(c.abandonedOn) > 0) && mayReturnKeys(&c.command)
}

// canSettleDoubt reports whether a newer token would get a call past a replica that cannot tell if this one has expired.
func (a *account) canSettleDoubt(c *call, answer *api.Answer) bool {
	return a.hasPassword && c.renewals < maxLogins && c.command.Op != api.Op_OP_AUTHENTICATE && errors.Is(answer.Failure.Err(), api.ErrDoubtedToken)
}

// renewToken has c's further copies wait for a newer token. Those that are out may still end it.
func (a *account) renewToken(c *call) {
	if c.renewals++; c.logins == a.logins {
		c.login = a.startLogin()
	} else {
		a.resumeWithToken(c)
	}
}

// resumeWithToken also follows a login that has failed. The call is then refused again, and in the end logInAgain says why.
func (a *account) resumeWithToken(c *call) {
	c.command.Credential, c.logins, c.login = a.token, a.logins, nil
	c.fetched, c.paid = false, c.route.Copies() == 0
	a.scheduler.reschedule(c)
}

// logInAgain reopens a call whose token was refused, under the same identity, or returns why not.
func (r *router) logInAgain(c *call) error {
	if c.refusals++; c.refusals > maxLogins || !r.account.hasPassword {
		return c.err
	}
	// An answer names only its call, so another replica's to the old token could pass for the new one's.
	c.MayRun = c.InDoubt(c.route.Copies())
	r.calls.rename(c)
	c.abandonedOn, c.login = nil, nil
	r.beginRouting(c)
	if r.mayBypass(c) {
		r.beginBypassing(c) // The scheduler does not look at it meanwhile.
	}
	if err := r.account.awaitLogin(c.ctx, c.logins); err != nil {
		return err
	}
	c.Inconclusive = nil
	c.done, c.err, c.paid, c.notUntil, c.began = false, nil, true, time.Time{}, time.Now()
	c.command.Credential, c.logins = r.account.token, r.account.logins
	return nil
}

// logInAgain prepares a watch to open another stream, if its last was refused for its token.
func (w *watch) logInAgain(ctx context.Context, resp *pb.WatchResponse) (retry bool, err error) {
	r := w.r
	if resp.CancelReason != rpctypes.ErrGRPCInvalidAuthToken.Error() && resp.CancelReason != rpctypes.ErrGRPCUserEmpty.Error() {
		w.refusals = 0
		return false, nil
	}
	r.mu.Lock()
	defer r.unlock()
	if w.refusals++; w.refusals > maxLogins || !r.account.hasPassword {
		return false, nil
	}
	w.detach()
	w.reopenAt = time.Now().Add(time.Duration(w.refusals-1) * reopenDelay) // the replica may be behind
	return true, r.account.awaitLogin(ctx, w.logins)
}

// A grpcLogin gives gRPC calls the router's token. clientv3 would get its own, from one replica,
// which might be the slow one.
type grpcLogin struct{ r *router }

func (g *grpcLogin) options() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithPerRPCCredentials(g), grpc.WithChainUnaryInterceptor(g.call)}
}

func (*grpcLogin) RequireTransportSecurity() bool { return false }

func (g *grpcLogin) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if token, _ := g.current(); len(token) > 0 {
		return map[string]string{rpctypes.TokenFieldNameGRPC: string(token)}, nil
	}
	return nil, nil
}

func (g *grpcLogin) current() (token []byte, logins int) {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return g.r.account.token, g.r.account.logins
}

func (g *grpcLogin) await(ctx context.Context, before int) error {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return g.r.account.awaitLogin(ctx, before)
}

func (g *grpcLogin) call(ctx context.Context, method string, req, resp any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	_, logins := g.current()
	if err := invoke(ctx, method, req, resp, cc, opts...); !refusesToken(err) {
		return err
	}
	if err := g.await(ctx, logins); err != nil {
		return err
	}
	return invoke(ctx, method, req, resp, cc, opts...)
}

// ownLogins is clientv3's Auth, but the client's own logins go through the router. clientv3 makes one before each gRPC stream.
type ownLogins struct {
	clientv3.Auth
	r *router
}

func (o ownLogins) Authenticate(ctx context.Context, name, password string) (*clientv3.AuthenticateResponse, error) {
	r := o.r
	if name != r.cli.Username || password != r.cli.Password {
		return o.Auth.Authenticate(ctx, name, password)
	}
	resp, err := command[pb.AuthenticateResponse](ctx, r, api.Op_OP_AUTHENTICATE, read, &pb.AuthenticateRequest{Name: name, Password: password})
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.account.take(resp, err) // The caller is told even that authentication is off.
	return (*clientv3.AuthenticateResponse)(resp), clientv3.ContextError(ctx, err)
}
