package etcdapi

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A leaderMonitor knows whether the replica has lacked a leader for its grace.
type leaderMonitor struct {
	grace  time.Duration
	onLost func()
	// lost is closed when that becomes so, and replaced when a leader is found.
	lost atomic.Pointer[chan struct{}]
}

func newLeaderMonitor() *leaderMonitor {
	m := &leaderMonitor{grace: api.LeaderlessGrace, onLost: func() {}}
	m.lost.Store(new(make(chan struct{})))
	return m
}

func (m *leaderMonitor) run(ctx context.Context, b service.Backend) {
	var graceOver <-chan time.Time
	for {
		st, changed := b.Status()
		switch {
		case st.Leader != 0:
			graceOver = nil
			if m.isLost() {
				m.lost.Store(new(make(chan struct{})))
			}
		case graceOver == nil:
			graceOver = time.After(m.grace)
		}
		select {
		case <-changed:
		case <-graceOver:
			close(*m.lost.Load())
			m.onLost()
		case <-ctx.Done():
			return
		}
	}
}

func (m *leaderMonitor) isLost() bool { return isClosed(*m.lost.Load()) }

// lostFor returns a channel that is closed when the stream with this context must end for
// want of a leader. It is nil if the client does not require one.
func (m *leaderMonitor) lostFor(ctx context.Context) <-chan struct{} {
	if !requiresLeader(ctx) {
		return nil
	}
	return *m.lost.Load()
}

func requiresLeader(ctx context.Context) bool {
	v := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)
	return len(v) > 0 && v[0] == rpctypes.MetadataHasLeader
}
