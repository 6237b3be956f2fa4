// Package relay holds clients' connections on the voters' behalf. It is a service.Backend that has
// no state worth keeping, and passes everything on over one connection to each voter,
// and a second for reads of many keys.
//
// A command keeps its client's identity and credential, so it is checked and run once by the voters,
// just as if it had come directly. Nothing is cached. Package routing says which voter gets each
// command, and when another gets a copy.
//
// One goroutine, the loop, owns all the state. Each link has two more, to read and to write.
package relay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
	"github.com/quarrystone/steadyhand/internal/relay/renewals"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// inboxBytes limits what waits for the loop. Then voters are not read. Clients' calls and watch
	// requests count against their shares of other limits instead.
	inboxBytes = 64 << 20
	tickEvery  = 100 * time.Millisecond
	// pausedAfter is how late a tick must be to show that the process was not running.
	pausedAfter = 500 * time.Millisecond
)

// Config says where the voters are.
type Config struct {
	// Idle, unless it is nil, is stepped by the relay.
	Idle *idle.Gate

	Endpoints []string     // their client URLs; given a majority, the relay follows the members
	TLS       *secure.Keys // for https, and for endpoints without a scheme
	Log       *slog.Logger
	Zone      string // its own, whose voters it prefers; it may be empty
	// ClientTLS, unless nil, is what the relay's own clients are checked by. It is given the voters' revocation lists.
	ClientTLS *secure.Keys
	// Sidecar says that the relay runs beside its clients, and is their only endpoint; see sidecar.go.
	Sidecar bool
	// ClientURLs are where a sidecar's clients reach it.
	ClientURLs []string
	// LendCertificate lets a client without a credential act as the user that the relay's own certificate names.
	LendCertificate bool
	// RequestBytes is the largest request. Zero leaves the default.
	RequestBytes int
	// UnreadBytes and WatchBytes, unless zero, lower the limits on events that clients leave unread, and on their watches.
	UnreadBytes, WatchBytes int
	// AnswerBytes, unless zero, is the largest answer that is passed on. AwaitHeap must then report, after a short wait
	// at most, whether the heap has room for a large one.
	AnswerBytes int
	AwaitHeap   func(answerBytes int) bool
	// Greet, unless nil, prepares each new connection in place of TLS. The endpoints are then not client URLs, so the
	// relay does not follow the members; see SetEndpoints.
	Greet func(ctx context.Context, socket net.Conn, address string) (net.Conn, error)
}

// A Relay is a service.Backend, once Run has been called.
type Relay struct {
	cfg               Config
	id                uint64 // stands for a member's ID in its notices
	inbox             *queue.Queue[event]
	published         atomic.Pointer[publishedStatus]
	heardMembers      atomic.Pointer[[]*api.Member] // in the latest notice that had any
	running           sync.WaitGroup
	allocating        sync.Mutex // see awaitBuffer
	proven            proven
	tally             tally
	room, renewalRoom *share.Limit
	renewals          *renewals.Gatherer
	isBypass          bool

	// The loop's.
	ctx    context.Context // of Run, from which the links' contexts descend
	now    time.Time
	lastID uint64 // of requests

	tickedAt, tick time.Duration // when the periodic work was last done, and how long after that it is due

	routes
	frontend
	bypass      *bypass // nil unless renewals have lately needed one
	watches     *feeds.Set
	receipts    receipts
	receiptsDue queue.Schedule[purpose]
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
	inbox := queue.New[event](min(cmp.Or(cfg.AnswerBytes/8, inboxBytes), inboxBytes))
	r := &Relay{cfg: cfg, id: rand.Uint64() | 1, inbox: inbox, tick: tickEvery, frontend: newFrontend()}
	r.watches = feeds.New(watchHost{r}, len(cfg.Endpoints))
	if cfg.Sidecar {
		r.watches.KeepStreams()
	}
	r.watches.LimitMemory(cfg.UnreadBytes, cfg.WatchBytes)
	r.receipts = receipts{}
	r.room, r.renewalRoom = share.NewLimit(frontendBytes-renewalBytes), share.NewLimit(renewalBytes-freeRenewalBytes)
	r.renewals = r.newGatherer()
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("no endpoints")
	}
	if cfg.RequestBytes < 0 || cfg.RequestBytes > service.MaxRequestBytes {
		return nil, errors.New("--max-request-bytes must be from 0 to 32 MiB")
	}
	r.epoch = time.Now()
	r.now = r.epoch
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	r.policy = routing.New[*voter](routing.Config{
		Connections: r.connections(false), Spare: cfg.Sidecar && cfg.TLS != nil, AsksByPing: cfg.Greet == nil,
		DialTimeout: dial.Timeout, Zone: cfg.Zone,
	}, random)
	for _, url := range cfg.Endpoints {
		if err := r.addVoter(url, r.policy.Add); err != nil {
			return nil, err
		}
	}
	if cfg.Greet == nil { // A peer's address is no balancer.
		for _, url := range slices.Repeat(cfg.Endpoints, routing.Aliases(len(cfg.Endpoints))) {
			_ = r.addVoter(url, r.policy.AddAlias) // It has just been accepted.
		}
	}
	r.publish()
	r.takeFigures()
	return r, nil
}

// Run is the loop. When ctx ends it answers what is outstanding, and returns.
func (r *Relay) Run(ctx context.Context) {
	ticker, tickAt := time.NewTimer(tickEvery), time.Duration(0)
	defer ticker.Stop()
	timer, timerAt := time.NewTimer(0), time.Duration(0)
	defer timer.Stop()
	r.ctx = ctx
	var events []event
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			r.advance(time.Now())
			if r.poll.Open() {
				r.reroute()
			}
			r.tendSideLinks()
			r.tendReceipts()
			r.tendLanes()
			r.tendBypass()
			r.checkUpstream()
			r.pingWatchedRelays()
			r.takeFigures()
			r.tickedAt = r.clock()
		case <-timer.C:
			// Answers that are waiting make hedges needless.
			events, timerAt = r.handle(events), routing.Never
		case <-r.inbox.Ready():
			events = r.handle(events)
		}
		r.followPolicy()
		r.dispatch()
		watchesDue := r.watches.Step()
		r.flush()
		r.cfg.Idle.Step(r.clock())
		if r.tick = r.nextTick(); r.tickedAt+r.tick != tickAt {
			tickAt = r.tickedAt + r.tick
			ticker.Reset(tickAt - r.clock())
		}
		if due := min(r.policy.Due(), r.lookAt, watchesDue); due < timerAt {
			timerAt = due
			timer.Reset(due - r.clock())
		}
	}
	r.inbox.Close()
	for _, v := range r.voters {
		r.removeVoter(v)
	}
	r.reroute()
	r.handle(events)
	r.watches.EndAll()
	r.dispatch()
	for _, c := range r.calls { // These would wait for a voter, or for room.
		r.answer(c, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	}
	r.running.Wait()
}

// advance begins a pass of the loop. After a pause of this process the loop may run before the readers do,
// so the time that it has lost does not count as any voter's silence.
func (r *Relay) advance(now time.Time) {
	lost := now.Sub(r.now) - r.tick
	if lost > tickEvery/10 {
		r.stir() // so that further pauses are timed
	}
	if r.now = now; lost < pausedAfter {
		return
	}
	for _, v := range r.voters {
		for l := v.link; l != nil; l = l.side {
			heard := l.lastHeard()
			l.heard.CompareAndSwap(int64(heard), int64(min(heard+lost, r.clock())))
		}
	}
}

// followPolicy does whatever routing has fallen due.
func (r *Relay) followPolicy() {
	if r.clock() >= r.lookAt {
		r.reportHeard()
		r.routeCalls(r.clock())
	}
	if r.clock() >= r.policy.Due() {
		r.reroute()
	}
}

func (r *Relay) handle(events []event) []event {
	r.advance(time.Now())
	events = r.inbox.Take(events)
	for _, e := range events {
		if e.kind != api.Kind_KIND_NOTICE {
			r.stir()
		}
		switch {
		case e.call != nil:
			e.call.takenAt = r.now
			r.queue(e.call)
		case e.link != nil:
			r.receive(e.link, e.kind, e.message)
		default:
			e.do()
		}
	}
	return events
}

var tooBusy = service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: api.RetryAfter, Full: true}

// Status implements service.Backend. It names no members and no verdicts: the relay's clients
// should neither leave it for the voters, nor all be told of a fault that it hides from them.
func (r *Relay) Status() (*service.Status, <-chan struct{}) {
	s := r.published.Load()
	return s.Status, s.changed
}

func (r *Relay) publish() {
	s := &service.Status{
		ClusterID: r.history.Cluster, HistoryID: r.history.ID, Ancestry: r.ancestry, MemberID: r.id, Zone: r.cfg.Zone,
		Waiting:  "this relay reaches no replica that is serving",
		CutOff:   r.policy.Best() >= routing.Leaderless,
		Shedding: r.tally.currentCondition().Shedding, Unanswered: r.unanswered,
	}
	if err := r.poll.Conflict(); errors.Is(err, api.ErrEndpointsInDoubt) {
		s.Waiting = "half or more of this relay's endpoints are silent, and are not members of the cluster that answers; its log names them"
	} else if err != nil {
		s.Waiting = "this relay's endpoints lead to different clusters; its log names them"
	}
	if l := r.bestInformed(); l != nil {
		n := l.notice
		s.HeaderClusterID = n.HeaderID()
		s.AuthEnabled, s.Stalled = n.AuthEnabled, n.Stalled
		s.TokenLife = time.Duration(n.TokenSeconds) * time.Second
		for _, kind := range n.Alarms {
			s.Alarms = append(s.Alarms, service.Alarm{Type: pb.AlarmType(kind)})
		}
		s.Serving, s.Waiting, s.Leader, s.Term, s.Applied, s.Commit = true, n.Waiting, n.Leader, n.Term, l.applied, l.applied
	}
	if s.CutOff || s.Leader == 0 {
		r.stir()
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
func (r *Relay) AcceptRisk(context.Context, []byte, []byte, int64) error {
	return status.Error(codes.FailedPrecondition, "steadyhand: this is a relay; ask the replicas themselves")
}

// credential is what to show a voter for a client. Unless the operator says so, one that has none must not be taken for the
// relay, whose own certificate may name a user.
func (r *Relay) credential(presented []byte) []byte {
	if len(presented) == 0 && r.cfg.TLS != nil && !r.cfg.LendCertificate {
		return nobody
	}
	return presented
}

var nobody = api.Vouch("")
