package etcdapi

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// leaderlessGrace is how long a replica must lack a leader before it tells clients that
// require one. They give up their watches on hearing it, and a routine change of leader is
// over in milliseconds.
const leaderlessGrace = time.Second

// streamGrace is the same for watches and renewals, which etcd ends only after three election timeouts. It outlasts the 3 s that
// a replica may need to find another way to its peers. etcd's Go client reopens its streams meanwhile, so new ones have it too,
// and so do the logins that come before them.
const streamGrace = 4 * time.Second

// A leaderMonitor knows whether the replica has lacked a leader for its grace.
type leaderMonitor struct {
	grace  time.Duration
	onLost func()
	// lost is closed when that becomes so, and replaced when a leader is found.
	lost atomic.Pointer[chan struct{}]
}

func newLeaderMonitor() *leaderMonitor {
	m := &leaderMonitor{grace: leaderlessGrace, onLost: func() {}}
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
