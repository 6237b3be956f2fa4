package client

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/routing"
)

// errClosed has the code that clientv3.IsConnCanceled looks for.
var errClosed = status.Error(codes.Canceled, "steadyhand: the client is closed")

// A class says what a command needs beyond an answer.
type class uint8

const (
	// A read has no identity.
	read class = iota
	// A write has one, which is kept usable if the caller stops waiting.
	write
	// A renewal has one only so that a copy held up somewhere cannot extend the lease later.
	renewal
)

// A call is one command, from the caller's first attempt to its last. The caller's goroutine
// sends the first copy and the scheduler any others; everyone else only records news and reschedules it.
type call struct {
	wake chan struct{} // for the caller, once it is done or stopped

	// Guarded by router.mu.
	id            uint64
	ctx           context.Context
	class         class
	requireLeader bool
	command       api.Command
	session       *session    // nil for a read, for a borrowed identity, and until first sent
	history       api.History // in which it has its identity
	out           response

	began            time.Time
	logins, refusals int      // the account's when it got its token; and of its tokens
	renewals         int      // of its token, beside other copies; see outlivesToken
	login            *attempt // for which its next copy waits

	route  routing.Call[*endpoint] // its unanswered copies
	sentAt time.Time               // of the latest
	routing.RetryState
	failures    int
	failedOn    *link
	notUntil    time.Time  // no further copy before this
	paid        bool       // the next copy is the first, or the retry budget has allowed it
	queued      bool       // waiting in a lane for that
	heldBack    bool       // that lane is heldBackLane
	slot        queue.Slot // in the scheduler's timers, unless it is checked only when rescheduled
	rescheduled bool

	turn           routing.Turn[*call]
	budgeted       bool // the retry budget paces it, in place of a window
	refusedForLoad bool // its latest copy was

	upload      upload
	arrivesOn   *link   // which is bringing its large answer, so that no further copy is wanted
	abandonedOn []*link // may yet bring its only result; see abandonTransfer
	fetched     bool    // see fetchFromAbandoned
	bypassing   bypassing

	stopped error // why it ended without an answer
	done    bool
	err     error
	// A large response is left for the caller to decode, so that it holds up no other.
	undecoded []byte
	origin    *api.Notice // of the replica that sent it
}

type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// exchange runs one command, and decodes its result into out.
//
// When the cluster stalls, an application may start a goroutine for every command that falls due,
// and the memory for their stacks can be what keeps it from recovering. So whatever runs under
// this function keeps the stack shallow, and leaves deep work to the client's own goroutines.
func (r *router) exchange(ctx context.Context, op api.Op, class class, body []byte, out response) error {
	md, _ := metadata.FromOutgoingContext(ctx) // It makes a copy, so once is enough.
	identity, err := vet(ctx, md, op, class, body)
	if err == nil {
		err = r.limits.checkSendSize(len(body))
	}
	if err != nil {
		return err
	}
	names, needsLeader, token := r.cli.Endpoints(), requiresLeader(md), tokenIn(md)

	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(names, r.pool.names) {
		r.reroute(time.Now())
	}
	now := time.Now()
	c := r.calls.add(op, class, body, now)
	r.retries.began(c, r.clock.read(now))
	defer r.recycle(c)
	c.ctx, c.out, c.requireLeader = ctx, out, needsLeader
	r.beginRouting(c)
	c.command.Credential, c.logins = r.account.credentialFor(token, now), r.account.logins
	r.account.holdForLogin(c)
	if identity != nil {
		c.command.Session, c.command.Sequence, c.command.Born, c.MayRun = identity.session, identity.sequence, identity.born, true
		c.command.LowestUnanswered, c.history = identity.lowest, identity.history
	}
	err = r.carryOut(c)
	return c.bypassing.end(out, err)
}

// carryOut sends c until it has a result, or is stopped.
func (r *router) carryOut(c *call) error {
	for r.await(c); c.err != nil && refusesToken(c.err); r.await(c) {
		if err := r.logInAgain(c); err != nil {
			return r.abandon(c, err)
		}
	}
	if !c.done && !errors.Is(c.Inconclusive, api.ErrResultDropped) {
		return r.abandon(c, c.stopped)
	}
	if !c.done {
		c.err = c.Inconclusive
	}
	if c.Inconclusive != nil && !api.Inconclusive(c.err) { // No copy did better than a replica's own refusal.
		return r.abandon(c, rpctypes.Error(c.err))
	}
	if c.err != nil && api.Unsettled(c.err) {
		r.sessions.retire(c.session)
		c.MayRun = true
		return r.abandon(c, c.err)
	}
	c.settle()
	if c.undecoded != nil {
		r.mu.Unlock()
		c.err = r.limits.decode(c.undecoded, c.out, c.origin)
		r.mu.Lock()
		r.noteResult(c)
	}
	return c.err
}

// vet checks a command before anything is sent, and returns the identity that it is to reuse, if any.
func vet(ctx context.Context, md metadata.MD, op api.Op, class class, body []byte) (*reused, error) {
	var identity *reused
	switch class {
	case read:
	case renewal:
		if stamp, ok := ctx.Value(stampKey{}).(Identity); ok {
			identity = &reused{Identity: stamp}
		}
	case write:
		if borrowed, ok := ctx.Value(identityKey{}).(Identity); ok {
			identity = &reused{Identity: borrowed}
		} else if len(md[api.RequestIDKey]) > 0 {
			var err error
			if identity, err = named(md[api.RequestIDKey], op, body); err != nil {
				return nil, err
			}
		}
	}
	if err := ctx.Err(); err != nil && identity == nil {
		return nil, err
	}
	if identity != nil && (identity.session == 0 || identity.fingerprint != fingerprint(op, body)) {
		return nil, ErrWrongIdentity
	}
	return identity, nil
}

func (r *router) noteResult(c *call) {
	// Results come in any order, and a large one may be decoded after the history has changed.
	if c.err == nil && !c.origin.History().Differs(r.pool.history) {
		r.revision = max(r.revision, c.out.GetHeader().GetRevision())
	}
}

// await sends c, and sleeps until it is done or stopped, with r.mu released.
func (r *router) await(c *call) {
	r.start(c, c.began)
	for cancelled := c.ctx.Done(); !c.done && c.stopped == nil; {
		r.unlock()
		select {
		case <-c.wake:
			r.mu.Lock()
		case <-cancelled:
			r.mu.Lock()
			c.stopped = r.whyEnded(c)
		}
	}
}

// whyEnded returns the error of a call whose context has ended.
func (r *router) whyEnded(c *call) error {
	if errors.Is(c.ctx.Err(), context.DeadlineExceeded) && r.isShutOut(c) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return c.ctx.Err()
}

func requiresLeader(md metadata.MD) bool {
	return slices.Contains(md[rpctypes.MetadataRequireLeaderKey], rpctypes.MetadataHasLeader)
}

// recycle takes a call that has ended out of every part.
func (r *router) recycle(c *call) {
	r.scheduler.timers.Delete(&c.slot)
	r.retries.leave(c)
	r.leaveWindow(c)
	if r.policy.End(&c.route); c.route.Copies() > 0 {
		r.schedulePlan(time.Now())
	}
	r.calls.remove(c)
}

func (r *router) reasonToStop(c *call) error {
	switch {
	case c.ctx.Err() != nil:
		return r.whyEnded(c)
	case r.closed:
		return errClosed
	case r.pool.onlyHTTP():
		return ErrNotNative
	case r.pool.poll.Conflict() != nil:
		return r.pool.poll.Conflict()
	case c.history.Differs(r.pool.history) && !r.pool.bornAt.IsZero(): // without a leader, the client may yet move
		return ErrHistoryChanged
	case c.requireLeader && r.pool.noLeader && (r.pool.streamsEnd || c.class != renewal && c.command.Op != api.Op_OP_AUTHENTICATE):
		return rpctypes.ErrNoLeader
	}
	return nil
}

// abandon ends a call that has no result, and returns its error.
func (r *router) abandon(c *call, cause error) error {
	if c.class != write || !c.InDoubt(c.route.Copies()) {
		c.settle()
		return cause
	}
	// The write stays unanswered in its session for good, which keeps its result for a retry.
	// That would keep every later result too, so later writes get a new session.
	r.sessions.retire(c.session)
	if errors.Is(cause, errClosed) {
		cause = context.Canceled // clientv3 would unwrap a gRPC cancellation, and hide the doubt.
	}
	sent := &c.command
	id := Identity{sent.Session, sent.Sequence, sent.Born, fingerprint(sent.Op, sent.Body), c.history}
	return &UnknownOutcomeError{Identity: id, Cause: cause}
}

func (c *call) settle() {
	if c.session != nil {
		c.session.Settle(c.command.Sequence)
	}
}

// beginRouting starts c afresh under its present ID.
func (r *router) beginRouting(c *call) {
	kind := c.kind()
	if r.noHedging {
		kind = routing.Costly
	}
	r.policy.End(&c.route)
	if r.policy.Begin(&c.route, c.id, kind, len(c.command.Body)); c.class == write && mayReturnKeys(&c.command) {
		r.policy.Retain(&c.route)
	}
}
