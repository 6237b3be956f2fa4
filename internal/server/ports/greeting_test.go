package ports

import (
	"context"
	"net"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

// A lateConn delivers its greeting at the very moment when the replica stops.
type lateConn struct {
	net.Conn
	stop context.CancelFunc
}

func (c lateConn) Read(p []byte) (int, error) {
	c.stop()
	return copy(p, api.Preface), nil
}

func TestAConnectionThatIsBeingClosedIsNotServed(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	near, far := net.Pipe()
	defer near.Close()
	if greeting, err := readGreeting(ctx, lateConn{far, stop}); err == nil {
		t.Errorf("it was passed on with the greeting %q", greeting)
	}
}
