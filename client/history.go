package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// ErrHistoryChanged ends a watch, or a write whose outcome is unknown, that began before the cluster was
// restored from a backup or made to go on at the risk of losing writes. What the client saw before may have
// been undone, so the application should read afresh whatever it keeps.
//
// It also ends a watch once most endpoints lead to an unrelated cluster, such as one founded afresh, and the
// client's own has been gone for 10 s. Only a new client will use that cluster.
var ErrHistoryChanged = status.Error(codes.FailedPrecondition, // the code that clientv3 gives any watch's error
	"steadyhand: the cluster was restored or replaced, or went on after accept-risk; "+
		"earlier revisions and results may no longer hold")

// A client uses one history at a time, since a write sent to two would be applied in both, and a watch
// that moved between them would skip or invent events.

// holdForPoll reports whether a notice must wait until the client has chosen its first cluster.
func (p *pool) holdForPoll(l *link, n *api.Notice, now time.Time) bool {
	p.poll.Hear(l.endpoint.name, n, now)
	if l.polled = nil; p.poll.Open() && n.Serving {
		l.polled = n
	}
	return l.polled != nil
}

// decidePoll makes that choice if it can, and otherwise returns when to try again, or zero.
func (r *router) decidePoll(now time.Time) time.Time {
	p := &r.pool
	agreed := p.poll.Conflict() == nil
	chosen, again := p.poll.Decide(p.names, api.PolledEndpoints, now)
	if p.pollWaiters != nil && !p.poll.Pending(p.names, now) {
		close(p.pollWaiters)
		p.pollWaiters = nil
	}
	if err := p.poll.Conflict(); agreed && err != nil {
		p.cli.GetLogger().Warn("no cluster can be chosen", zap.Error(err))
		p.changed = true
		p.dropServing()
	}
	for _, e := range p.endpoints {
		p.policy.Seek(e.route, p.poll.Awaits(e.name))
	}
	if chosen == nil {
		if !again.IsZero() { // The first to serve has not settled it.
			p.policy.SetConnections(api.PolledEndpoints)
		}
		return again
	}
	p.policy.SetConnections(routing.LeastConnections)
	if p.history, p.ancestry = chosen.History(), chosen.Ancestry; chosen.Leader != 0 {
		p.ledAt = now
	}
	for _, l := range slices.Clone(p.links) {
		if l.polled != nil && !l.closed {
			r.takeNotice(l, l.polled, now)
		}
	}
	return time.Time{}
}

// dropServing closes the links that are in use, once the poll has withdrawn its choice. Their successors wait for the poll.
func (p *pool) dropServing() {
	for _, l := range slices.Clone(p.links) {
		if l.notice.GetServing() {
			p.reset(l)
		}
	}
}

// awaitPoll holds a gRPC call while the poll is pending, with r.mu released. Until then the call could name no cluster, and a stranger would run it.
func (r *router) awaitPoll(ctx context.Context) error {
	for p := &r.pool; !r.closed && p.poll.Pending(p.names, time.Now()); {
		if err := ctx.Err(); err != nil {
			return status.FromContextError(err).Err()
		}
		if p.pollWaiters == nil {
			p.pollWaiters = make(chan struct{})
		}
		settled := p.pollWaiters
		r.unlock()
		select {
		case <-settled:
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
		r.mu.Lock()
	}
	return nil
}

// checkHistory takes a notice, and returns an error if its link must be closed. If the link shows that
// the client's history has been replaced, the client moves to the new one, and dials afresh.
func (p *pool) checkHistory(l *link, n *api.Notice, now time.Time) error {
	theirs := n.History()
	unrelated := n.Serving && p.history.Differs(theirs) && !api.Ancestry(n.Ancestry).MaySucceed(p.ancestry)
	if n.Serving {
		l.endpoint.history, l.endpoint.stranger = theirs, unrelated && n.Leader != 0
	}
	if !p.history.Differs(theirs) {
		if n.Serving {
			p.history, p.ancestry = p.history.Or(theirs), n.Ancestry
		}
		return nil
	}
	if unrelated {
		return api.ErrUnrelated
	}
	led := slices.ContainsFunc(p.links, func(other *link) bool { return other != l && other.knowsLeader() })
	if !led && n.Serving && n.Leader != 0 && p.rival(theirs, now).Replaces(p.history) {
		p.ancestry = n.Ancestry
		p.changeHistory(theirs, now)
		return nil
	}
	return fmt.Errorf("it is in %v, and this client uses %v", theirs, p.history)
}

// displaced reports whether the client's cluster is gone, and one to which it will not move has most of its endpoints.
func (p *pool) displaced(now time.Time) bool {
	if now.Sub(p.ledAt) < api.StrandedAfter || slices.ContainsFunc(p.links, (*link).knowsLeader) {
		return false
	}
	strangers := 0
	for _, e := range p.distinct() {
		if e.stranger {
			strangers++
		}
	}
	return 2*strangers > len(p.distinct()) && slices.Equal(p.cli.Endpoints(), p.names)
}

func (l *link) knowsLeader() bool {
	return l.notice.GetLeader() != 0 && l.endpoint.route.State() != routing.Silent
}

func (p *pool) rival(history api.History, now time.Time) api.Rival {
	rival := api.Rival{History: history, Configured: len(p.names), Leaderless: now.Sub(p.ledAt)}
	for _, e := range p.distinct() {
		if e.history == history && slices.Contains(p.names, e.name) {
			rival.Serving++
		}
	}
	return rival
}

// changeHistory forgets what was learnt of the old history.
func (p *pool) changeHistory(to api.History, now time.Time) {
	p.cli.GetLogger().Warn("the cluster's history has changed", zap.Stringer("was", p.history), zap.Stringer("now", to))
	p.resetAll()
	p.history, p.ledAt = to, now
	p.changed = true
	p.directory.MoveTo(to)
	p.useEndpoints(slices.Concat(p.names, p.directory.Found))
	for _, e := range p.endpoints {
		if e.history == to {
			p.policy.Reset(e.route)
		}
	}
	p.owner.historyChanged()
}

// historyChanged starts calls again. Watches, and writes that may have run in the old history, keep its name, and so end
// with ErrHistoryChanged.
func (r *router) historyChanged() {
	r.revision = 0
	clear(r.sessions)
	for _, c := range r.calls.byID {
		if !c.done && (c.class != write || !c.InDoubt(c.route.Copies())) {
			c.history, c.session, c.command.Session = api.History{}, nil, 0
		}
	}
}

// A grpcAncestry names the router's cluster in gRPC calls. Those go round all the endpoints, of which some may now be a stranger's.
type grpcAncestry struct{ r *router }

func (g *grpcAncestry) options() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(g.call), grpc.WithChainStreamInterceptor(g.open)}
}

// label leaves alone a call for which the application has named the endpoint, since that has a connection of its own.
func (g *grpcAncestry) label(ctx context.Context, cc *grpc.ClientConn) (context.Context, error) {
	r := g.r
	if r == nil || cc != r.cli.ActiveConnection() {
		return ctx, nil
	}
	r.mu.Lock()
	defer r.unlock()
	if !slices.Equal(r.cli.Endpoints(), r.pool.names) {
		r.reroute(time.Now())
	}
	if err := r.awaitPoll(ctx); err != nil {
		return nil, err
	}
	for _, name := range r.pool.ancestry {
		ctx = metadata.AppendToOutgoingContext(ctx, api.AncestryKey, strconv.FormatUint(name, 16))
	}
	return ctx, r.pool.poll.Conflict()
}

func (g *grpcAncestry) call(ctx context.Context, method string, req, resp any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	ctx, err := g.label(ctx, cc)
	if err != nil {
		return err
	}
	return invoke(ctx, method, req, resp, cc, opts...)
}

func (g *grpcAncestry) open(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, err := g.label(ctx, cc)
	if err != nil {
		return nil, err
	}
	return open(ctx, desc, cc, method, opts...)
}
