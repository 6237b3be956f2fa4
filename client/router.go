package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// bornLifetime is how long a log index serves as a new write's birth. An older one could be from
// before the cluster last forgot a session, and the write would be refused for no reason.
const bornLifetime = 5 * time.Second

// A router is the state of one client: its connections, and the calls and watches that use them.
// It has no goroutine of its own. Callers, the links' readers and two timers take turns under its
// mutex, and nothing blocks while holding it.
type router struct {
	options
	cli                        *clientv3.Client
	config                     clientv3.Config
	maxSendBytes, maxRecvBytes int
	readers                    sync.WaitGroup
	ctx                        context.Context // ends at close; the client's own also ends with Config.Context
	cancel                     context.CancelFunc

	mu     sync.Mutex // released with unlock by anyone who may have queued a frame
	closed bool
	routes
	unflushed []*link
	request   api.Request // scratch space for encoding

	history  api.History         // zero until a replica has been heard serving
	born     uint64              // the newest log index that the links have lately told of
	bornAt   time.Time           // by the wall clock, which goes on while the machine sleeps
	revision int64               // the highest in any result of this history
	sessions map[string]*session // by the token that calls bring, which for most is none
	account  account

	lastID         uint64
	calls          map[uint64]*call
	idle           []*call // for reuse
	callBytes      int     // of the calls' bodies
	begunSinceSend uint32  // calls, renewals aside; see api.Request.HeldBack
	scheduler      scheduler
	pacer          pacer
	bypass         *bypass
	watches        map[uint64]*watch

	floors   [2]latencyFloor // of reads, and of the rest
	throttle throttle
	held     []*call // by the throttle, oldest first
	window   routing.Window
	outside  []*call // writes that wait for room in the window, oldest first; each is a blocked caller
	shedding shedding
	lanes    [laneCount]lane
}

// newRouter starts a router. A bypass takes the login and the history of its main router, whose mutex is held.
func newRouter(cli *clientv3.Client, cfg clientv3.Config, opts options, main *router) *router {
	r := &router{
		options: opts, cli: cli, config: cfg,
		maxSendBytes: min(cmp.Or(max(cfg.MaxCallSendMsgSize, 0), api.DefaultBodyBytes), api.MaxBodyBytes),
		maxRecvBytes: cmp.Or(max(cfg.MaxCallRecvMsgSize, 0), math.MaxInt32),
		calls:        map[uint64]*call{},
		sessions:     map[string]*session{},
		account:      account{token: []byte(cfg.Token)},
		watches:      map[uint64]*watch{},
	}
	if main != nil {
		r.account, r.history, r.ancestry, r.ledAt = main.account, main.history, main.ancestry, main.ledAt
		r.account.pending = nil
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for i := range r.lanes {
		r.lanes[i].budget.burst = retryBurst
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.epoch = time.Now()
	r.policy = routing.New[*endpoint](routing.Config{
		Connections: leastConnections,
		DialTimeout: cmp.Or(max(cfg.DialTimeout, 0), defaultDialTimeout),
	}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	r.scheduler.due.run, r.rerouteDue.run = r.mind, r.rerouteOnTime
	r.pacer.cpuTime = opts.cpuTime
	r.reroute(r.epoch)
	return r
}

// unlock releases the mutex, and then sends the frames that were queued under it.
func (r *router) unlock() {
	for n := len(r.unflushed); n > 0; n = len(r.unflushed) {
		l := r.unflushed[n-1]
		r.unflushed = slices.Delete(r.unflushed, n-1, n)
		out := l.out
		l.out = nil
		r.mu.Unlock()
		l.flush(out)
		if n == 1 {
			return
		}
		r.mu.Lock()
	}
	r.mu.Unlock()
}

// close fails every call, and waits for the connections to end. It may be called many times.
func (r *router) close() {
	r.mu.Lock()
	r.closed = true
	r.cancel()
	r.rerouteDue.cancel()
	for len(r.links) > 0 {
		r.reset(r.links[0])
	}
	r.nudgeAll()
	b := r.bypass
	r.mu.Unlock()
	if b != nil {
		b.close()
	}
	r.readers.Wait()
}

// connect starts dialling e.
func (r *router) connect(e *endpoint) {
	ctx, cancel := context.WithCancel(r.ctx)
	l := &link{router: r, endpoint: e, cancel: cancel}
	e.link = l
	r.links = append(r.links, l)
	r.readers.Go(func() { l.run(ctx) })
}

// drop closes a link that the policy knows to be gone. The next reroute tells the calls and watches that were using it.
func (r *router) drop(l *link) {
	l.cancel()
	r.unlist(l)
}

// unlist is drop, but leaves the connection to be read.
func (r *router) unlist(l *link) {
	l.closed, l.endpoint.link = true, nil
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
	if !slices.ContainsFunc(r.links, (*link).ready) {
		// The cluster that answers next may have been restored to an earlier state.
		r.born, r.bornAt = 0, time.Time{}
	}
}

// reset drops a link through no fault of its replica's.
func (r *router) reset(l *link) {
	r.policy.Reset(l.endpoint.route)
	r.drop(l)
}

// fail drops a link, and puts off the next attempt on its endpoint.
func (r *router) fail(l *link, now time.Time, err error) {
	r.policy.Lost(l.endpoint.route, r.clock(now))
	r.drop(l)
	r.logFailure(l.endpoint, err)
}

func (r *router) logFailure(e *endpoint, err error) {
	if e.route.Failures() == 1 {
		r.cli.GetLogger().Warn("connection failed", zap.String("endpoint", e.name), zap.Error(err))
	}
}

// broken handles the failure of a link's reader or writer.
func (r *router) broken(l *link, err error) {
	r.mu.Lock()
	defer r.unlock()
	if now := time.Now(); !l.closed {
		r.fail(l, now, err)
		r.reroute(now)
	}
}

// noticed handles a notice.
func (r *router) noticed(l *link, n *api.Notice) {
	r.mu.Lock()
	defer r.unlock()
	if l.closed {
		return
	}
	now := time.Now()
	defer r.reroute(now)
	if err := r.checkHistory(l, n, now); err != nil {
		r.fail(l, now, err)
	}
	if l.closed {
		return
	}
	if r.directory.Foreign(n) && !slices.Contains(r.names, l.endpoint.name) {
		r.fail(l, now, fmt.Errorf("it is now in another cluster, %x", n.ClusterId))
		return
	}
	r.identify(n.Members)
	if len(n.Members) == 0 {
		n.Members = l.notice.GetMembers() // They may have come while the replica was not to be believed.
	}
	if r.directory.Hear(r.names, r.config.TLS != nil, n) {
		if r.useEndpoints(slices.Concat(r.names, r.directory.Found)); l.closed {
			return
		}
		r.identify(n.Members)
	}
	l.notice, l.probedAt = n, time.Time{}
	r.policy.Noticed(l.endpoint.route, routing.Notice{
		Member: n.MemberId, Term: n.Term, Applied: n.Applied, Serving: n.Serving, HasLeader: n.Leader != 0, Slow: n.Slow,
	}, r.clock(now))
	r.hearNoticedIndex(l, now)
	r.askReceipt(l, now)
}

// hearNoticedIndex lets a notice replace what its link has told before, even by less: a relay's connections outlast
// a cluster that is put back to copies of its folders. Too early a born is safe, and no write that has one is changed.
func (r *router) hearNoticedIndex(l *link, now time.Time) {
	if l.applied = 0; !l.notice.Serving || l.notice.Leader == 0 {
		return
	}
	r.born = 0
	for _, other := range r.links {
		if other.knowsLeader() {
			r.born = max(r.born, other.applied)
		}
	}
	r.hearIndex(l, l.notice.Applied, now)
}

// identify works out which member each endpoint leads to, so that a slow one is not even dialled.
func (r *router) identify(members []*api.Member) {
	for _, m := range members {
		for _, url := range m.ClientUrls {
			target := parseAddress(url, nil).target
			for _, e := range r.endpoints {
				if e.address.target == target {
					r.policy.Identify(e.route, m.Id)
				}
			}
		}
	}
}

// hearIndex takes a replica's applied index. One that is catching up or cut off has an old one.
func (r *router) hearIndex(l *link, index uint64, now time.Time) {
	if !l.notice.GetServing() || l.notice.GetLeader() == 0 {
		return
	}
	if !r.bornIsFresh(now) {
		r.nudgeAll()
	}
	l.applied = max(l.applied, index)
	r.born, r.bornAt = max(r.born, index), now.Round(0)
}

func (r *router) bornIsFresh(now time.Time) bool {
	return !r.bornAt.IsZero() && now.Sub(r.bornAt).Abs() < bornLifetime
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// jitter returns between half of d and all of it.
func jitter(d time.Duration) time.Duration { return between(d/2, d) }

func between(low, high time.Duration) time.Duration { return low + rand.N(high-low+1) }
