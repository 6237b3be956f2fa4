package node

import (
	"log/slog"
	"sync"

	"github.com/quarrystone/steadyhand/internal/etcdapi"
	"github.com/quarrystone/steadyhand/internal/service"
)

// readiness announces that the replica answers every kind of client. That is a little later than
// when it has caught up, since the gRPC server must first have stopped turning connections away.
type readiness struct {
	log       *slog.Logger
	reached   chan struct{} // closed at the first announcement
	reach     func()
	announced bool // since the replica last began to serve
}

func newReadiness(log *slog.Logger) *readiness {
	reached := make(chan struct{})
	return &readiness{log: log, reached: reached, reach: sync.OnceFunc(func() { close(reached) })}
}

// observe is told of a stance that the gRPC server has already adopted. Only one goroutine may call it.
func (r *readiness) observe(status *service.Status, stance etcdapi.Stance) {
	switch {
	case !status.Serving:
		r.announced = false
	case !r.announced && stance != etcdapi.Shedding:
		r.announced = true
		// The second half is etcd's wording, which scripts wait for.
		r.log.Info("caught up and confirmed: ready to serve client requests", "index", status.Applied)
		r.reach()
	}
}
