package etcdapi

import (
	"context"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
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
)

type watchResponse struct{ head, events []byte }

func (r watchResponse) size() int { return len(r.head) + len(r.events) + responseOverheadBytes }

// notice returns r decoded, or nil if it has events. It decodes none of those.
func (r watchResponse) notice() *pb.WatchResponse {
	if len(r.events) > 0 || mayHave(r.head, etcdfield.WatchEvents) {
		return nil
	}
	resp := new(pb.WatchResponse)
	if proto.Unmarshal(r.head, resp) != nil {
		return nil
	}
	return resp
}

// isProgress reports whether r says how far all of its stream's watches have got.
func (r watchResponse) isProgress() bool {
	resp := r.notice()
	return resp.GetWatchId() == api.WholeStream && !resp.Created && !resp.Canceled
}

func (r watchResponse) refusesToken() bool {
	return mayHave(r.head, etcdfield.WatchReason) && r.notice().GetCancelReason() == rpctypes.ErrGRPCInvalidAuthToken.Error()
}

// backlogs is what a server's sinks share.
type backlogs struct {
	limit   *share.Limit
	charged sync.Map // the keys are the *watchSink that hold some of it
}

// A watchSink is the queue between the backend's loop and one stream's sender.
//
// Invariants:
//   - A response counts from Send until it is released, which is when it has all but been written. It counts against the
//     backlogs or, if it filled the sink, against the backend's limit on events, which ends streams that are not read.
//   - A sink that is full holds something, so a release will follow.
type watchSink struct {
	backlogs *backlogs
	holder   share.Holder
	sender   interface{ Wake(poll.Urgency) }
	resumes  bool
	ctx      context.Context // the stream's
	leaving  atomic.Bool

	mu      sync.Mutex
	queue   []watchResponse
	bytes   int // queued, or taken and not yet released
	charged int // to the backlogs
	full    bool
	end     error
}

// Sender is for service.SenderOf.
func (s *watchSink) Sender() service.Sender { return senderOf(s.ctx) }

func (s *watchSink) Resumes() bool { return s.resumes }
func (s *watchSink) Leaving() bool { return s.leaving.Load() }

func (s *watchSink) Send(head, events []byte) (room bool) {
	r := watchResponse{head, events}
	s.mu.Lock()
	if s.end == nil {
		s.queue = append(s.queue, r)
		s.bytes += r.size()
	}
	shared := s.settle()
	s.full = s.full || s.bytes > maxWatchBacklogBytes || !shared
	room = !s.full
	urgency := s.urgency()
	s.mu.Unlock()
	s.sender.Wake(urgency)
	return room
}

// urgency paces no stream that would fall behind for it, or that waits to leave. It needs s.mu.
func (s *watchSink) urgency() poll.Urgency {
	pilingUp := len(s.queue) > 1 && s.bytes >= backlogStepBytes
	if pilingUp || s.full || s.Leaving() {
		return poll.Background
	}
	return poll.Paced
}

func (s *watchSink) End(err error) {
	s.mu.Lock()
	if s.end == nil {
		s.end = err
	}
	s.mu.Unlock()
	s.sender.Wake(poll.Background)
}

// settle charges the backlog to the holder, and reports whether there was room. It needs s.mu.
func (s *watchSink) settle() bool {
	due := min(s.bytes, maxWatchBacklogBytes) / backlogStepBytes * backlogStepBytes
	switch change := int64(due - s.charged); {
	case change == 0:
		return true
	case change < 0:
		s.backlogs.limit.Release(s.holder, -change)
	case !s.backlogs.limit.Take(s.holder, change):
		return false
	}
	if s.charged == 0 {
		s.backlogs.charged.Store(s, nil)
	} else if due == 0 {
		s.backlogs.charged.Delete(s)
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

// release accounts for so many bytes that have been sent, and reports whether that made room in a full sink.
func (s *watchSink) release(bytes int) (resume bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= bytes
	shared := s.settle()
	if !s.full || s.bytes > maxWatchBacklogBytes/2 || !shared {
		return false
	}
	s.full = false
	return true
}

func (s *watchSink) isFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full
}

func (s *watchSink) holds(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes >= bytes
}

func (s *watchSink) hasEnded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end != nil
}
