package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// maxWatchBacklogBytes bounds a stream's unsent responses, give or take the last one.
	// Beyond it the stream's watches fall behind, to catch up from history later, and its
	// requests are not read.
	maxWatchBacklogBytes = 512 << 10
	// backlogStepBytes is the unit in which a backlog is charged to its caller's share. A stream whose
	// caller has none left falls behind sooner, but can always have one step.
	backlogStepBytes = 16 << 10
	// responseOverheadBytes is charged for each response's place in the queue.
	responseOverheadBytes = 64
	// noticeWait is how long a server that sheds waits to tell a stream how far it has got.
	noticeWait = closeGrace / 2
	// endWait is how long a full stream that has been ended may go on sending its backlog, which the backend no longer counts.
	endWait = time.Second
)

func (g *generation) watch(stream grpc.ServerStream) error {
	ctx := stream.Context()
	leaderLost, unconfirmed := g.streamLeader.lostFor(ctx), isUnconfirmed(ctx)
	expired := expiredToken(ctx) != ""
	readmitted := expired && !service.IsBadToken(credentialOf(ctx))
	sink := &watchSink{wake: make(chan struct{}, 1), limit: g.backlogs, holder: g.holderOf(ctx), resumes: movable(ctx)}
	sink.remote, sink.stays = watchStreamOf(ctx), stays(ctx)
	defer sink.close()
	g.sinks.Store(sink, nil)
	defer g.sinks.Delete(sink)
	requests := &watchRequests{stream: g.backend.OpenWatch(sink, credentialOf(ctx), sink.holder)}
	defer requests.close()
	go func() {
		defer g.contain(sink.End)
		requests.read(stream, sink)
	}()

	leaving := departure{usher: g.usher, sink: sink, retired: g.retired}
	if s := movableStream(ctx); s != nil {
		leaving.dismissed, leaving.again = s.Dismissed(), time.After(shortestStream)
	}
	if readmitted {
		leaving.again = nil // No other server would have it, so it stays at one that is cut off.
	}
	for {
		select {
		case <-sink.wake:
		case <-leaving.retired:
			if sink.paused.Swap(false) { // It stays until the backend ends it, or the server closes.
				leaving.retired = g.ctx.Done()
				continue
			}
			if !movable(ctx) {
				return errTryElsewhere
			}
			leaving.retired, leaving.overdue = nil, time.After(noticeWait)
			leaving.begin(requests)
		case <-leaving.overdue:
			return errTryElsewhere
		case <-leaving.again:
			leaving.reconsider(movableStream(ctx))
		case <-leaving.cutOff:
			leaving.begin(requests)
		case <-leaving.dismissed:
			leaving.begin(requests)
		case <-leaderLost:
			return rpctypes.ErrGRPCNoLeader
		case <-ctx.Done():
			return contextError(ctx)
		}
		batch, end := sink.take()
		for _, r := range batch {
			if (unconfirmed || expired && !readmitted && requests.fromRevision.Load()) && r.refusesToken() && restsForLogin(ctx) {
				return errTryElsewhere
			}
			if r.refusesToken() && outlivedReceipts(ctx) {
				return errTryElsewhere // Its client logs in again, and resumes.
			}
			if err := sink.deliver(stream, g.withHeader(r.head, r.events)); err != nil {
				return err
			}
			if leaving.asked && r.isProgress() {
				return errTryElsewhere
			}
		}
		if end != nil {
			return end
		}
		if sink.release(batch) {
			requests.stream.Resume()
		}
	}
}

// restsForLogin reports whether the stream has a secondChance, and if so waits out its rest.
func restsForLogin(ctx context.Context) bool {
	rest, given := secondChance(watchStreamOf(ctx))
	if given {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
	return given
}

// A departure moves a watch stream of etcd's Go client to another replica. That client resumes each watch after the last revision
// that it has heard of, which for a quiet one may have been compacted long ago. So the stream ends only behind a progress notice.
type departure struct {
	usher                      *usher
	sink                       *watchSink
	retired, cutOff, dismissed <-chan struct{}
	again, overdue             <-chan time.Time
	asked                      bool
}

// begin asks for the notice. There is none while the stream has no watch, or one that lags.
func (d *departure) begin(requests *watchRequests) {
	d.asked, d.cutOff, d.dismissed, d.again = true, nil, nil, time.After(shortestStream)
	d.sink.leaving.Store(true)
	requests.pass(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}})
}

// reconsider lets the stream stay, unless there is still a reason to leave, or until there is one.
func (d *departure) reconsider(s *h2.Stream) {
	d.asked, d.cutOff, d.dismissed = d.overdue != nil, d.usher.isCutOff(), s.Dismissed()
	d.sink.leaving.Store(d.asked)
}

// watchRequests passes requests to the backend. Its reader can outlive the handler, and must
// not use the stream after that has closed it.
type watchRequests struct {
	stream       service.WatchStream
	fromRevision atomic.Bool // a watch has named its first, as one does that resumes

	mu     sync.Mutex
	closed bool
}

func (w *watchRequests) read(from grpc.ServerStream, sink *watchSink) {
	for {
		req := new(pb.WatchRequest)
		if err := from.RecvMsg(req); err != nil {
			// As in etcd, watches go on after a half-close.
			if !errors.Is(err, io.EOF) {
				sink.End(err)
			}
			return
		}
		if room := sink.room(); room != nil {
			select {
			case <-room:
			case <-from.Context().Done():
				return
			}
		}
		if req.GetCreateRequest().GetStartRevision() > 0 {
			w.fromRevision.Store(true)
		}
		w.pass(req)
	}
}

func (w *watchRequests) pass(req *pb.WatchRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.closed {
		w.stream.Request(req)
	}
}

func (w *watchRequests) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed = true
	w.stream.Close()
}

type watchResponse struct{ head, events []byte }

func (r watchResponse) size() int { return len(r.head) + len(r.events) + responseOverheadBytes }

// isProgress reports whether r says how far all of its stream's watches have got.
func (r watchResponse) isProgress() bool {
	const wholeStream = -1
	var resp pb.WatchResponse
	return len(r.events) == 0 && proto.Unmarshal(r.head, &resp) == nil && resp.WatchId == wholeStream && !resp.Created && !resp.Canceled
}

func (r watchResponse) refusesToken() bool {
	var resp pb.WatchResponse
	return len(r.events) == 0 && proto.Unmarshal(r.head, &resp) == nil && resp.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error()
}

// A watchSink is the queue between the replica's loop and one stream's sender.
type watchSink struct {
	wake    chan struct{}
	limit   *share.Limit
	holder  share.Holder
	remote  *h2.Stream // may be nil
	resumes bool
	leaving atomic.Bool
	stays   bool
	paused  atomic.Bool

	mu      sync.Mutex
	queue   []watchResponse
	bytes   int           // queued, or taken and not yet released
	full    chan struct{} // not nil while over the limit; closed when there is room again
	end     error
	charged int // to the limit
}

func (s *watchSink) Resumes() bool { return s.resumes }
func (s *watchSink) Leaving() bool { return s.leaving.Load() }

func (s *watchSink) Pause() bool {
	s.paused.Store(s.stays)
	return s.stays
}

func (s *watchSink) Send(head, events []byte) (room bool) {
	r := watchResponse{head, events}
	s.mu.Lock()
	if s.end == nil {
		s.queue = append(s.queue, r)
		s.bytes += r.size()
	}
	shared := s.settle()
	if (s.bytes > maxWatchBacklogBytes || !shared) && s.full == nil {
		s.full = make(chan struct{})
	}
	room = s.full == nil
	s.mu.Unlock()
	signal(s.wake)
	return room
}

func (s *watchSink) End(err error) {
	s.mu.Lock()
	if s.end == nil {
		if s.end = err; s.full != nil && s.remote != nil {
			time.AfterFunc(endWait, func() { s.remote.Interrupt(err) })
		}
	}
	s.mu.Unlock()
	signal(s.wake)
}

// deliver sends a response that has been taken. Until its release it counts against the backlogs or, if it
// filled the sink, against the backend's limit on events, which ends streams that are not read.
func (s *watchSink) deliver(stream grpc.ServerStream, response encoded) error {
	if s.remote != nil {
		return s.remote.Lend(response...)
	}
	return stream.SendMsg(response)
}

// settle charges the backlog to the holder, and reports whether there was room. It needs s.mu.
func (s *watchSink) settle() bool {
	due := min(s.bytes, maxWatchBacklogBytes) / backlogStepBytes * backlogStepBytes
	switch change := int64(due - s.charged); {
	case change < 0:
		s.limit.Release(s.holder, -change)
	case change > 0 && !s.limit.Take(s.holder, change):
		return false
	}
	s.charged = due
	return true
}

// close drops the backlog, and whatever the backend still sends.
func (s *watchSink) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end, s.queue, s.bytes = errCallerLeft, nil, 0
	s.settle()
}

// take returns the queued responses, and the error that follows them if the stream has ended.
func (s *watchSink) take() (batch []watchResponse, end error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch, s.queue = s.queue, nil
	return batch, s.end
}

// release accounts for a batch that has been sent, and reports whether that made room in a
// full sink.
func (s *watchSink) release(batch []watchResponse) (resume bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range batch {
		s.bytes -= r.size()
	}
	shared := s.settle()
	if s.full == nil || s.bytes > maxWatchBacklogBytes/2 || !shared {
		return false
	}
	close(s.full)
	s.full = nil
	return true
}

// room returns nil if the sink has room, or else a channel that is closed when it does.
func (s *watchSink) room() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full
}
