package etcdapi

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// watches is the h2.Handler of a Watch stream.
//
// Invariants:
//   - Responses go to the transport in the sink's order, and one batch at a time unless the stream is ending.
//   - Requests are read only while the sink has room.
//   - It has a timer only while there is a reason to leave.
type watches struct {
	*generation
	stream     duplex
	steered    *h2.Stream          // see steerable
	ctx        context.Context     // has the credential
	release    func()              // of its token
	source     service.WatchStream // nil until the first step
	leaderLost <-chan struct{}
	sink       watchSink
	departure  departure
	pileUp     pileUp
	timer      *time.Timer
	began      time.Duration // by the usher's clock
	lent       int           // the size of the batch that the transport has
	rest       time.Duration // before it ends; see secondChance

	// A client that is not steered is sent on once it is told that NotSlowService fails. It may open the stream here again, and then stays.
	conn         *connState // nil for a local caller
	failedChecks uint32     // conn's, when the stream began

	ending       bool // it does nothing more
	requested    bool // the client has sent something
	fromRevision bool // a watch has named its first, as one does that resumes
	cameExpired  bool // its token had expired, and it was not readmitted
}

// startWatches does not block.
func (g *generation) startWatches(s *h2.Stream) {
	defer g.contain(s.Finish)
	ctx := g.pinStream(s.Values(), s, false)
	expired, refused := g.expiredToken(ctx) != "", service.IsBadToken(g.credentialOf(ctx))
	w := g.newWatches(ctx, s)
	w.steered, w.sink.resumes, w.cameExpired = steerable(s), s.EtcdClient(), expired && refused
	w.conn = visitOf(s)
	w.failedChecks = w.conn.failedChecks.Load()
	w.departure = newDeparture(w.began, expired && !refused)
	w.pileUp = pileUp{movable: tokenOf(ctx) == "" && !s.Proxied(), began: time.Now()}
	w.release = service.HoldToken(g.backend, g.credentialOf(ctx))
	s.Handle(w)
}

// watch serves a local caller.
func (g *generation) watch(stream grpc.ServerStream) error {
	d := newLocalDuplex(stream)
	return g.serveLocally(stream.Context(), d, g.newWatches(stream.Context(), d))
}

func (g *generation) newWatches(ctx context.Context, stream duplex) *watches {
	return &watches{
		generation: g, stream: stream, ctx: ctx, release: func() {}, leaderLost: g.streamLeader.lostFor(ctx), began: g.callGate.now(),
		sink: watchSink{backlogs: g.backlogs, holder: g.holderOf(ctx), sender: stream, ctx: ctx},
	}
}

func (w *watches) Close() {
	defer w.contain(w.stream.Finish)
	if w.timer != nil {
		w.timer.Stop()
	}
	w.release()
	w.sink.close()
	if w.source != nil {
		w.source.Close()
	}
}

func (w *watches) Step() {
	defer w.contain(w.stream.Finish)
	if w.ending {
		return
	}
	if err := w.advance(); err != nil {
		w.finish(err)
	}
}

// advance returns why the stream ends, if it does.
func (w *watches) advance() error {
	if w.source == nil {
		if err := w.admitBy(w.ctx, w.streamLeader); err != nil {
			return err
		}
		w.source = w.backend.OpenWatch(&w.sink, w.credentialOf(w.ctx), w.sink.holder)
	}
	if err := w.considerLeaving(); err != nil {
		return err
	}
	return w.exchange()
}

// exchange passes on responses and requests.
func (w *watches) exchange() error {
	resume := w.settleLoan()
	if w.lent == 0 || w.sink.hasEnded() {
		if err := w.lendQueued(); err != nil {
			return err
		}
		resume = w.settleLoan() || resume
	}
	// Requests come first, since the backend may fill the sink again at once.
	err := w.read()
	if resume {
		w.source.Resume()
	}
	return err
}

// settleLoan releases the batch that was lent if it has gone, and reports whether that made room in a full sink.
func (w *watches) settleLoan() (resume bool) {
	if w.lent == 0 || !w.stream.Drained() {
		return false
	}
	sent := w.lent
	w.lent = 0
	return w.sink.release(sent)
}

func (w *watches) lendQueued() error {
	batch, end := w.sink.take()
	for _, r := range batch {
		if r.refusesToken() && w.mayLogInAgain() {
			return errTryElsewhere
		}
		w.stream.Lend(w.withHeader(r.head, r.events)...)
		w.lent += r.size()
		if w.sink.Leaving() && r.isProgress() {
			return errTryElsewhere
		}
	}
	return end
}

// mayLogInAgain reports whether the stream should end in place of refusing its token, so that its client logs in and resumes.
func (w *watches) mayLogInAgain() bool {
	if isUnconfirmed(w.ctx) || (w.cameExpired && w.fromRevision) {
		if rest, given := secondChance(w.steered); given {
			w.rest = rest
			return true
		}
	}
	return w.outlivedReceipts(w.ctx)
}

func (w *watches) read() error {
	for !w.sink.isFull() {
		data, found, err := w.stream.Poll()
		if errors.Is(err, io.EOF) { // As in etcd, watches go on after a half-close.
			return nil
		}
		if !found {
			return err
		}
		req := new(pb.WatchRequest)
		if err := decodeRequest(data, req); err != nil {
			return err
		}
		w.requested = true
		w.fromRevision = w.fromRevision || req.GetCreateRequest().GetStartRevision() > 0
		w.pileUp.count(req)
		w.source.Request(w.checkExpiry(req))
		w.stream.Keep(0) // The backend counts it now.
	}
	return nil
}

// checkExpiry returns the request to pass on. Once the stream's JWT has expired it creates no watch, as in etcd,
// unless its place (see readmit.go) has watched the same range in time, or it is a step of a lock.
func (w *watches) checkExpiry(req *pb.WatchRequest) *pb.WatchRequest {
	create, credential := req.GetCreateRequest(), w.credentialOf(w.ctx)
	if token, _ := api.ParseToken(credential); create == nil || !token.IsJWT() || isLasting(w.ctx) {
		return req
	}
	kind, scope := streamKind{token: string(credential)}, api.ScopeOfWatch(create.Key, create.RangeEnd)
	switch expired := service.IsExpiredJWT(credential); {
	case expired && (w.steered == nil || !visitOf(w.steered).places.hasWatched(kind, scope)):
		return service.RefuseExpiredWatch(w.backend, req)
	case !expired && w.steered != nil:
		visitOf(w.steered).places.noteWatch(kind, scope)
	}
	return req
}

// considerLeaving returns an error if the stream must end now, for the server's sake.
func (w *watches) considerLeaving() error {
	retired := w.isRetired()
	switch {
	case isClosed(w.leaderLost):
		return rpctypes.ErrGRPCNoLeader
	case w.steered != nil:
		cutOff := w.callGate.stance() == CutOff
		return w.depart(reasons{retired: retired, dismissed: w.steered.Dismissed(), cutOff: cutOff, pilesUp: w.pilesUp()})
	case retired, w.conn != nil && w.conn.failedChecks.Load() != w.failedChecks:
		return errTryElsewhere
	}
	return nil
}

func (w *watches) depart(why reasons) error {
	if why == (reasons{}) && !w.sink.Leaving() {
		return nil
	}
	plan := w.departure.review(w.callGate.now(), why)
	if plan.overdue {
		return errTryElsewhere
	}
	w.sink.leaving.Store(plan.leaving)
	if plan.ask {
		w.source.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}})
	}
	switch {
	case plan.reviewIn == 0:
	case w.timer == nil:
		w.timer = time.AfterFunc(plan.reviewIn, func() { w.stream.Wake(poll.Background) })
	default:
		w.timer.Reset(plan.reviewIn)
	}
	return nil
}

// finish does not block.
func (w *watches) finish(err error) {
	w.ending = true
	age := w.callGate.now() - w.began
	if w.steered == nil || (w.requested && age >= shortestStream && w.rest == 0) {
		w.stream.Finish(err)
		return
	}
	began := time.Now().Add(-age)
	time.AfterFunc(w.rest, func() { endWatches(w.steered, began, err) })
}

// endWatches lets etcd's Go client send its first requests. If gRPC is repeating the stream, and finds it ended
// as it sends them again, it reports io.EOF in place of err, and the client gives up its watches.
func endWatches(s *h2.Stream, began time.Time, err error) {
	if s.EtcdClient() {
		young := time.Since(began) < shortestStream
		if s.AwaitRequest(shortestStream); young {
			s.AwaitReplay()
		}
	}
	s.Finish(err)
}
