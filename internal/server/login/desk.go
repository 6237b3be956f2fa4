// Package login does the part of authentication that is too slow for a replica's loop, or that
// must work without a quorum: it hashes and checks passwords, issues tokens, and says whether a
// caller is root.
package login

import (
	"cmp"
	"context"
	"encoding/base64"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

const (
	// deskBytes bounds the calls in hand, each counted as its body and callOverhead, which is
	// mostly a goroutine's stack. Beyond it they are refused.
	deskBytes    = 64 << 20
	callOverhead = 8 << 10

	callTimeout = 10 * time.Second
	// catchUpWait is how long a quorum has to confirm that the local state is current.
	catchUpWait = time.Second
)

var errMalformed = status.Error(codes.InvalidArgument, "steadyhand: the request is not a well-formed protobuf message")

// A Replica is what a Desk needs of one.
type Replica interface {
	// Pass is service.Backend's Submit, for calls that need nothing more from the desk.
	Pass(*service.Call)
	Status() (*service.Status, <-chan struct{})
	// RecentAuth does not block. CurrentAuth waits for the loop, and reflects every answer given
	// so far; it fails if the state may lack the cluster's users.
	RecentAuth() *auth.State
	CurrentAuth(context.Context) (*auth.State, error)
}

// Config has the values of etcd's flags. Zero means the default.
type Config struct {
	BcryptCost   int
	TokenSeconds int
	JWT          *JWTOptions // nil for ordinary tokens
}

// TokenLife is how long a simple token lasts unused.
func (c Config) TokenLife() time.Duration {
	return time.Duration(cmp.Or(c.TokenSeconds, 300)) * time.Second
}

// A Desk takes the calls that need it. Its methods are safe for concurrent use.
type Authenticator struct {
	replica   Replica
	tokenLife time.Duration
	jwts      *jwts // nil for ordinary tokens
	passwords *passwords
	room      *share.Limit

	ctx    context.Context // ends at Close
	cancel context.CancelFunc

	mu      sync.Mutex // orders the start of a call with Close
	running sync.WaitGroup
}

// LimitBytes replaces deskBytes, and maxWaiting in proportion. It must come before any call.
func (d *Authenticator) LimitBytes(bytes int) {
	d.room, d.passwords.waiting = share.NewLimit(int64(bytes)), share.NewLimit(int64(bytes/callOverhead/2))
}

// NewDesk returns a desk, which must be closed.
func NewDesk(r Replica, cfg Config) *Authenticator {
	d := &Authenticator{replica: r, tokenLife: cfg.TokenLife(), passwords: newPasswords(cfg.BcryptCost)}
	d.room = share.NewLimit(deskBytes)
	if cfg.JWT != nil {
		d.jwts = &jwts{JWTOptions: cfg.JWT}
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// Close refuses the calls in hand, and waits for them.
func (d *Authenticator) Close() {
	d.mu.Lock()
	d.cancel()
	d.mu.Unlock()
	d.running.Wait()
}

// Submit is service.Backend's. It does not block.
func (d *Authenticator) Submit(call *service.Call) {
	c := call.Command
	credential, err := d.Resolve(c.Credential)
	if err != nil && c.Op != api.Op_OP_AUTHENTICATE { // which may carry the token that it is to replace
		fail(call, err, false)
		return
	}
	c.Credential = credential
	switch c.Op {
	case api.Op_OP_AUTHENTICATE:
		d.start(call, d.authenticate)
	case api.Op_OP_AUTH_USER_ADD, api.Op_OP_AUTH_USER_CHANGE_PASSWORD:
		d.start(call, d.hashPassword)
	case api.Op_OP_AUTHORIZE:
		// What any user may ask for is a replica's status, which must come even if its loop is stuck.
		if _, err := d.replica.RecentAuth().Identify(c.Credential); err == nil && len(c.Body) == 0 {
			call.Done(service.Answer{})
		} else {
			d.start(call, d.authorize)
		}
	default:
		d.replica.Pass(call)
	}
}

func (d *Authenticator) start(call *service.Call, work func(context.Context, *service.Call)) {
	holder, cost := call.Holder(), int64(len(call.Command.Body)+callOverhead)
	d.mu.Lock()
	refusal := d.ctx.Err()
	if refusal == nil && !d.room.Take(holder, cost) {
		refusal = rpctypes.ErrGRPCRequestTooManyRequests
	}
	if refusal == nil {
		d.running.Go(func() {
			defer d.room.Release(holder, cost)
			ctx, cancel := context.WithTimeout(d.ctx, min(cmp.Or(call.Timeout, callTimeout), callTimeout))
			defer cancel()
			contain(ctx, call, work)
		})
	}
	d.mu.Unlock()
	if refusal != nil {
		fail(call, refusal, false)
	}
}

// contain does a call's work, and lets a panic in it end only that call.
func contain(ctx context.Context, call *service.Call, work func(context.Context, *service.Call)) {
	var answered atomic.Bool
	done := call.Done
	once := func(a service.Answer) {
		if !answered.Swap(true) {
			done(a)
		}
	}
	defer func() {
		if cause := recover(); cause != nil {
			err := status.Errorf(codes.Internal, "steadyhand: the call's handler panicked: %v", cause)
			once(service.Answer{Err: err, Outcome: service.Unknown})
		}
	}()
	call.Done = once
	work(ctx, call)
}

// fail answers with an error, which is final only if it rests on a current state.
func fail(call *service.Call, err error, current bool) {
	a := service.Answer{Err: err, Outcome: service.Refused}
	switch {
	case err == context.Canceled:
		a.Err = api.ErrNotServing
	case err == context.DeadlineExceeded:
		a.Err = rpctypes.ErrGRPCTimeout
	case err == rpctypes.ErrGRPCRequestTooManyRequests:
		a.RetryAfter = api.RetryAfter
	case current && err != api.ErrNotServing:
		a.Outcome = service.Final
	}
	call.Done(a)
}

// state returns the users and roles: as of now if a quorum confirms that, and otherwise as this
// replica knows them, since root's tools must be able to log in to a cluster that is stuck. A token
// issued on an outdated password is of no use on a replica that knows better.
func (d *Authenticator) state(ctx context.Context, holder share.Holder, timeout time.Duration) (s *auth.State, current bool, err error) {
	if current, err = d.catchUp(ctx, holder, timeout); err != nil {
		return nil, false, err
	}
	s, err = d.replica.CurrentAuth(ctx)
	return s, current, err
}

// catchUp reports whether a quorum confirms the local state within patience. After catchUpWait it waits only while the replica seems well.
func (d *Authenticator) catchUp(ctx context.Context, holder share.Holder, timeout time.Duration) (current bool, err error) {
	if known, _ := d.replica.Status(); !known.Serving || known.Leader == 0 {
		return false, nil
	}
	answer := make(chan service.Answer, 1)
	d.replica.Pass(&service.Call{
		Command: &api.Command{Op: api.Op_OP_AUTH_STATUS}, Tenant: holder.Tenant, Client: holder.Client,
		Timeout: timeout,
		Done:    func(a service.Answer) { answer <- a },
	})
	for {
		select {
		case a := <-answer:
			if a.Err == rpctypes.ErrGRPCRequestTooManyRequests {
				return false, a.Err // An overload is no reason to trust an old state.
			}
			return a.Err == nil, nil
		case <-time.After(catchUpWait):
			if known, _ := d.replica.Status(); !known.Serving || known.Leader == 0 || known.CutOff || known.Lagging {
				return false, nil
			}
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// identify checks that the caller is a user, and if root is set, one with that role.
func (d *Authenticator) identify(ctx context.Context, call *service.Call, root bool) (current bool, err error) {
	state, current, err := d.state(ctx, call.Holder(), catchUpWait)
	if err != nil {
		return false, err
	}
	user, err := state.Identify(call.Command.Credential)
	if err != nil && service.IsBadToken(call.Command.Credential) {
		return true, err // An expiry needs no quorum, and nor does the login that follows.
	}
	if err == nil && root && !user.Unlimited() {
		err = rpctypes.ErrGRPCPermissionDenied
	}
	return current, err
}

func (d *Authenticator) authorize(ctx context.Context, call *service.Call) {
	if current, err := d.identify(ctx, call, len(call.Command.Body) > 0); err != nil {
		fail(call, err, current)
	} else {
		call.Done(service.Answer{})
	}
}

func (d *Authenticator) authenticate(ctx context.Context, call *service.Call) {
	var request pb.AuthenticateRequest
	var asked api.AuthenticateExtension
	if proto.Unmarshal(call.Command.Body, &request) != nil || proto.Unmarshal(call.Command.Body, &asked) != nil {
		fail(call, errMalformed, true)
		return
	}
	known, _ := d.replica.Status()
	if !known.Serving && known.Leader != 0 {
		// The cluster is not stuck, so nobody need be judged by this replica's old or empty disk.
		fail(call, api.ErrNotServing, false)
		return
	}
	// etcd's clients get past a replica that is cut off only by a login that a quorum has confirmed.
	deadline, _ := ctx.Deadline()
	state, current, err := d.state(ctx, call.Holder(), max(catchUpWait, time.Until(deadline)/2))
	switch {
	case err != nil:
	case !state.Enabled():
		err = rpctypes.ErrGRPCAuthNotEnabled
	default:
		err = d.passwords.check(ctx, call, state, request.Name, request.Password)
	}
	if err == nil && !current && (!asked.AllowStale || !state.User(request.Name).Unlimited()) {
		err = api.ErrNotServing // The password may have been changed since.
	}
	var token string
	if err == nil {
		token, err = d.issue(state, request.Name)
	}
	if err != nil {
		fail(call, err, current)
		return
	}
	known, _ = d.replica.Status()
	header := new(pb.ResponseHeader)
	if known.Serving {
		header.Revision = known.Revision
	}
	body, _ := proto.Marshal(&pb.AuthenticateResponse{ // A token is ASCII.
		Header: header, Token: token,
	})
	call.Done(service.Answer{Body: body, Index: known.Applied, Unconfirmed: !current})
}

// hashPassword passes a command on with a hash in place of its password, which never reaches the log.
func (d *Authenticator) hashPassword(ctx context.Context, call *service.Call) {
	add, change := new(pb.AuthUserAddRequest), new(pb.AuthUserChangePasswordRequest)
	request, password, hashed := proto.Message(add), &add.Password, &add.HashedPassword
	if call.Command.Op == api.Op_OP_AUTH_USER_CHANGE_PASSWORD {
		request, password, hashed = change, &change.Password, &change.HashedPassword
	}
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(call.Command.Body, request) != nil {
		fail(call, errMalformed, true)
		return
	}
	if known, _ := d.replica.Status(); !known.Serving {
		fail(call, api.ErrNotServing, false) // and not for what its old users say of the caller
		return
	}
	// The store would refuse anyone else, but only after the work had been done.
	if current, err := d.identify(ctx, call, true); err != nil {
		fail(call, err, current)
		return
	}
	// As in etcd, a new user's empty password counts, and a changed one does not.
	if request == add && !add.Options.GetNoPassword() || *password != "" && *hashed == "" {
		hash, err := d.passwords.hash(ctx, call.Holder(), *password)
		if err != nil {
			fail(call, err, true)
			return
		}
		*hashed = base64.StdEncoding.EncodeToString(hash)
	}
	*password = ""
	call.Command.Body, _ = proto.Marshal(request) // It has just been decoded.
	d.replica.Pass(call)
}
