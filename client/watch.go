package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
	"github.com/quarrystone/steadyhand/routing/watching"
)

const (
	// reopenDelay is the longest wait before replacing a stream that a replica ended.
	reopenDelay = 200 * time.Millisecond
	// roomDelay is the longest that a watch stays away from replicas that had no room for it.
	roomDelay = 2 * time.Second
	// Up to maxUnreadBytes a watch goes on moving and keeping its place while its reader is
	// busy. Beyond that it stands still, and its stream pauses a window later.
	maxUnreadBytes = 256 << 10
)

// A watch is one call of Watch. It has a goroutine, and a stream to itself on one connection,
// so a reader that stops holds up no other watch.
type watch struct {
	r              *router
	create         *pb.WatchCreateRequest
	requireLeader  bool
	token          string // from its context
	out            chan clientv3.WatchResponse
	started        chan struct{} // closed once created or ended
	wake           chan struct{}
	progressWanted atomic.Int64

	// Owned by the goroutine.
	cursor           cursor
	unread           []unreadResponse
	unreadBytes      int
	pendingBytes     int  // of the fragments that the cursor holds
	delivered        bool // an event, of which the policy has yet to hear
	credit           watching.Credit
	probeAt          time.Time
	reopenAt         time.Time
	logins, refusals int                     // as in a call
	crowded          watching.Shunned[*link] // had no room for it

	// Guarded by router.mu.
	id      uint64
	history api.History // that its revisions are of
	link    *link       // nil between streams
	inbox   [][]byte    // the replica pauses the stream when this holds a window
	ended   error
}

type unreadResponse struct {
	resp  clientv3.WatchResponse
	bytes int
}

func newWatch(r *router, op clientv3.Op, requireLeader bool) *watch {
	return &watch{
		r: r, create: createRequest(op), requireLeader: requireLeader,
		out: make(chan clientv3.WatchResponse, 1), started: make(chan struct{}), wake: make(chan struct{}, 1),
		cursor: cursor{Cursor: watching.Cursor{Next: op.Rev()}, wantsCreated: op.IsCreatedNotify()},
	}
}

// watched handles a frame for a watch stream, whose memory it keeps.
func (r *router) watched(l *link, data *api.WatchData) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.watches[data.Stream]
	if w == nil || w.link != l {
		return
	}
	if data.End != nil {
		w.ended = data.End.Err()
	} else {
		w.inbox = append(w.inbox, data.Response)
	}
	signal(w.wake)
}

// run delivers the watch's responses until it ends.
func (w *watch) run(ctx context.Context) {
	start := sync.OnceFunc(func() { close(w.started) })
	defer close(w.out)
	w.r.mu.Lock()
	w.cursor.Floor, w.history = w.r.revision, w.r.pool.history
	w.renumber()
	w.r.mu.Unlock()

	_, release := w.r.outlast(w.token, api.ScopeOfRenewals())
	_, releaseRange := w.r.outlast(w.token, w.scope())
	last := w.follow(ctx, start)
	releaseRange()
	release()

	w.r.mu.Lock()
	w.detach()
	delete(w.r.watches, w.id)
	w.r.unlock()
	start()
	if last.Canceled {
		w.unread = append(w.unread, unreadResponse{resp: last})
	}
	for len(w.unread) > 0 && ctx.Err() == nil {
		w.wait(ctx, nil, nil)
	}
}

// follow returns the response that says why the watch cannot go on, or none if ctx has ended.
func (w *watch) follow(ctx context.Context, start func()) clientv3.WatchResponse {
	timer := time.NewTimer(watching.ProbeInterval)
	defer timer.Stop()
	for ctx.Err() == nil {
		if len(w.unread) > 0 && len(w.out) == 0 || w.unreadBytes >= maxUnreadBytes {
			w.wait(ctx, nil, nil)
			continue
		}
		body, origin, next, err := w.poll(time.Now())
		if err != nil {
			return cancelled(err)
		}
		if origin == nil {
			timer.Reset(time.Until(next))
			w.wait(ctx, w.wake, timer.C)
			continue
		}
		resp := new(pb.WatchResponse)
		if err := w.r.limits.decode(body, resp, origin); err != nil {
			return cancelled(err)
		}
		if again, err := w.logInAgain(ctx, resp); err != nil {
			return cancelled(err)
		} else if again {
			continue
		}
		if resp.CancelReason == api.ReasonOverShare && w.seeksRoom() {
			continue
		}
		if w.cursor.BelowFloor(watching.Summarize(resp)) {
			if err := w.checkFloor(ctx); err != nil {
				return cancelled(err)
			}
		}
		w.delivered = len(resp.Events) > 0
		out, show := w.cursor.take(resp)
		if out.Canceled {
			return out
		}
		if w.pendingBytes += len(body); show {
			w.unread = append(w.unread, unreadResponse{out, w.pendingBytes})
			w.unreadBytes += w.pendingBytes
		}
		if !resp.Fragment {
			w.pendingBytes = 0
		}
		start()
	}
	return clientv3.WatchResponse{}
}

// checkFloor finds out whether a replica that is short of the floor lags, or the whole cluster has been put back to
// copies of its folders. Only a linearizable read can tell. It must end before Watch returns, or it could
// take in a write that the watch has to show.
func (w *watch) checkFloor(ctx context.Context) error {
	read := &pb.RangeRequest{Key: w.create.Key, CountOnly: true} // whoever may watch a key may read it
	if len(read.Key) == 0 {
		read.Key = []byte{0}
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, api.StrandedAfter) // A read would wait for a cluster that is gone.
		resp, err := kvStub{w.r}.Range(attempt, read)
		again := attempt.Err() != nil && ctx.Err() == nil
		cancel()
		w.r.mu.Lock()
		lost := w.lostHistory(time.Now())
		again = again || errors.Is(err, rpctypes.ErrNoLeader) && !w.r.pool.streamsEnd
		w.r.mu.Unlock()
		switch {
		case lost:
			return ErrHistoryChanged
		case err == nil:
			w.cursor.Floor = min(w.cursor.Floor, resp.GetHeader().GetRevision())
			return nil
		case !again && !errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests):
			return err
		}
		w.wait(ctx, nil, time.After(jitter(reopenDelay)))
	}
}

// wait returns after delivering a response, or when anything else happens.
func (w *watch) wait(ctx context.Context, wake <-chan struct{}, timeout <-chan time.Time) {
	var out chan<- clientv3.WatchResponse
	var next unreadResponse
	if len(w.unread) > 0 {
		out, next = w.out, w.unread[0]
	}
	select {
	case out <- next.resp:
		w.unread[0] = unreadResponse{}
		w.unread, w.unreadBytes = w.unread[1:], w.unreadBytes-next.bytes
	case <-wake:
	case <-timeout:
	case <-ctx.Done():
	}
}

// cancelled is a last response. Its Err method recognises etcd's errors by their text.
func cancelled(err error) clientv3.WatchResponse {
	return clientv3.WatchResponse{Header: new(pb.ResponseHeader), Canceled: true, CancelReason: rpctypes.ErrorDesc(err)}
}

// poll returns the next response and its sender's notice. If there is none, it looks after the
// stream, and returns when to poll again.
func (w *watch) poll(now time.Time) (body []byte, origin *api.Notice, next time.Time, err error) {
	r := w.r
	r.mu.Lock()
	defer r.unlock()
	for range w.progressWanted.Swap(0) {
		w.cursor.requested()
		if w.link != nil && !w.link.full() {
			err = w.send(&api.WatchControl{}, watching.ProgressRequest)
		}
	}
	if w.delivered && w.link != nil && !w.link.closed {
		w.delivered = false
		r.policy.Delivered(w.link.endpoint.route, r.clock.read(now))
		r.schedulePlan(now)
	}
	if len(w.inbox) > 0 {
		body, w.inbox[0] = w.inbox[0], nil
		w.inbox, w.probeAt = w.inbox[1:], now.Add(jitter(watching.ProbeInterval))
		if due := w.credit.Consume(len(body)); due > 0 {
			w.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: w.id, Credit: due})
		}
		return body, w.link.notice, next, err
	}
	if err == nil {
		err = w.tend(now)
	}
	if now.Before(w.reopenAt) {
		return nil, nil, w.reopenAt, err
	}
	return nil, nil, w.probeAt, err
}

// lostHistory reports whether the history that the watch began in has been replaced. It needs the router's mutex.
func (w *watch) lostHistory(now time.Time) bool {
	return w.history.Differs(w.r.pool.history) || w.r.pool.displaced(now)
}

// tend keeps a stream open on a suitable replica, and its place fresh.
func (w *watch) tend(now time.Time) error {
	switch {
	case w.lostHistory(now):
		return ErrHistoryChanged
	case !w.cursor.Created && w.r.pool.onlyHTTP():
		return ErrNotNative
	case w.requireLeader && w.r.pool.streamsEnd:
		return rpctypes.ErrNoLeader
	case w.ended == nil:
	case watching.EndingOf(w.ended) == watching.NoRoom && w.leaveCrowded(now):
	case watching.EndingOf(w.ended) != watching.Elsewhere:
		return w.ended
	default:
		w.detach()
		w.reopenAt = now.Add(jitter(reopenDelay))
	}
	l := w.bestLink(now)
	if w.link != nil && (w.link.closed || l != nil && l.endpoint.route.State() < w.link.endpoint.route.State()) {
		w.detach()
	}
	if w.link == nil && l != nil && !now.Before(w.reopenAt) {
		w.probeAt = now.Add(jitter(watching.ProbeInterval))
		return w.attach(l)
	}
	if now.Before(w.probeAt) {
		return nil
	}
	w.probeAt = now.Add(jitter(watching.ProbeInterval))
	if w.link == nil || w.link.full() {
		return nil
	}
	w.cursor.probing = true
	return w.send(&api.WatchControl{}, watching.ProgressRequest)
}

// bestLink returns where the watch should be, or nil. A slow replica is better than one without room.
func (w *watch) bestLink(now time.Time) (best *link) {
	clock := now.Sub(w.r.clock.epoch)
	if l := w.r.pool.primary(); !w.crowded.Has(l, clock) {
		return l
	}
	toBeat := routing.Silent
	for _, l := range w.r.pool.links {
		if state := l.endpoint.route.State(); state < toBeat && !w.crowded.Has(l, clock) {
			best, toBeat = l, state
		}
	}
	return best
}

// leaveCrowded leaves a replica that has no room, and reports whether the watch goes on. One that has
// been created waits for room. A new one is refused once every connection has refused it.
func (w *watch) leaveCrowded(now time.Time) bool {
	w.crowded.Add(w.link, now.Sub(w.r.clock.epoch), jitter(roomDelay))
	if !w.cursor.Created && w.bestLink(now) == nil {
		return false
	}
	w.detach()
	return true
}

// seeksRoom is leaveCrowded for a caller without the lock.
func (w *watch) seeksRoom() bool {
	w.r.mu.Lock()
	defer w.r.unlock()
	return w.leaveCrowded(time.Now())
}

func (w *watch) attach(l *link) error {
	w.link = l
	w.history = w.r.pool.history
	w.cursor.restart()
	w.logins = w.r.account.logins
	w.r.keepReceipt()
	credential := w.r.account.credentialFor(w.token, time.Now())
	open := &api.WatchControl{Open: true, Credential: credential, Receipt: w.r.account.receipts.forWatch(string(credential), w)}
	err := w.send(open, w.cursor.Request(w.create))
	if err == nil && w.cursor.owed > 0 {
		err = w.send(&api.WatchControl{}, watching.ProgressRequest)
	}
	return err
}

func (w *watch) scope() api.Scope { return api.ScopeOfWatch(w.create.Key, w.create.RangeEnd) }

func (w *watch) detach() {
	if w.link != nil {
		w.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: w.id, Close: true})
	}
	w.link, w.inbox, w.ended, w.credit = nil, nil, nil, 0
	w.renumber()
}

// renumber takes a new stream number, so that late frames of the old stream are ignored.
func (w *watch) renumber() {
	delete(w.r.watches, w.id)
	w.id = w.r.calls.newID()
	w.r.watches[w.id] = w
}

func (w *watch) send(control *api.WatchControl, request *pb.WatchRequest) (err error) {
	control.Stream = w.id
	if control.Request, err = proto.Marshal(request); err != nil {
		return err
	}
	if err := w.r.limits.checkSendSize(len(control.Request)); err != nil {
		return err
	}
	w.link.enqueue(api.Kind_KIND_WATCH_CONTROL, control)
	return nil
}
