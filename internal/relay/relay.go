// Package relay holds clients' connections on the voters' behalf. It is a service.Backend that has
// no state worth keeping, and passes everything on over one connection to each voter,
// and a second for reads of many keys.
//
// A command keeps its client's identity and credential, so it is checked and run once by the voters,
// just as if it had come directly. Nothing is cached. Each command goes to the healthy voter with
// the fewest unanswered, and is sent again elsewhere if that one is judged slow or is lost.
//
// One goroutine, the loop, owns all the state. Each link has two more, to read and to write.
package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/queue"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
)

const (
	// inboxBytes limits what waits for the loop. Then voters are not read. Clients' calls and watch
	// requests count against their shares of doorBytes instead.
	inboxBytes = 64 << 20
	// overheadBytes is about what an event or a call costs in memory beyond its body.
	overheadBytes = 256
	tickEvery     = 100 * time.Millisecond
	refusalRest   = 100 * time.Millisecond
)

// Config says where the voters are.
type Config struct {
	Endpoints []string    // their client URLs; given a majority, the relay follows the members
	TLS       *tls.Config // for https, and for endpoints without a scheme
	Log       *slog.Logger
}

// A Relay is a service.Backend, once Run has been called.
type Relay struct {
	cfg               Config
	id                uint64 // stands for a member's ID in its notices
	inbox             *queue.Queue[event]
	published         atomic.Pointer[publishedStatus]
	running           sync.WaitGroup
	proven            proven
	room, renewalRoom *share.Limit

	// The loop's.
	now    time.Time
	lastID uint64 // of requests and streams
	routes
	door
	watches
}

// An event is a call, a frame from a voter, or something rarer to do.
type event struct {
	call *call

	link    *link
	kind    api.Kind
	message []byte

	do func()
}

type publishedStatus struct {
	*service.Status
	changed chan struct{}
}

// New returns a relay that is not yet serving.
func New(cfg Config) (*Relay, error) {
	r := &Relay{cfg: cfg, id: rand.Uint64() | 1, inbox: queue.New[event](inboxBytes), door: newDoor()}
	r.watches = newWatches(len(cfg.Endpoints))
	r.room, r.renewalRoom = share.NewLimit(doorBytes-renewalBytes), share.NewLimit(renewalBytes)
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("no endpoints")
	}
	for _, url := range cfg.Endpoints {
		v, err := newVoter(url, cfg.TLS)
		if err != nil {
			return nil, err
		}
		r.voters = append(r.voters, v)
	}
	r.publish()
	return r, nil
}

// Run is the loop. When ctx ends it answers what is outstanding, and returns.
func (r *Relay) Run(ctx context.Context) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	r.now = time.Now()
	r.tendLinks(ctx)
	var events []event
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			r.now = time.Now()
			r.tendLinks(ctx)
			r.tendFeeds()
			r.expireWaiting()
		case <-r.inbox.Ready():
			events = r.handle(events)
		}
		r.dispatch()
		r.flush()
	}
	r.inbox.Close()
	for _, v := range r.voters {
		r.drop(v, nil)
	}
	r.reroute()
	r.handle(events)
	r.dispatch()
	r.running.Wait()
}

func (r *Relay) handle(events []event) []event {
	r.now, r.chosen = time.Now(), nil
	events = r.inbox.Take(events)
	for _, e := range events {
		switch {
		case e.call != nil:
			e.call.takenAt = r.now
			r.lanes[e.call.lane].waiting.Push(e.call.Holder(), e.call)
		case e.link != nil:
			r.receive(e.link, e.kind, e.message)
		default:
			e.do()
		}
	}
	return events
}

var tooBusy = service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: refusalRest}

// Status implements service.Backend. It names no members and no verdicts: the relay's clients
// should neither leave it for the voters, nor all be told of a fault that it hides from them.
func (r *Relay) Status() (*service.Status, <-chan struct{}) {
	s := r.published.Load()
	return s.Status, s.changed
}

func (r *Relay) publish() {
	s := &service.Status{
		ClusterID: r.history.Cluster, HistoryID: r.history.ID, MemberID: r.id,
		Waiting: "this relay reaches no replica that is serving",
	}
	if l := r.bestInformed(); l != nil {
		n := l.notice
		s.AuthEnabled = n.AuthEnabled
		s.Serving, s.Waiting, s.Leader, s.Term, s.Applied, s.Commit = true, n.Waiting, n.Leader, n.Term, l.applied, l.applied
	}
	old := r.published.Load()
	if old != nil && old.Serving == s.Serving && old.Leader == s.Leader && old.Term == s.Term &&
		old.HistoryID == s.HistoryID {
		r.published.Store(&publishedStatus{s, old.changed})
		return
	}
	if r.published.Store(&publishedStatus{s, make(chan struct{})}); old != nil {
		close(old.changed)
	}
}

// AcceptRisk implements service.Backend.
func (r *Relay) AcceptRisk(context.Context) error {
	return status.Error(codes.FailedPrecondition, "steadyhand: this is a relay; ask the replicas themselves")
}

// credential is what to show a voter for a client. One that has none must not be taken for the
// relay, whose own certificate may name a user.
func (r *Relay) credential(presented []byte) []byte {
	if len(presented) == 0 && r.cfg.TLS != nil {
		return nobody
	}
	return presented
}

var nobody = api.Vouch("")
