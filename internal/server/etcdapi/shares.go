package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// These are for a server that is given no budget.
	defaultMessageBytes, defaultCallBytes = 512 << 20, 512 << 20

	// A handler costs its goroutines' stacks. One of the Lock and Election services runs a watch as well.
	handlerBytes     = 16 << 10
	lockHandlerBytes = 2 * handlerBytes

	// recognitionTime is how long a connection is left unread for a voter's word on its credential.
	recognitionTime = time.Second
)

// LimitMemory sets what all calls may hold in requests and responses, over gRPC and JSON, and what they may
// cost in themselves; streams of renewals may cost as much again. Each is divided among the callers. It must come before any call.
func (s *Server) LimitMemory(messageBytes, callBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits.Bytes, s.limits.Calls = share.NewLimit(int64(messageBytes)), share.NewLimit(int64(callBytes))
	s.limits.Renewals = share.NewLimit(int64(callBytes))
	s.limits.Room = h2.NewRoom(s.limits.Bytes)
	// The events that wait in watch streams are the backend's, and mostly shared, so they are counted apart.
	s.backlogs = &backlogs{limit: share.NewLimit(int64(messageBytes) / 4)}
}

// ShareHeap has huge responses that go unread give way while isWanted. It must come after LimitMemory, and before any call.
func (s *Server) ShareHeap(isWanted func() bool) { s.limits.Room.HeapIsWanted = isWanted }

// AddressOf returns the tenant of the address that a call came from.
func AddressOf(ctx context.Context) share.Tenant {
	if p, ok := peer.FromContext(ctx); ok {
		return share.Address(p.Addr)
	}
	return 0
}

// holderOf returns whom a call counts against.
func (s *Server) holderOf(ctx context.Context) share.Holder {
	return share.Holder{Tenant: s.backend.Tenant(s.credentialOf(ctx), AddressOf(ctx)), Client: clientOf(ctx)}
}

// Recognize has a relay ask a voter about a caller's credential, unless it has seen that accepted. The context is as for NewMeter.
func (s *Server) Recognize(ctx context.Context) {
	if s.holderOf(ctx).Tenant == share.Unauthenticated {
		s.recognize(ctx)
	}
}

// recognize is holderOf, once a voter has been asked about the credential. A relay knows only those that it has seen accepted.
func (s *Server) recognize(ctx context.Context) share.Holder {
	_, isReplica := s.backend.(service.Maintainer)
	if credential := s.credentialOf(ctx); !isReplica && len(credential) > 0 && !service.IsBadToken(credential) {
		ctx, cancel := context.WithTimeout(ctx, recognitionTime)
		defer cancel()
		service.RequireUser(ctx, s.backend, credential)
	}
	return s.holderOf(ctx)
}

func (s *Server) hasBadToken(ctx context.Context) bool {
	return bytes.Equal(s.credentialOf(ctx), service.BadToken())
}

// expiredInstead gives the better reason for a stranger's call that was refused for want of room, if its token has
// expired. Strangers have little room, and a client that is told only to wait does not log in again.
// A login is left out: etcd's Go client sends its old token with one, and would answer with another at once.
func (s *Server) expiredInstead(c *api.Command, a service.Answer) service.Answer {
	if a.Outcome == service.Refused && errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests) &&
		c.Op != api.Op_OP_AUTHENTICATE && service.IsBadToken(c.Credential) && s.backend.Tenant(c.Credential, 0) == share.Unauthenticated {
		return service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken}
	}
	return a
}
