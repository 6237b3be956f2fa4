package ports

import (
	"sync"
	"sync/atomic"

	"github.com/quarrystone/steadyhand/internal/server/native"
)

// A headcount limits the clients' connections, over all protocols.
type headcount struct {
	limit   int
	crowded func() bool
	native  *native.Server // counts its own
	others  atomic.Int64   // those that have yet to show their protocol, and gRPC's and HTTP's
}

// enter counts a new connection, unless there is no room. Leave may be called many times.
func (h *headcount) enter() (leave func(), ok bool) {
	if h.crowded != nil && h.crowded() {
		return nil, false
	}
	if h.limit <= 0 {
		return func() {}, true
	}
	if int(h.others.Add(1))+h.native.Clients() > h.limit {
		h.others.Add(-1)
		return nil, false
	}
	return sync.OnceFunc(func() { h.others.Add(-1) }), true
}
