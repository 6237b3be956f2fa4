package peer

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A forwardingError says that a greeting has been accepted, and that what follows is not the transport's to read.
type forwardingError struct{ from uint64 }

func (forwardingError) Error() string { return "the connection is for clients' calls" }

// GreetForwarding prepares a new connection to a member's address for Config.Forwarded at the other end. It passes the same
// checks as any between replicas. The caller must speak first on it, and close the socket if this takes too long.
func (t *Transport) GreetForwarding(ctx context.Context, socket net.Conn, address string) (net.Conn, error) {
	hello := &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID, Forwarding: true}
	for id, r := range t.peers.Load().routes {
		if slices.Contains(r.addresses, address) {
			hello.To = id
		}
	}
	l, answer, err := t.exchange(ctx, socket, address, hello, nil)
	if err != nil {
		return nil, err
	}
	if answer.Refusal != "" {
		return nil, fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	}
	return l.Conn, nil
}

// Addresses returns those of all the other members, in order.
func (t *Transport) Addresses() (addresses []string) {
	for _, r := range t.peers.Load().routes {
		addresses = append(addresses, r.addresses...)
	}
	slices.Sort(addresses)
	return addresses
}
