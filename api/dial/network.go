package dial

import (
	"context"
	"net"
)

// A Func connects to a host and a port.
type Func func(ctx context.Context, target string) (net.Conn, error)

type funcKey struct{}

// WithFunc returns a context under which TCP calls dial, and neither looks up a name nor opens a socket.
// It lets tests run replicas, relays and clients on a network in memory. Those must therefore dial under
// a context that descends from the one that they were given, and accept a connection that is not a socket.
func WithFunc(ctx context.Context, dial Func) context.Context {
	return context.WithValue(ctx, funcKey{}, dial)
}
