package etcdapi

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// freeMeterBytes is room for an ordinary request, or a login, and again for a response. It is part of the cost
	// of a connection, which in HTTP/1 has one call at a time.
	freeMeterBytes = 32 << 10
	// jsonCopies is how many times its size a response costs on its way to becoming JSON.
	jsonCopies = 7
)

// A Meter charges one call that comes through Local to its caller's shares, as the transport does for gRPC.
// Its methods are safe for concurrent use.
type Meter struct {
	server     *Server
	holder     share.Holder
	refusal    error
	keepsTrace bool // see Arrived

	mu                  sync.Mutex
	request, response   int // charged
	released, overdrawn bool
	wrote               bool
	arrivedAt           time.Duration
	trace               *service.Trace
}

// NewMeter takes the caller from a context like those that Local's calls have. It returns the context for
// the call, whose responses it then charges. The meter must be released.
func (s *Server) NewMeter(ctx context.Context) (*Meter, context.Context) {
	m := &Meter{server: s, holder: s.holderOf(ctx), refusal: rpctypes.ErrGRPCRequestTooManyRequests}
	if m.IsStranger() && len(s.credentialOf(ctx)) > 0 {
		// Its token has most likely expired. Told only to wait, it might never log in again.
		m.refusal = rpctypes.ErrGRPCInvalidAuthToken
	}
	return m, withRoom(ctx, m)
}

// Hold raises the charge for the request to so many bytes, unless it is that high already. It returns an error
// for the client if the caller has no room. No request counts for more than a quarter of the limit.
func (m *Meter) Hold(bytes int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.released {
		return errCallerLeft
	}
	limit := m.server.limits.Bytes
	more := min(bytes-freeMeterBytes, int(limit.Capacity()/4)) - m.request
	// A limit admits one item of any size, so a large one goes in steps, and stops at the caller's share.
	for step := int(limit.Capacity() / 64); more > 0; more -= step {
		if !limit.Take(m.holder, int64(min(more, step))) {
			return m.refusal
		}
		m.request += min(more, step)
	}
	return nil
}

// Release gives back all that is held. Nothing can be held afterwards.
func (m *Meter) Release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held := m.request + m.response; held > 0 {
		m.server.limits.Bytes.Release(m.holder, int64(held))
	}
	if m.overdrawn {
		m.server.overdraft.Store(false)
	}
	m.server.tracer.End(m.trace)
	m.trace = nil
	m.request, m.response, m.released, m.overdrawn = 0, 0, true, false
}

func (m *Meter) costOf(responseBytes int) int {
	return m.server.limits.Room.Cost(max(jsonCopies*responseBytes-freeMeterBytes, 0))
}

func (m *Meter) tryHold(bytes int) bool { return m.charge(m.costOf(bytes)) }

// charge replaces the charge for the response, if there is room now.
func (m *Meter) charge(cost int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch limits := &m.server.limits; {
	case m.released || cost == m.response:
		return true
	case cost < m.response:
		limits.Bytes.Release(m.holder, int64(m.response-cost))
	case !limits.Room.Take(m.holder, cost-m.response):
		return false
	}
	m.response = cost
	return true
}

func (m *Meter) awaitHold(ctx context.Context, bytes int) error {
	m.charge(0)
	if !m.await(m.costOf(bytes), false, func() bool { return ctx.Err() != nil }) {
		return contextError(ctx)
	}
	return nil
}

// await adds to the charge for the response, and reports whether it has.
func (m *Meter) await(more int, optional bool, gone func() bool) bool {
	limits, done := &m.server.limits, make(chan bool, 1)
	if !limits.Room.TakeInTurn(m.holder, more) {
		limits.Room.Wait(h2.Claim{Holder: m.holder, Bytes: more, Optional: optional, Gone: gone, Done: func(taken bool) { done <- taken }})
		if !<-done {
			return false
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.released {
		limits.Bytes.Release(m.holder, int64(more))
	} else {
		m.response += more
	}
	return true
}

// reservationKey holds the service.ResultRoom for the command that is started with a context.
type reservationKey struct{}

// write runs a write that returns keys, once there is room for its response. It then waits for room to encode that. Such
// writes could fill the limit and wait for each other, so one at a time may do without.
func (m *Meter) write(ctx context.Context, run func(context.Context) ([]byte, error)) ([]byte, error) {
	m.mu.Lock()
	m.wrote = true
	m.mu.Unlock()
	room := m.server.limits.Room
	held := room.PromiseCost(promisedBytes)
	promised := m.await(held, true, func() bool { return ctx.Err() != nil })
	if ctx.Err() != nil {
		return nil, contextError(ctx)
	}
	reservation := &h2.Reservation{Room: room, Holder: m.holder, Over: func() bool { return ctx.Err() != nil }}
	if promised {
		reservation.Promised = promisedBytes
	}
	response, err := run(context.WithValue(ctx, reservationKey{}, reservation))
	reserved := reservation.Close(len(response))
	if err != nil || m.tryHold(len(response)) {
		return response, err
	}
	if !promised || len(response) > promisedBytes {
		if held = room.Cost(len(response)); !m.charge(held) {
			if !room.Overdraw(m.holder, len(response), reserved) {
				return nil, h2.ErrResponseLost
			}
			defer room.Repay(m.holder, len(response))
			m.charge(0)
			held = 0
		}
	}
	m.await(max(m.costOf(len(response))-held, 0), false, func() bool { return ctx.Err() != nil || m.overdraw() })
	if ctx.Err() != nil {
		return nil, contextError(ctx)
	}
	return response, nil
}

func (m *Meter) overdraw() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.overdrawn = !m.released && m.server.overdraft.CompareAndSwap(false, true)
	return m.overdrawn
}

// MayGiveWay reports whether the call holds room for a response that its client can ask for again.
func (m *Meter) MayGiveWay() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.response > 0 && !m.wrote
}

// RoomIsWanted is h2.Room.Wanted.
func (m *Meter) RoomIsWanted() bool { return m.server.limits.Room.Wanted(m.holder) }

// IsStranger reports whether authentication is on, and the caller has no valid credential.
func (m *Meter) IsStranger() bool { return m.holder.Tenant == share.Unauthenticated }

// Pace waits, if the caller is a stranger, until the strangers' allowance covers work on so many bytes.
func (m *Meter) Pace(ctx context.Context, bytes int) error {
	if !m.IsStranger() {
		return nil
	}
	select {
	case <-time.After(m.server.limits.Unauthenticated.Spend(time.Now(), bytes)):
		return nil
	case <-ctx.Done():
		return contextError(ctx)
	}
}
