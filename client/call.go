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
)

// maxIdleCalls is how many finished calls, with their timers, a client keeps for reuse.
const maxIdleCalls = 8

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
// drives it; everyone else only records news in it and wakes that goroutine.
type call struct {
	wake  chan struct{}
	timer *time.Timer

	// Guarded by router.mu.
	id            uint64
	class         class
	requireLeader bool
	command       api.Command
	session       *session // nil for a read, for a borrowed identity, and until first sent
	buffer        *buffer  // the request's body, and once answered the response's

	copies   []sentCopy // unanswered, oldest first, at most one a link
	mayRun   bool       // a copy that is no longer in copies may have been applied
	failures int
	failedOn *link
	notUntil time.Time // no further copy before this, unless rushed
	paid     bool      // the next copy is the first, or the retry budget has allowed it
	queued   bool      // waiting in a lane for that
	rush     bool      // home has changed: send there now, whatever the budget
	delay    time.Duration
	wakeAt   time.Time // when its timer is set for

	done   bool
	err    error
	origin *api.Notice // of the replica that answered
}

type sentCopy struct {
	link *link
	at   time.Time
}

func (c *call) copyOn(l *link) int {
	return slices.IndexFunc(c.copies, func(s sentCopy) bool { return s.link == l })
}

type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// invoke runs one command and decodes its result into out.
func (r *router) invoke(ctx context.Context, op api.Op, class class, in proto.Message, out response) error {
	if err := ctx.Err(); err != nil && (class != write || ctx.Value(identityKey{}) == nil) {
		return err
	}
	buf := getBuffer()
	defer buf.release()
	var err error
	if buf.bytes, err = (proto.MarshalOptions{}).MarshalAppend(buf.bytes, in); err != nil {
		return status.Errorf(codes.Internal, "steadyhand: encoding the request: %v", err)
	}
	if err := r.checkSendSize(len(buf.bytes)); err != nil {
		return err
	}
	origin, err := r.exchange(ctx, op, class, buf)
	if err != nil {
		return err
	}
	if err := r.decode(buf.bytes, out, origin); err != nil {
		return err
	}
	r.mu.Lock()
	r.revision = out.GetHeader().GetRevision()
	r.mu.Unlock()
	return nil
}

// checkSendSize, like decode, words its error as gRPC does.
func (r *router) checkSendSize(bytes int) error {
	if bytes > r.maxSendBytes {
		return status.Errorf(codes.ResourceExhausted, "trying to send message larger than max (%d vs. %d)", bytes, r.maxSendBytes)
	}
	return nil
}

// decode reads a response, and completes its header from the sender's notice.
func (r *router) decode(body []byte, out response, origin *api.Notice) error {
	if len(body) > r.maxRecvBytes {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", len(body), r.maxRecvBytes)
	}
	if err := proto.Unmarshal(body, out); err != nil {
		return status.Errorf(codes.Internal, "steadyhand: malformed response: %v", err)
	}
	if h := out.GetHeader(); h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = origin.GetClusterId(), origin.GetMemberId(), origin.GetTerm()
	}
	return nil
}

// exchange replaces the request in buf with its response.
func (r *router) exchange(ctx context.Context, op api.Op, class class, buf *buffer) (*api.Notice, error) {
	var identity Identity
	borrowed := false
	if class == write {
		identity, borrowed = ctx.Value(identityKey{}).(Identity)
		if borrowed && (identity.session == 0 || identity.fingerprint != fingerprint(op, buf.bytes)) {
			return nil, ErrWrongIdentity
		}
	}
	names, needsLeader, cancelled := r.cli.Endpoints(), requiresLeader(ctx), ctx.Done()

	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if !slices.Equal(names, r.names) {
		r.reroute(now)
	}
	c := r.begin(class, now)
	defer r.recycle(c)
	c.buffer, c.requireLeader, c.mayRun = buf, needsLeader, borrowed
	c.command = api.Command{Op: op, Body: buf.bytes, Session: identity.session, Sequence: identity.sequence, Born: identity.born}
	c.delay = r.paceOf(c).hedgeDelay(len(buf.bytes))
	for ; !c.done; now = time.Now() {
		if err := r.reasonToStop(ctx, c); err != nil {
			return nil, r.abandon(c, err)
		}
		next := r.advance(ctx, c, now)
		c.wakeAt = next
		r.unlock()
		if !next.IsZero() {
			c.timer.Reset(next.Sub(now))
		}
		select {
		case <-c.wake:
		case <-c.timer.C:
		case <-cancelled:
		}
		c.timer.Stop()
		r.mu.Lock()
	}
	if c.err != nil && errors.Is(c.err, api.ErrForgotten) {
		r.retire(c.session)
		c.mayRun = true
		return nil, r.abandon(c, c.err)
	}
	c.settle()
	return c.origin, c.err
}

func requiresLeader(ctx context.Context) bool {
	md, _ := metadata.FromOutgoingContext(ctx)
	return slices.Contains(md[rpctypes.MetadataRequireLeaderKey], rpctypes.MetadataHasLeader)
}

func (r *router) begin(class class, now time.Time) (c *call) {
	if n := len(r.idle); n > 0 {
		c, r.idle = r.idle[n-1], r.idle[:n-1]
	} else {
		c = &call{wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
		c.timer.Stop()
	}
	r.lastID++
	c.id, c.class, c.paid = r.lastID, class, true
	r.calls[c.id] = c
	r.hedges.earn(1)
	r.laneOf(c).budget.earn(1)
	r.laneOf(c).release(now)
	return c
}

func (r *router) recycle(c *call) {
	delete(r.calls, c.id)
	if r.scout == c {
		r.scout = nil
	}
	r.laneOf(c).leave(c)
	if len(r.idle) < maxIdleCalls {
		clear(c.copies)
		*c = call{wake: c.wake, timer: c.timer, copies: c.copies[:0]}
		r.idle = append(r.idle, c)
	}
}

func (r *router) reasonToStop(ctx context.Context, c *call) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case r.closed:
		return errClosed
	case c.requireLeader && r.noLeader:
		return rpctypes.ErrNoLeader
	}
	return nil
}

// abandon ends a call that has no result, and returns its error.
func (r *router) abandon(c *call, cause error) error {
	if c.class != write || !c.mayRun && len(c.copies) == 0 {
		c.settle()
		return cause
	}
	// The write stays unanswered in its session for good, which keeps its result for a retry.
	// That would keep every later result too, so later writes get a new session.
	r.retire(c.session)
	if errors.Is(cause, errClosed) {
		cause = context.Canceled // clientv3 would unwrap a gRPC cancellation, and hide the doubt.
	}
	id := Identity{c.command.Session, c.command.Sequence, c.command.Born, fingerprint(c.command.Op, c.command.Body)}
	return &UnknownOutcomeError{Identity: id, Cause: cause}
}

func (c *call) settle() {
	if c.session != nil {
		c.session.settle(c.command.Sequence)
	}
}

func (r *router) retire(s *session) {
	if r.session == s {
		r.session = nil
	}
}

func (r *router) paceOf(c *call) *pace {
	if c.class == read {
		return &r.readPace
	}
	return &r.writePace
}
