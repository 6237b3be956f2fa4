package node

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

// readiness announces that the replica answers every kind of client. That is a little later than
// when it has caught up, since the gRPC server must first have stopped turning connections away.
type readiness struct {
	log       *slog.Logger
	reached   chan struct{} // closed at the first announcement
	reach     func()
	announced atomic.Bool // since the replica last began to serve
}

func newReadiness(log *slog.Logger) *readiness {
	reached := make(chan struct{})
	return &readiness{log: log, reached: reached, reach: sync.OnceFunc(func() { close(reached) })}
}

// observe is told of a stance that the gRPC server has already adopted. Only one goroutine may call it.
func (r *readiness) observe(status *service.Status, stance etcdapi.Mode) {
	switch {
	case !status.Serving:
		r.announced.Store(false)
	case !r.announced.Load() && stance != etcdapi.Shedding:
		r.announced.Store(true)
		// The second half is etcd's wording, which scripts wait for.
		r.log.Info("caught up and confirmed: ready to serve client requests", "index", status.Applied)
		r.reach()
	}
}

// announceWithin is how long a probe of a replica that has caught up waits for the announcement.
const announceWithin = time.Second

// probed is a replica as its probes see it: one that serves only once that has been announced.
type probed struct {
	service.Backend
	readiness *readiness
}

func (p probed) Status() (*service.Status, <-chan struct{}) {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		status, changed := p.Backend.Status()
		if !status.Serving || p.readiness.announced.Load() {
			return status, changed
		}
		if time.Since(began) >= announceWithin {
			early := *status
			early.Serving, early.Waiting = false, "caught up, but not yet taking calls"
			return &early, changed
		}
	}
}
