package client

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// This file takes late renewals round links that are clogged; see routing.Router.Clogged. The bypass is a second router.
// A renewal goes both ways under one stamp, so whichever copy is held up does not prolong the lease when it arrives.

// stampKey is the context key of the Identity under which the bypass sends a renewal. That has no born, so it opens no session.
type stampKey struct{}

// A bypass is guarded by the mutex of the router that has it.
type bypass struct {
	*router
	users int
	idle  *time.Timer // nil while it has users
}

// A bypassing is one renewal's use of the bypass. It is zero until that is late, so a prompt one pays nothing for it.
type bypassing struct {
	cancel context.CancelFunc // ends the call's context
	result *pb.LeaseKeepAliveResponse
}

// mayBypass reports whether c is a renewal that has yet to try the bypass.
func (r *router) mayBypass(c *call) bool {
	return c.class == renewal && !r.isBypass && c.bypassing.cancel == nil
}

// bypassIfLate returns when to ask again, or zero.
func (r *router) bypassIfLate(c *call, now time.Time) time.Time {
	if !r.mayBypass(c) {
		return time.Time{}
	}
	if lateAt := c.began.Add(routing.CloggedAfter); now.Before(lateAt) {
		return lateAt
	}
	r.beginBypassing(c)
	return time.Time{}
}

// beginBypassing has c try the bypass once it is late, whatever it is waiting for by then. A result stops c.
func (r *router) beginBypassing(c *call) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.ctx = ctx
	c.bypassing.cancel = cancel
	body := bytes.Clone(c.command.Body)
	time.AfterFunc(routing.CloggedAfter-time.Since(c.began), func() {
		result := r.renewByBypass(ctx, c, body)
		r.mu.Lock()
		defer r.mu.Unlock()
		if result == nil || ctx.Err() != nil { // By now c may be another call.
			return
		}
		cancel()
		c.bypassing.result = result
		c.stopped = ctx.Err()
		signal(c.wake)
	})
}

// end is told how the call ended. It puts the bypass's result in its place, if there is one.
func (b *bypassing) end(out response, err error) error {
	if b.cancel == nil {
		return err
	}
	b.cancel()
	if b.result == nil {
		return err
	}
	proto.Reset(out)
	proto.Merge(out, b.result)
	return nil
}

// renewByBypass waits for a link to be clogged, and then renews. It returns nil if that brings no result.
func (r *router) renewByBypass(ctx context.Context, c *call, body []byte) *pb.LeaseKeepAliveResponse {
	b, stamp := r.takeBypass(ctx, c)
	for b == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(routing.CloggedAfter):
			b, stamp = r.takeBypass(ctx, c)
		}
	}
	defer r.leaveBypass(b)
	resp := new(pb.LeaseKeepAliveResponse)
	err := b.exchange(context.WithValue(ctx, stampKey{}, stamp), api.Op_OP_LEASE_RENEW, renewal, body, resp)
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

// takeBypass returns the bypass and c's stamp, or nil unless a link is clogged. Once ctx has ended, c may be another call.
func (r *router) takeBypass(ctx context.Context, c *call) (*bypass, Identity) {
	r.mu.Lock()
	defer r.unlock()
	if ctx.Err() != nil {
		return nil, Identity{}
	}
	now := time.Now()
	r.pool.reportHeard()
	clogged := r.policy.Clogged(r.calls.bytes, r.clock.read(now))
	if r.schedulePlan(now); !clogged {
		return nil, Identity{}
	}
	if r.bypass == nil {
		r.bypass = &bypass{router: newRouter(r.cli, r.config, r.options, r)}
	}
	b := r.bypass
	if b.users++; b.idle != nil {
		b.idle.Stop()
		b.idle = nil
	}
	r.identify(c)
	c.MayRun = true
	return b, Identity{session: c.command.Session, sequence: c.command.Sequence, fingerprint: fingerprint(c.command.Op, c.command.Body)}
}

func (r *router) leaveBypass(b *bypass) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.users--; b.users > 0 || r.closed {
		return
	}
	b.idle = time.AfterFunc(routing.BypassIdle, func() {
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

func (l *link) ping(token []byte) {
	l.enqueue(api.Kind_KIND_PING, &api.Request{Command: &api.Command{Credential: token}})
}
