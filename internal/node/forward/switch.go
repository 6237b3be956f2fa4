// Package forward lets a replica that is behind answer its clients from its peers. A Switch stands between the server of
// etcd's API and the replica. While the replica is behind it runs a relay, and sends calls and watches there.
// Writes and renewals go there sooner, while it only lags, and so do linearizable reads if it is starved of CPU.
//
// Invariants:
//   - A write goes to one side only, unless that has refused it, which says that it went no further, or both copies have one identity.
//   - Each call is answered once. Only reads and renewals are taken back from a replica that has not answered.
//   - A watch stream has one source at a time, and each goes on from where the last had got to, in the same history.
//   - A serializable read, and the start of a watch from now, are no older than any answer or event given before they began.
//   - A credential is passed on as it came, and the replica that answers judges it.
package forward

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// connectWait is how long calls wait for the relay to find a peer that has a leader.
	connectWait = 3 * time.Second
	// A relay is kept for relayLinger after its last use, which is longer than it works on a call.
	relayLinger = time.Minute
	// reviewEvery is how often a Switch that has a relay looks at it.
	reviewEvery = 10 * time.Millisecond
	// returnsAReview paces the streams that come back to the replica.
	returnsAReview = 100
)

// A Source answers calls and watches, as a service.Backend does.
type Source interface {
	Submit(*service.Call)
	OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream
	Status() (*service.Status, <-chan struct{})
}

// A Replica is the local source.
type Replica interface {
	Source
	FreshStatus(context.Context) *service.Status
}

// A Relay is the way to the peers.
type Relay interface {
	Source
	Run(context.Context)
	SetEndpoints([]string)
}

// Config is what a Switch needs.
type Config struct {
	Replica  Replica
	Peers    func() []string // their addresses
	NewRelay func(peers []string) (Relay, error)
	Log      *slog.Logger
	// WatchRequestBytes limits the requests that are kept until a source answers them. Beyond its share a stream ends.
	WatchRequestBytes int
}

// A Switch chooses the source for each call and stream. Its methods are safe for concurrent use.
type Switch struct {
	cfg           Config
	ready         atomic.Pointer[runningRelay] // nil unless the replica is behind, and the relay can serve
	peersUnusable atomic.Bool
	lagging       atomic.Bool
	starved       atomic.Bool
	diverted      atomic.Pointer[runningRelay] // nil unless the replica lags, and the relay can serve
	lagChanged    chan struct{}
	// undecided has the calls and streams that wait for a source. The servers limit those.
	undecided *queue.Queue[waiter]

	floor            floor
	calls            localCalls
	renewer          uint64        // the session of the renewals that it names
	renewals         atomic.Uint64 // how many it has
	lender           *lender
	local, forwarded streamSet
	requestRoom      *share.Limit

	// Run's.
	relay    *runningRelay
	neededAt time.Time // when the relay last was
	usableAt time.Time // when the replica or the relay last was
	relays   sync.WaitGroup
}

// A waiter is given the relay, or nil if it is not to be forwarded.
type waiter func(*runningRelay)

type runningRelay struct {
	Relay
	stop context.CancelFunc
}

// New returns a Switch, which must be Run.
func New(cfg Config) *Switch {
	return &Switch{
		cfg: cfg, lagChanged: make(chan struct{}, 1), undecided: queue.New[waiter](1),
		lender: newLender(), renewer: rand.Uint64() | 1, requestRoom: share.NewLimit(int64(cfg.WatchRequestBytes)),
	}
}

// PeersUnusable reports whether the replica is behind, and its peers have proved of no use.
func (s *Switch) PeersUnusable() bool { return s.peersUnusable.Load() }

// DivertWrites says whether the replica lags. New writes, and renewals, then go to the peers, unless those cannot serve yet. It does not block.
func (s *Switch) DivertWrites(lagging bool) {
	if s.lagging.Swap(lagging) != lagging {
		select {
		case s.lagChanged <- struct{}{}:
		default:
		}
	}
}

// DivertReads says whether linearizable reads go where the writes do. They do not unless the replica is starved,
// since their answers would only add to what a narrow link has to carry.
func (s *Switch) DivertReads(starved bool) { s.starved.Store(starved) }

// Run follows the replica's status until ctx ends.
func (s *Switch) Run(ctx context.Context) {
	defer s.relays.Wait()
	var waiters []waiter
	for ctx.Err() == nil {
		arrived := s.undecided.Take(nil)
		if known, _ := s.cfg.Replica.Status(); len(arrived) > 0 && known.Serving && !known.Behind {
			s.cfg.Replica.FreshStatus(ctx) // A replica refuses before it publishes why.
		}
		status, changed := s.cfg.Replica.Status()
		waiters = s.review(ctx, status, append(waiters, arrived...))
		var again <-chan time.Time
		if s.relay != nil || status.Behind {
			again = time.After(reviewEvery)
		}
		select {
		case <-changed:
		case <-again:
		case <-s.lagChanged:
		case <-s.undecided.Ready():
		case <-ctx.Done():
		}
		if !status.Behind {
			s.usableAt = time.Now()
		}
	}
	s.ready.Store(nil)
	s.diverted.Store(nil)
	s.undecided.Close()
	for _, decide := range append(waiters, s.undecided.Take(nil)...) {
		decide(nil)
	}
}

// review puts calls and streams where they belong, and returns those that must go on waiting.
func (s *Switch) review(ctx context.Context, status *service.Status, waiters []waiter) []waiter {
	lagging := s.lagging.Load() && status.Serving
	s.tendRelay(ctx, status.Behind || lagging)
	if lagging && s.relay != nil && s.relay.canServe() {
		s.diverted.Store(s.relay)
		s.calls.hedge(s.relay)
		s.calls.divertWaiting(s.relay)
	} else {
		s.diverted.Store(nil)
	}
	var to *runningRelay
	if status.Behind && s.relay != nil && s.relay.canServe() {
		to, s.usableAt = s.relay, time.Now()
	}
	unserved := status.Behind && to == nil
	s.peersUnusable.Store(unserved && time.Since(s.usableAt) >= connectWait)
	s.announce(to)
	if unserved && !s.PeersUnusable() {
		return waiters
	}
	for _, decide := range waiters {
		decide(to)
	}
	switch {
	case to != nil:
		s.calls.hedge(to)
		s.calls.takeBack(to)
		for _, st := range s.local.some(everyStream) {
			st.moveTo(to, &s.forwarded)
		}
	case status.Serving && !status.Behind:
		for _, st := range s.forwarded.some(returnsAReview) {
			st.comeBack()
		}
	case !status.Behind: // It has left service for another reason, and has ended its own streams.
		for _, st := range s.forwarded.some(everyStream) {
			st.dismiss()
		}
	}
	return nil
}

func (s *Switch) announce(to *runningRelay) {
	switch was := s.ready.Swap(to); {
	case was == nil && to != nil:
		s.cfg.Log.Warn("this replica is behind, and is forwarding its clients' calls and watches to the others")
	case was != nil && to == nil:
		s.cfg.Log.Info("no longer forwarding clients' calls")
	}
}

// tendRelay keeps a relay running for as long as it is needed.
func (s *Switch) tendRelay(ctx context.Context, behind bool) {
	if behind || len(s.forwarded.some(1)) > 0 {
		s.neededAt = time.Now()
	}
	switch {
	case s.relay != nil && time.Since(s.neededAt) >= relayLinger:
		s.relay.stop()
		s.relay = nil
	case s.relay != nil:
		s.relay.SetEndpoints(s.cfg.Peers())
	case behind:
		relay, err := s.cfg.NewRelay(s.cfg.Peers())
		if err != nil {
			return // There is no peer, so PeersUnusable soon holds.
		}
		ctx, stop := context.WithCancel(ctx)
		s.relay = &runningRelay{relay, stop}
		s.relays.Go(func() { relay.Run(ctx) })
	}
}

func (r *runningRelay) canServe() bool {
	status, _ := r.Status()
	return status.Serving && !status.CutOff
}

// await has Run decide. It does not block.
func (s *Switch) await(decide waiter) {
	if !s.undecided.Force(decide) {
		decide(nil)
	}
}
