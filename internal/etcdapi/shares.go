package etcdapi

import (
	"context"

	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/etcdapi/transport"
	"github.com/quarrystone/steadyhand/internal/share"
)

const (
	// These are for a server that is given no budget.
	defaultMessageBytes, defaultCallBytes = 512 << 20, 512 << 20

	// A handler costs its goroutines' stacks. One of the Lock and Election services runs a watch as well.
	handlerBytes     = 16 << 10
	lockHandlerBytes = 2 * handlerBytes
)

// LimitMemory sets what all calls may hold in requests and responses, over gRPC and JSON, and what they may
// cost in themselves; streams of renewals may cost as much again. Each is divided among the callers. It must come before any call.
func (s *Server) LimitMemory(messageBytes, callBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits.Bytes, s.limits.Calls = share.NewLimit(int64(messageBytes)), share.NewLimit(int64(callBytes))
	s.limits.Renewals = share.NewLimit(int64(callBytes))
	s.limits.Room = transport.NewRoom(s.limits.Bytes)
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
