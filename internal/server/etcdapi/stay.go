package etcdapi

import (
	"context"
	"errors"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A replica that must catch up sends its clients away. Only etcd's Go client is known to resume its watches, and to repeat a
// wait for a lock. Those of other clients stay, as on etcd, for as long as the backend keeps them: see service.PausingSink.

const (
	// reopenWait is how long after it has caught up a server may still be shedding.
	reopenWait = time.Second
	// A step of a wait that was turned away meanwhile is made again after stepRest.
	stepRest = 50 * time.Millisecond
)

// repeatsKey marks a call of etcd's Go client to Lock or Election.
type repeatsKey struct{}

// stays reports whether a call with a goroutine is to wait for a replica that is catching up.
func stays(ctx context.Context) bool { return ctx.Value(repeatsKey{}) == nil }

// noteCatchingUp reports whether the backend is keeping watches while it catches up, or was a moment ago.
func (s *Server) noteCatchingUp() bool {
	now := s.usher.now()
	if st, _ := s.backend.Status(); st.WatchesPaused {
		s.reopensBy.Store(int64(now + reopenWait))
	}
	return now < time.Duration(s.reopensBy.Load())
}

// outwait is locks.Service's Outwait.
func (s *Server) outwait(ctx context.Context, err error) bool {
	turnedAway := errors.Is(err, errTryElsewhere) || errors.Is(err, api.ErrNotServing)
	if !turnedAway || !stays(ctx) {
		return false
	}
	if replica, ok := s.backend.(service.Maintainer); ok && !s.noteCatchingUp() {
		replica.FreshStatus(ctx) // A replica refuses its reads before it publishes why.
	}
	if !s.noteCatchingUp() {
		return false
	}
	select {
	case <-time.After(stepRest):
		return true
	case <-ctx.Done():
		return false
	}
}
