package etcdapi

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// ClientRoundTrips samples what the kernel knows of etcd's Go clients. Most of those that have lately been heard, or
// that are parked, are at least near away, and most of all are at most far away. Either is zero if there is none.
func (s *Server) ClientRoundTrips() (near, far time.Duration) {
	const sampled, lately = 16, 2 * time.Second
	var sockets []h2.Socket
	s.mu.Lock()
	for _, g := range s.parkedConns.waiting[max(0, len(s.parkedConns.waiting)-sampled):] {
		sockets = append(sockets, g.Socket)
	}
	guests, g := len(sockets), s.current
	s.mu.Unlock()
	if g != nil {
		sockets = append(sockets, g.transport.SomeEtcdClients(sampled)...)
	}
	var recent, all []time.Duration
	for i, socket := range sockets {
		trip, age := socket.RoundTrip()
		if all = append(all, trip); age < lately || i < guests {
			recent = append(recent, trip)
		}
	}
	return quartile(recent, 1), quartile(all, 3)
}

func quartile(values []time.Duration, which int) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)*which/4]
}
