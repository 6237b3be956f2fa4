package forward

import (
	"bytes"
	"errors"
	"math"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A stream is a client's watch stream, which outlives its sources. Only the Switch's Run moves it.
type stream struct {
	owner      *Switch
	sink       service.WatchSink
	credential []byte
	holder     share.Holder

	// The mutex is held while the sink or a source's stream is called. Neither blocks or calls back.
	mu      sync.Mutex
	leg     *leg       // nil once the stream has ended
	set     *streamSet // that it is in
	history uint64     // of its sources
	watches watches
	partial partial
	full    bool  // the sink is
	charged int64 // to the Switch's requestRoom
}

// A leg is a stream's time at one source, and that source's sink. What comes on any but the latest is dropped.
type leg struct {
	stream *stream
	source service.WatchStream
	began  time.Time
}

// A stream's places are good enough to leave with for handoverLasts after it has come to the relay.
const handoverLasts = 10 * time.Second

// OpenWatch is service.Backend's.
func (s *Switch) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	st := &stream{owner: s, sink: sink, credential: bytes.Clone(credential), holder: holder}
	st.mu.Lock()
	defer st.mu.Unlock()
	if to := s.ready.Load(); to != nil {
		st.open(to, &s.forwarded)
	} else {
		st.open(s.cfg.Replica, &s.local)
	}
	return st
}

// open needs st.mu.
func (st *stream) open(at Source, set *streamSet) {
	status, _ := at.Status()
	st.history = status.HistoryID
	st.leg = &leg{stream: st, began: time.Now()}
	st.leg.source = at.OpenWatch(st.leg, st.credential, st.holder)
	st.set = set
	set.add(st)
}

// shut needs st.mu.
func (st *stream) shut() {
	if st.leg != nil {
		st.leg.source.Close()
		st.leg = nil
		st.set.remove(st)
		st.charge(0)
	}
}

// end needs st.mu.
func (st *stream) end(err error) {
	if st.leg.Resumes() {
		st.sendAll(st.watches.partingNotices())
	}
	st.shut()
	st.sink.End(err)
}

// sendAll needs st.mu.
func (st *stream) sendAll(responses [][]byte) {
	for _, response := range responses {
		st.sink.Send(response, nil)
	}
}

func (st *stream) Request(r *pb.WatchRequest) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if r.GetProgressRequest() != nil && st.leavesBehind() {
		st.watches.leapToPlaces()
		st.end(api.ErrNotServing)
	}
	st.request(st.owner.withFloor(r))
}

// leavesBehind reports whether a stream that is leaving should wait no longer for its source's notice. It needs st.mu.
func (st *stream) leavesBehind() bool {
	if st.leg == nil || !st.leg.Leaving() || st.watches.fragmenting {
		return false
	}
	askedBefore := st.watches.owed > 0
	if st.set == &st.owner.local { // The replica ends a full stream by itself, unless another would lack its events.
		return askedBefore && !st.full
	}
	// The relay's notice would come behind all the events that the stream has yet to be sent.
	return (askedBefore || st.full) && time.Since(st.leg.began) < handoverLasts
}

// request needs st.mu.
func (st *stream) request(r *pb.WatchRequest) {
	if st.leg == nil {
		return
	}
	st.ask(st.watches.ask(r))
	st.sendAll(st.watches.takeReplies())
	if !st.charge(st.waitingBytes()) {
		st.end(api.ErrNotServing)
	}
}

// waitingBytes is what the stream's requests hold. It needs st.mu.
func (st *stream) waitingBytes() int64 { return st.watches.unansweredBytes + st.partial.deferredBytes }

// charge replaces what the stream has of the room for requests, and reports whether it could. It needs st.mu.
func (st *stream) charge(bytes int64) bool {
	switch more := bytes - st.charged; {
	case more < 0:
		st.owner.requestRoom.Release(st.holder, -more)
	case more > 0 && !st.owner.requestRoom.Take(st.holder, more):
		return false
	}
	st.charged = bytes
	return true
}

func (st *stream) dismiss() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.leg != nil {
		st.end(api.ErrNotServing)
	}
}

func (st *stream) Resume() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.full = false
	if st.leg != nil {
		st.leg.source.Resume()
	}
}

func (st *stream) Close() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.shut()
}

// moveTo gives the stream another source, or ends it if it cannot go on there unseen.
func (st *stream) moveTo(to Source, set *streamSet) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.leg == nil {
		return
	}
	status, _ := to.Status()
	if st.watches.anyCreated() && status.HistoryID != st.history {
		st.end(api.ErrNotServing)
		return
	}
	again, unanswered := st.watches.restart()
	st.shut()
	st.open(to, set)
	again = st.resendPartial(again)
	st.sendAll(st.watches.takeReplies())
	for _, r := range again {
		st.ask(r)
	}
	for _, r := range unanswered {
		st.request(r)
	}
}

// comeBack takes one step of a stream's return to the replica. It first asks the relay how far it has got.
// That waits while a response is resent, since the answer would not speak for the deferred watches.
func (st *stream) comeBack() {
	st.mu.Lock()
	ready := st.watches.knowsPlaces()
	if st.leg != nil && !ready && !st.partial.resent && st.watches.beginProbe() {
		st.leg.source.Request(watching.ProgressRequest)
	}
	st.mu.Unlock()
	if ready {
		st.moveTo(st.owner.cfg.Replica, &st.owner.local)
	}
}

// Track implements service.TrackingSink.
func (l *leg) Track(place *service.Place) {
	st := l.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.leg == l {
		st.watches.track(place)
	}
}

func (l *leg) Send(head, events []byte) (room bool) {
	st := l.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.leg != l {
		return true
	}
	id, response := feeds.ParseHead(head, events)
	if st.partial.resent && isNotice(response) { // The source lags, and its notice would pass for the last fragment.
		return true
	}
	if response.Created && !response.Canceled {
		head = st.watches.creationHead(id, response.Revision, head)
	}
	switch st.watches.take(id, response) {
	case hide:
		return true
	case giveUp:
		st.end(api.ErrNotServing) // Its client finds out why when it asks again.
		return true
	case show:
	}
	head, events, worthShowing := st.followFragments(id, response, head, events)
	if !worthShowing {
		return true
	}
	st.charge(st.waitingBytes())
	st.owner.floor.raise(response.Revision)
	room = st.sink.Send(head, events)
	st.full = !room
	st.sendAll(st.watches.takeReplies())
	return room
}

// End may be called before OpenWatch has returned, so it takes the mutex only on another goroutine.
func (l *leg) End(err error) {
	settle := func(to *runningRelay) { l.settle(err, to) }
	if !l.stream.owner.undecided.Force(settle) {
		go settle(nil)
	}
}

// settle ends the stream, unless the replica has ended it for being behind. The same review then moves it.
func (l *leg) settle(err error, to *runningRelay) {
	st := l.stream
	st.mu.Lock()
	defer st.mu.Unlock()
	moves := to != nil && st.set == &st.owner.local && errors.Is(err, api.ErrNotServing) && !l.Leaving()
	if st.leg == l && !moves {
		st.end(err)
	}
}

// Resumes implements service.ResumingSink.
func (l *leg) Resumes() bool {
	sink, ok := l.stream.sink.(service.ResumingSink)
	return ok && sink.Resumes()
}

// Sender is for service.SenderOf.
func (l *leg) Sender() service.Sender { return *service.SenderOf(l.stream.sink) }

// Leaving implements service.ResumingSink.
func (l *leg) Leaving() bool {
	sink, ok := l.stream.sink.(service.ResumingSink)
	return ok && sink.Leaving()
}

// A streamSet has the streams of one side.
type streamSet struct {
	mu      sync.Mutex
	streams map[*stream]struct{}
}

const everyStream = math.MaxInt

func (s *streamSet) add(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams == nil {
		s.streams = map[*stream]struct{}{}
	}
	s.streams[st] = struct{}{}
}

func (s *streamSet) remove(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.streams, st)
}

// some returns up to so many, which are not the same each time.
func (s *streamSet) some(most int) (streams []*stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for st := range s.streams {
		if len(streams) == most {
			break
		}
		streams = append(streams, st)
	}
	return streams
}
