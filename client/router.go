package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// A router is one client. It takes each call through the parts below, of which only links know the router.
// Callers, the links' readers and timers take turns under its mutex, and nothing blocks while holding it.
type router struct {
	options
	cli     *clientv3.Client
	config  clientv3.Config
	limits  sizeLimits
	clock   clock
	readers sync.WaitGroup
	ctx     context.Context // ends at close; the client's own also ends with Config.Context
	cancel  context.CancelFunc

	mu        sync.Mutex // released with unlock by anyone who may have queued a frame
	closed    bool
	unflushed []*link
	request   api.Request // scratch space for encoding

	policy     *routing.Router[*endpoint]
	rerouteDue deadline
	pool       pool
	bypass     *bypass
	isBypass   bool
	account    account

	calls    callTable
	sessions openSessions
	watches  map[uint64]*watch
	revision int64                        // the highest in any result of this history
	floors   [routing.Costly]latencyFloor // by kind

	// Where a call may wait, in the order in which it meets them.
	pacer     pacer
	windows   routing.Windows[*call]
	fillDue   deadline // of those
	retries   retries
	scheduler scheduler
}

// newRouter starts a router. A bypass takes the login and the history of its main router, whose mutex is held.
func newRouter(cli *clientv3.Client, cfg clientv3.Config, opts options, main *router) *router {
	r := &router{
		options: opts, cli: cli, config: cfg, clock: clock{time.Now()},
		limits: sizeLimits{
			send:    min(cmp.Or(max(cfg.MaxCallSendMsgSize, 0), api.DefaultBodyBytes), api.MaxBodyBytes),
			receive: cmp.Or(max(cfg.MaxCallRecvMsgSize, 0), math.MaxInt32),
		},
		sessions: openSessions{},
		account:  account{token: []byte(cfg.Token)},
		watches:  map[uint64]*watch{},
		pacer:    pacer{cpuTime: opts.cpuTime, allCalls: opts.allCalls},
	}
	r.ctx, r.cancel = context.WithCancel(context.WithoutCancel(cmp.Or(cfg.Context, context.Background())))
	r.policy = routing.New[*endpoint](routing.Config{
		Connections: routing.LeastConnections,
		Spare:       slices.ContainsFunc(cfg.Endpoints, func(name string) bool { return addressOf(name, &cfg).tls != nil }),
		DialTimeout: cmp.Or(max(cfg.DialTimeout, 0), defaultDialTimeout),
		Zone:        opts.zone,
	}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	r.scheduler.clock = r.clock
	r.scheduler.due.run, r.rerouteDue.run, r.fillDue.run = r.onTimer, r.rerouteOnTime, r.fillWindowsOnTime
	r.calls = callTable{scheduler: &r.scheduler, byID: map[uint64]*call{}}
	r.retries.scheduler = &r.scheduler
	r.pool = pool{
		cli: cli, config: &r.config, policy: r.policy, clock: r.clock, latestToken: r.account.token,
		owner: poolOwner{dial: r.newLink, bornRefreshed: r.calls.rescheduleAll, historyChanged: r.historyChanged},
	}
	if main != nil {
		r.isBypass = true
		r.pool.history, r.pool.ancestry, r.pool.ledAt = main.pool.history, main.pool.ancestry, main.pool.ledAt
		if !main.pool.poll.Open() {
			r.pool.poll.Close()
		}
		r.account, r.pool.latestToken = main.account, main.pool.latestToken
		r.account.pending = nil
	}
	r.account.accountOwner = accountOwner{
		cli: cli, mu: &r.mu, unlock: r.unlock, authenticate: r.authenticate, tokenInUse: r.tokenInUse,
		calls: &r.calls, scheduler: &r.scheduler,
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reroute(r.clock.epoch)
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
	r.fillDue.cancel()
	r.pool.resetAll()
	r.calls.rescheduleAll()
	b := r.bypass
	r.mu.Unlock()
	if b != nil {
		b.close()
	}
	r.readers.Wait()
}

// newLink starts dialling e.
func (r *router) newLink(e *endpoint) *link {
	ctx, cancel := context.WithCancel(r.ctx)
	l := &link{router: r, endpoint: e, cancel: cancel}
	r.readers.Go(func() { l.run(ctx) })
	return l
}

// noticed handles a notice.
func (r *router) noticed(l *link, n *api.Notice) {
	r.mu.Lock()
	defer r.unlock()
	if l.closed {
		return
	}
	now := time.Now()
	r.takeNotice(l, n, now)
	r.reroute(now)
}

func (r *router) takeNotice(l *link, n *api.Notice, now time.Time) {
	r.pool.noticed(l, n, now)
	if !l.closed {
		r.account.askReceipt(l, now)
	}
}

// broken handles the failure of a link's reader or writer.
func (r *router) broken(l *link, err error) {
	r.mu.Lock()
	defer r.unlock()
	if now := time.Now(); !l.closed {
		r.pool.fail(l, now, err)
		r.reroute(now)
	}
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
