package etcdapi

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A client that only watches makes no call by which it could be tried, and so is never sent away. So a slow server ends a stream
// of etcd's Go client whose events pile up, as one that is cut off does. The client resumes at its next endpoint, or here.
//
// Invariants, which keep that harmless to a client with nowhere else:
//   - The connection stays.
//   - A stream is ended only if it is cheap to open again: it has few watches, and needs no login.
//   - One may come back once by chance. After that it is left alone for returnedRest.

const (
	// mostWatchesToMove is few because etcd's client creates them again one round trip at a time.
	mostWatchesToMove = 16
	returnedRest      = time.Minute
)

// A pileUp decides whether one stream should leave a slow server.
type pileUp struct {
	movable bool // it has no token, and no proxy that might bring it back on another connection
	began   time.Time
	watches int // created, less those cancelled
	found   bool
}

func (p *pileUp) count(r *pb.WatchRequest) {
	switch {
	case r.GetCreateRequest() != nil:
		p.watches++
	case r.GetCancelRequest() != nil:
		p.watches--
	}
}

// pilesUp reports whether the stream should leave. Once it should, it does for as long as the server is slow.
func (w *watches) pilesUp() bool {
	p := &w.pileUp
	switch {
	case !w.callGate.stance().dismisses():
		p.found = false
	case !p.found && p.movable && p.watches <= mostWatchesToMove:
		late := w.sink.holds(backlogStepBytes) || w.callGate.stance() == Distant && w.sink.holds(1)
		p.found = late && !w.steered.HasNoOtherEndpoint() && visitOf(w.steered).maySendOn(p.began)
	}
	return p.found
}

// sendings counts how often a connection's streams have lately been sent on. Those that were open together count once.
type sendings struct {
	count int
	last  time.Time
}

func (v *connState) maySendOn(began time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	sent := &v.sentOn
	switch {
	case time.Since(sent.last) >= returnedRest:
		sent.count = 0
	case began.Before(sent.last):
		return true
	case sent.count == deflections:
		return false
	}
	sent.count++
	sent.last = time.Now()
	return true
}

// wakeAll wakes the streams that have a backlog, which may otherwise sleep until their clients have read it.
func (b *backlogs) wakeAll() {
	for sink := range b.charged.Range {
		sink.(*watchSink).sender.Wake(poll.Background)
	}
}
