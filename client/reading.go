package client

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// Calls are held back from a connection that its replica is slow to read. The rules are in package routing.

func (l *link) probe(token []byte) {
	l.enqueue(api.Kind_KIND_PING, &api.Request{Id: routing.ProbeID, Command: &api.Command{Credential: token}})
}

func (r *router) echoed(l *link) {
	r.mu.Lock()
	defer r.unlock()
	if !l.closed {
		now := time.Now()
		r.policy.Echoed(l.endpoint.route, r.clock.read(now))
		r.schedulePlan(now)
	}
}
