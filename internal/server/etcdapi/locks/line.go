// Package locks is etcd's Lock and Election services, made of ordinary reads, writes and watches
// on the caller's behalf, so it has no state and no rights of its own.
//
// Both are a line. Each contender has the key NAME/LEASE, and the oldest key has its turn. That
// is the layout of etcd's concurrency package, whose users can therefore stand in the same line.
package locks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// defaultTTL, in seconds, is that of the lease granted to a contender that brings none.
	defaultTTL = 60
	// writeTimeout is how long a call waits for one of its writes, even if its caller has left.
	writeTimeout = 10 * time.Second
	// outcomeWait is how long the service goes on waiting for a write that may have to be withdrawn.
	outcomeWait = 5 * time.Minute
	// retryGrace is how long a service that stops leaves a key for its caller to ask again elsewhere, and so keep its place.
	// A withdrawal that finds its server unavailable is repeated after as long.
	retryGrace = 250 * time.Millisecond
	// strictJoins is how many of a call's writes depend on the history, which may be shorter than a write takes.
	strictJoins = 4
)

// errPlaceLost has etcd's code and text.
var errPlaceLost = status.Error(codes.Unknown, "mutex: session is expired")

var errKeyGone = status.Error(codes.Aborted, "steadyhand: the call's key has been deleted, perhaps by another call with its lease; ask again if that lives")

// errPlaceKept is not what etcd's client repeats a call on, since the repetition would stand behind its own first key.
var errPlaceKept = status.Error(codes.Unavailable, "steadyhand: this replica has stopped serving; the call's key goes when it serves again, or with its lease")

var errBadResponse = status.Error(codes.Internal,
	"steadyhand: the store's response does not fit the request; was its identity used for another?")

// A Service serves both Lock and Election.
type Service struct {
	v3lockpb.UnimplementedLockServer
	v3electionpb.UnimplementedElectionServer

	// Lifetime, unless nil, is how long the service may go on withdrawing keys after their calls have ended.
	Lifetime context.Context
	// Outlast lets the later steps of a call outlive its token, until release is called. They must be made with the
	// context that it returns, and be as service.MayOutlastToken says.
	Outlast func(context.Context, api.Scope) (_ context.Context, release func())
	// AsNobody takes the caller's credential off a context.
	AsNobody func(context.Context) context.Context
	// Revision returns one that the cluster has reached, or 0. It must not block.
	Revision func() int64

	revisionSeen atomic.Int64 // in a recent response
	withdrawing  atomic.Int64 // calls of keepWithdrawing

	kv      pb.KVClient
	leases  pb.LeaseClient
	watches pb.WatchClient

	mu       sync.Mutex      // orders the start of a call with stop
	stopping context.Context // its cause is the calls' error
	stop     context.CancelCauseFunc
	calls    sync.WaitGroup // those that may have a key to withdraw
}

// New returns a service whose calls to conn carry the contexts of its own callers.
func New(conn grpc.ClientConnInterface) *Service {
	s := &Service{kv: pb.NewKVClient(conn), leases: pb.NewLeaseClient(conn), watches: pb.NewWatchClient(conn)}
	s.Outlast = func(ctx context.Context, _ api.Scope) (context.Context, func()) { return ctx, func() {} }
	s.AsNobody = func(ctx context.Context) context.Context { return ctx }
	s.Revision = func() int64 { return 0 }
	s.stopping, s.stop = context.WithCancelCause(context.Background())
	return s
}

// Stop ends every wait for a turn with an error, and refuses new ones with it. The channel is closed once their keys have been dealt with.
func (s *Service) Stop(cause error) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop(cause)
	done := make(chan struct{})
	go func() {
		s.calls.Wait()
		close(done)
	}()
	return done
}

// begin counts a call, unless the service has stopped.
func (s *Service) begin() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := context.Cause(s.stopping)
	if err == nil {
		s.calls.Add(1)
	}
	return err
}

// A place is one call's key in a line.
type place struct {
	name, key, value []byte
	lease            int64
	cameAt           time.Time

	created int64 // the key's create revision
	written int64 // the revision of this call's last write to the key
	// yields says that nobody can have been told of this key's turn before that write.
	yields bool
	// A lock's key is evictable until its turn is claimed. A candidate's never is, since it may learn that it leads by a read.
	evictable, claimed bool
	// ticket goes with the write by which it joins, and creates says that this can succeed only if there is no key.
	gatedCall int64
	creates   bool
	// putsBack says that the call has written its key again after an eviction or a withdrawal.
	putsBack bool
	// The key was there at the revision seenAt. Deletion is the event of its end, if that has been seen.
	seenAt   int64
	deletion *mvccpb.Event
	// ownLease says that the lease was granted for this call alone, and doubted that a write may have run unanswered.
	ownLease, doubted bool
	// late brings the outcome of a write that the call has stopped waiting for.
	late chan outcome
}

type outcome struct {
	resp *pb.TxnResponse
	err  error
}

// revokes reports whether the place is given up by ending its lease, which also stops a write that has yet to run.
func (p *place) revokes() bool { return p.ownLease && p.doubted }

// withdraws reports whether a call that fails may have a key to give up.
func (p *place) withdraws() bool { return p.yields || p.doubted && p.creates || p.revokes() }

// takeTurn joins a line and waits to be at its head. It returns a header from that moment.
//
// A call that fails gives up its place, and must not take with it a turn that a retry has been
// given meanwhile. So every call writes the key, even if it is there; is given the turn only while
// its own write is the latest; and withdraws only on the same condition. A client's own mutex takes
// a key without writing it, so a withdrawal also needs the key to be api.Withdrawable.
//
// Nor may a call that its client has given up undo what the retry has done since. Any of its writes
// may land late, so each depends on the state of the key that the call last saw.
func (s *Service) takeTurn(ctx context.Context, p *place) (*pb.ResponseHeader, error) {
	if err := s.begin(); err != nil {
		return nil, err
	}
	defer s.calls.Done()
	ctx, cancel := context.WithCancel(context.WithValue(service.WithSteps(ctx), stepKey{}, true))
	defer cancel()
	defer context.AfterFunc(s.stopping, cancel)()

	if p.ownLease = p.lease == 0; p.ownLease {
		granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultTTL})
		if err != nil {
			return nil, s.causeOf(err)
		}
		p.lease = granted.ID
	}
	p.key = fmt.Appendf(nil, "%s/%x", p.name, p.lease)
	_, releaseLine := s.Outlast(ctx, api.ScopeOf(service.HeadOfLine(p.name).Key)) // for watching the keys that are ahead
	defer releaseLine()
	ctx, release := s.Outlast(ctx, api.ScopeOf(p.key))
	defer release()

	p.cameAt = time.Now()
	header, first, err := s.join(ctx, p, max(s.Revision(), s.revisionSeen.Load()))
	for err == nil && (!first || p.evictable && !p.claimed) {
		if first {
			header, first, err = s.claim(ctx, p)
		} else {
			header, first, err = s.advance(ctx, p)
		}
	}
	if err == nil && (ctx.Err() != nil || p.heldUp()) {
		err = callerLeft(ctx)
	}
	if p.late != nil {
		late := *p
		late.ownLease = false // That is revoked below, but a token that has expired may only delete the key.
		s.calls.Go(s.afterCall(ctx, p, func() {
			if _, _, _ = late.note(<-late.late); late.withdraws() && !s.withdraw(ctx, &late) && s.Lifetime != nil {
				s.keepWithdrawing(ctx, &late)
			}
		}))
	}
	switch err = s.causeOf(err); {
	case p.late != nil && !p.ownLease:
		return nil, err
	case err == nil || !p.withdraws():
		return header, err
	case s.stopping.Err() != nil && !p.ownLease:
		s.calls.Go(s.afterCall(ctx, p, func() {
			time.Sleep(retryGrace)
			s.withdraw(ctx, p)
		}))
		return nil, err
	case s.withdraw(ctx, p):
		return nil, err
	}
	if s.Lifetime != nil {
		go s.afterCall(ctx, p, func() { s.keepWithdrawing(ctx, p) })()
	}
	if p.ownLease && p.yields && status.Code(err) == codes.Unavailable {
		err = errPlaceKept
	}
	return nil, err
}

// causeOf gives a call that Stop has cancelled its error.
func (s *Service) causeOf(err error) error {
	if status.Code(err) == codes.Canceled && s.stopping.Err() != nil {
		return context.Cause(s.stopping)
	}
	return err
}

// afterCall returns work, which may use the call's credential when the call has ended, and must be run.
func (s *Service) afterCall(ctx context.Context, p *place, work func()) func() {
	_, release := s.Outlast(ctx, api.ScopeOf(p.key))
	return func() {
		defer release()
		work()
	}
}

type stepKey struct{}

// IsStep reports whether a call is one of the several that take a turn. It must not be given its
// caller's request identity, which can name only one write. The lease already makes taking a turn
// safe to repeat. The mark is not in the metadata, so no header can remove it or get round it.
func IsStep(ctx context.Context) bool { return ctx.Value(stepKey{}) != nil }

type outcomeKey struct{}

// NeedsOutcome reports whether a call is a write that may put a key in a line, which must be withdrawn if it does.
func NeedsOutcome(ctx context.Context) bool { return ctx.Value(outcomeKey{}) != nil }

// txn runs a transaction, and checks that the response answers it. That is not a given: under a request
// identity the store returns a kept result, and the caller chooses the identity.
func (s *Service) txn(ctx context.Context, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, err := s.kv.Txn(ctx, req)
	if err != nil {
		return nil, err
	}
	ran := req.Success
	if !resp.Succeeded && len(req.Compare) > 0 {
		ran = req.Failure
	}
	answers := func(op *pb.RequestOp, r *pb.ResponseOp) bool {
		return (op.GetRequestRange() != nil) == (r.GetResponseRange() != nil) &&
			(op.GetRequestPut() != nil) == (r.GetResponsePut() != nil)
	}
	if resp.Header == nil || !slices.EqualFunc(ran, resp.Responses, answers) {
		return nil, errBadResponse
	}
	s.revisionSeen.Store(resp.Header.Revision)
	return resp, nil
}

// join writes the key, which keeps its place if it has one, and reports whether it is first. A change after since may be a retry's.
func (s *Service) join(ctx context.Context, p *place, since int64) (_ *pb.ResponseHeader, first bool, _ error) {
	read := []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key})}
	resp, err := s.txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{hasProperty(p.key, api.UnchangedSince, since)}, Success: read, Failure: read})
	if err != nil {
		return nil, false, err
	}
	atFirst := found(resp, 0)
	p.gatedCall = p.newTicket()
	for tries := 0; ; tries++ {
		own, write := found(resp, 0), &pb.PutRequest{Key: p.key, Value: p.value, Lease: p.lease}
		if err := p.checkCaller(ctx, !resp.Succeeded); err != nil {
			return nil, false, err
		}
		if own.GetVersion() > 1 && (atFirst == nil || !bytes.Equal(own.Value, atFirst.Value)) {
			write.Value, write.IgnoreValue = nil, true // It has been given a newer value than this call's.
		}
		conditions := []*pb.Compare{modifiedAt(p.key, own.GetModRevision())}
		if own == nil && tries < strictJoins {
			conditions = append(conditions, hasProperty(p.key, api.UnchangedSince, resp.Header.Revision)) // A retry may lock, and unlock.
		}
		p.creates = own == nil
		if resp, first, err = s.writeIf(ctx, p, write, p.gatedCall, conditions...); err != nil || resp.Succeeded {
			return resp.GetHeader(), first, err
		}
	}
}

// writeIf writes the key and reports whether it is first, or else reads it.
func (s *Service) writeIf(ctx context.Context, p *place, write *pb.PutRequest, gatedCall int64, conditions ...*pb.Compare) (_ *pb.TxnResponse, first bool, _ error) {
	return s.write(ctx, p, &pb.TxnRequest{
		Compare: append(conditions, hasProperty(p.key, api.Contending, gatedCall)),
		Success: p.writeAndLook(write),
		Failure: []*pb.RequestOp{get(&pb.RangeRequest{Key: p.key, KeysOnly: write.IgnoreLease})}, // only a join needs the value
	})
}

// writeAndLook is the branch of a transaction that writes the key. The other must only read it.
func (p *place) writeAndLook(write *pb.PutRequest) []*pb.RequestOp {
	head := service.HeadOfLine(p.name)
	head.KeysOnly = true
	return []*pb.RequestOp{put(write), get(&pb.RangeRequest{Key: p.key, KeysOnly: true}), get(head)}
}

// write runs such a transaction, and reports whether the key that it wrote is first.
func (s *Service) write(ctx context.Context, p *place, req *pb.TxnRequest) (resp *pb.TxnResponse, first bool, err error) {
	joined := p.created != 0
	err = repeat(ctx, func() (again bool, err error) {
		resp, first, err = s.writeOnce(ctx, p, req)
		return joined && refused(err), err
	})
	return resp, first, err
}

func (s *Service) writeOnce(ctx context.Context, p *place, req *pb.TxnRequest) (_ *pb.TxnResponse, first bool, _ error) {
	answered := make(chan outcome, 1)
	go func() {
		// A write abandoned half-way could leave a key that nobody knows to withdraw.
		ctx, cancel := context.WithTimeout(context.WithValue(context.WithoutCancel(ctx), outcomeKey{}, true), outcomeWait)
		defer cancel()
		resp, err := s.txn(ctx, req)
		answered <- outcome{resp, err}
	}()
	select {
	case o := <-answered:
		return p.note(o)
	case <-time.After(writeTimeout):
		p.late = answered
		return p.note(outcome{err: rpctypes.ErrGRPCTimeout})
	}
}

// note is told the outcome of write's transaction.
func (p *place) note(o outcome) (_ *pb.TxnResponse, first bool, _ error) {
	resp, err := o.resp, o.err
	if p.doubted = unsettled(err); err != nil || len(resp.Responses) == 1 {
		return resp, false, err
	}
	if found(resp, 1) == nil {
		return nil, false, errBadResponse
	}
	p.created, p.written = found(resp, 1).GetCreateRevision(), resp.Header.Revision
	p.seenAt, p.deletion = p.written, nil
	first = found(resp, 2).GetCreateRevision() == p.created
	p.yields = !first || p.created == p.written
	p.claimed = first && p.created == p.written
	return resp, first, nil
}

// advance reports that the key is first, or else waits until that may have changed.
func (s *Service) advance(ctx context.Context, p *place) (_ *pb.ResponseHeader, first bool, _ error) {
	before := service.HeadOfLine(p.name)
	before.SortOrder, before.MaxCreateRevision, before.KeysOnly = pb.RangeRequest_DESCEND, p.created-1, true
	resp, err := s.step(ctx, &pb.TxnRequest{Success: append(readKey(p.key), get(before))})
	if err != nil {
		return nil, false, err
	}
	switch own, ahead := found(resp, 0), found(resp, 1); {
	case own.GetCreateRevision() != p.created:
		return s.rejoin(ctx, p)
	case ahead != nil:
		// Watching only the key just ahead wakes one waiter at a time.
		p.seenAt = resp.Header.Revision
		return nil, false, s.awaitDeletion(ctx, p, ahead.Key, p.key)
	case own.ModRevision != p.written:
		// This changes neither the value, which may have been proclaimed, nor a key that has been unlocked.
		resp, first, err = s.writeIf(ctx, p, &pb.PutRequest{Key: p.key, IgnoreValue: true, IgnoreLease: true}, noTicket, createdAt(p.key, p.created))
		p.claimed = first // A write without a ticket is a claim.
		return resp.GetHeader(), first, err
	}
	return resp.Header, true, nil
}

// awaitDeletion waits until one of some keys has been deleted since p.seenAt, or the history no longer says.
func (s *Service) awaitDeletion(ctx context.Context, p *place, keys ...[]byte) error {
	var watches []*pb.WatchCreateRequest
	for _, key := range keys {
		watches = append(watches, &pb.WatchCreateRequest{
			Key: key, StartRevision: p.seenAt + 1, PrevKv: bytes.Equal(key, p.key),
			Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
		})
	}
	err := s.watch(ctx, func(resp *pb.WatchResponse) bool {
		if bytes.Equal(resp.Events[0].Kv.Key, p.key) {
			p.deletion = resp.Events[0]
		}
		return false
	}, watches...)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil
	}
	return err
}

// unsettled reports whether an error is for want of an answer from the store.
func unsettled(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

// watch passes each response that has events to more, until that returns false.
func (s *Service) watch(ctx context.Context, more func(*pb.WatchResponse) bool, watches ...*pb.WatchCreateRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.watches.Watch(ctx)
	if err != nil {
		return err
	}
	for _, w := range watches {
		// Recv reports why a send failed.
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w}})
	}
	for {
		switch resp, err := stream.Recv(); {
		case err != nil:
			return err
		case resp.CompactRevision != 0:
			return rpctypes.ErrGRPCCompacted
		case resp.Canceled:
			return status.Error(codes.Unknown, resp.CancelReason)
		case resp.Header == nil || slices.ContainsFunc(resp.Events, func(e *mvccpb.Event) bool { return e.Kv == nil }):
			return errBadResponse
		case len(resp.Events) > 0 && !more(resp):
			return nil
		}
	}
}

// found returns the key that a transaction's i'th operation read, or nil.
func found(resp *pb.TxnResponse, i int) *mvccpb.KeyValue {
	if kvs := resp.Responses[i].GetResponseRange().GetKvs(); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

func createdAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
}

func modifiedAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func hasProperty(key []byte, property pb.Compare_CompareResult, number int64) *pb.Compare {
	c := modifiedAt(key, number)
	c.Result = property
	return c
}

func get(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

// readKey is a branch that reads a key without its value.
func readKey(key []byte) []*pb.RequestOp {
	return []*pb.RequestOp{get(&pb.RangeRequest{Key: key, KeysOnly: true})}
}

func put(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func remove(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}
