package etcdapi

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/share"
)

const (
	// These are for a server that is given no budget.
	defaultMessageBytes, defaultCallBytes = 512 << 20, 512 << 20

	// A handler costs its goroutines' stacks. One of the Lock and Election services runs a watch as well.
	handlerBytes     = 16 << 10
	lockHandlerBytes = 3 * handlerBytes
)

// LimitMemory sets what all calls may hold in requests and responses, over gRPC and JSON, and what they may
// cost in themselves. Each is divided among the callers. It must come before any call.
func (s *Server) LimitMemory(messageBytes, callBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits.Bytes, s.limits.Calls = share.NewLimit(int64(messageBytes)), share.NewLimit(int64(callBytes))
	// The events that wait in watch streams are the backend's, and mostly shared, so they are counted apart.
	s.backlogs = share.NewLimit(int64(messageBytes) / 4)
}

// AddressOf returns the party of the address that a call came from.
func AddressOf(ctx context.Context) share.Party {
	if p, ok := peer.FromContext(ctx); ok {
		return share.Address(p.Addr)
	}
	return 0
}

// holderOf returns whom a call counts against.
func (s *Server) holderOf(ctx context.Context) share.Holder {
	return share.Holder{Party: s.backend.Party(credentialOf(ctx), AddressOf(ctx)), Client: clientOf(ctx)}
}

// freeMeterBytes is room for an ordinary call, or a login. It is part of the cost of a connection, which
// in HTTP/1 has one call at a time.
const freeMeterBytes = 32 << 10

// A Meter charges one call that comes through Local to its caller's shares, as the transport does for gRPC.
// It is not safe for concurrent use.
type Meter struct {
	holder    share.Holder
	limit     *share.Limit
	strangers *share.Allowance
	refusal   error
	charged   int64
}

// NewMeter takes the caller from a context like those that Local's calls have. The meter must be released.
func (s *Server) NewMeter(ctx context.Context) *Meter {
	m := &Meter{holder: s.holderOf(ctx), limit: s.limits.Bytes, strangers: s.limits.Strangers}
	m.refusal = rpctypes.ErrGRPCRequestTooManyRequests
	if m.IsStranger() && len(credentialOf(ctx)) > 0 {
		// Its token has most likely expired. Told only to wait, it might never log in again.
		m.refusal = rpctypes.ErrGRPCInvalidAuthToken
	}
	return m
}

// Hold raises the call's charge to so many bytes, unless it is that high already. It returns an error
// for the client if the caller has no room. No call counts for more than a quarter of the limit.
func (m *Meter) Hold(bytes int64) error {
	more := min(bytes-freeMeterBytes, m.limit.Capacity()/4) - m.charged
	// A limit admits one item of any size, so a large one goes in steps, and stops at the caller's share.
	for step := m.limit.Capacity() / 64; more > 0; more -= step {
		if !m.limit.Take(m.holder, min(more, step)) {
			return m.refusal
		}
		m.charged += min(more, step)
	}
	return nil
}

// Release gives back all that is held.
func (m *Meter) Release() {
	if m.charged > 0 {
		m.limit.Release(m.holder, m.charged)
		m.charged = 0
	}
}

// IsStranger reports whether authentication is on, and the caller has no valid credential.
func (m *Meter) IsStranger() bool { return m.holder.Party == share.Strangers }

// Pace waits, if the caller is a stranger, until the strangers' allowance covers work on so many bytes.
func (m *Meter) Pace(ctx context.Context, bytes int) error {
	if !m.IsStranger() {
		return nil
	}
	select {
	case <-time.After(m.strangers.Spend(time.Now(), bytes)):
		return nil
	case <-ctx.Done():
		return contextError(ctx)
	}
}
