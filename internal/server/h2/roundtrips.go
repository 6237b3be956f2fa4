package h2

import (
	"time"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// RoundTrip is poll.Socket's.
func (s Socket) RoundTrip() (trip, age time.Duration) {
	if secure, ok := s.Conn.(*tlsconn.Conn); ok {
		return poll.NewSocket(secure.Socket()).RoundTrip()
	}
	return poll.NewSocket(s.Conn).RoundTrip()
}

// SomeEtcdClients looks at so many connections, chosen at random, and returns those of etcd's Go client.
func (s *Server) SomeEtcdClients(most int) (sockets []Socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if most--; most < 0 {
			break
		}
		if c.etcdClient.Load() && !c.proxied.Load() {
			sockets = append(sockets, c.socket)
		}
	}
	return sockets
}
