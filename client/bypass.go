package client

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// A connection delivers in order, so on a slow link a renewal can wait for seconds behind a large answer, a burst of
// events or the client's own writes. It is then sent by the bypass as well: a second router, which carries nothing else.

const (
	// A link is clogged if it is carrying other traffic, and a ping has had no reply for cloggedAfter. It is
	// pinged when a renewal has waited that long.
	cloggedAfter = 200 * time.Millisecond
	// bulkyBytes of unanswered calls count as traffic, though nothing arrives.
	bulkyBytes = 64 << 10
	// bypassIdle is how long a bypass outlives its last renewal.
	bypassIdle = 10 * time.Second
)

// A bypass is guarded by the mutex of the router that has it.
type bypass struct {
	*router
	users int
	idle  *time.Timer // nil while it has users
}

// renewByBypass waits for a link to be clogged, and then renews. It returns nil if that brings no result.
func (r *router) renewByBypass(ctx context.Context, in *pb.LeaseKeepAliveRequest) *pb.LeaseKeepAliveResponse {
	b := r.takeBypass()
	for b == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(cloggedAfter):
			b = r.takeBypass()
		}
	}
	defer r.leaveBypass(b)
	resp, err := command[pb.LeaseKeepAliveResponse](ctx, b.router, api.Op_OP_LEASE_RENEW, renewal, in)
	if err != nil || b.usedHistory().Differs(r.usedHistory()) {
		return nil
	}
	return resp
}

func (r *router) usedHistory() api.History {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pool.history
}

// takeBypass returns nil unless a link is clogged.
func (r *router) takeBypass() *bypass {
	r.mu.Lock()
	defer r.unlock()
	if !r.pool.clogged(r.calls.bytes, r.account.token, time.Now()) {
		return nil
	}
	if r.bypass == nil {
		r.bypass = &bypass{router: newRouter(r.cli, r.config, r.options, r)}
	}
	b := r.bypass
	if b.users++; b.idle != nil {
		b.idle.Stop()
		b.idle = nil
	}
	return b
}

func (r *router) leaveBypass(b *bypass) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.users--; b.users > 0 || r.closed {
		return
	}
	b.idle = time.AfterFunc(bypassIdle, func() {
		r.mu.Lock()
		unused := b.users == 0 && r.bypass == b
		if unused {
			r.bypass = nil
		}
		r.mu.Unlock()
		if unused {
			b.close()
		}
	})
}

// clogged reports whether any link is, and pings those of which it cannot tell. If it is the cluster that is
// slow, the replies come at once, and so a bypass adds nothing to an overload.
func (p *pool) clogged(callBytes int, token []byte, now time.Time) (found bool) {
	for _, l := range p.links {
		switch {
		case l.inFlight == 0 || l.endpoint.route.State() > p.policy.Best(): // No renewal depends on it.
		case l.probedAt.IsZero():
			l.probedAt = now
			l.ping(token)
		case now.Sub(l.probedAt) >= cloggedAfter:
			found = found || callBytes >= bulkyBytes || time.Duration(l.heard.Load()) > p.clock.read(l.probedAt)
		}
	}
	return found
}

func (l *link) ping(token []byte) {
	l.enqueue(api.Kind_KIND_PING, &api.Request{Command: &api.Command{Credential: token}})
}
