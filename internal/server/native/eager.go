package native

import (
	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// newFlush returns what one flusher does with each connection.
func newFlush() poll.FlushFunc[*conn] {
	socket := new(eagerWriter)
	return func(c *conn, u poll.Urgency) { c.flush(u, socket) }
}

// An eagerWriter writes what its socket takes at once, and keeps the rest.
type eagerWriter struct {
	socket  *poll.Socket
	secure  *tlsconn.Conn // nil without TLS
	sealed  []byte        // scratch space
	written int
	rest    []byte // for the socket itself, beneath TLS
}

func (w *eagerWriter) Write(p []byte) (int, error) {
	n, taken := 0, len(p)
	if w.secure != nil {
		w.sealed = w.secure.Seal(w.sealed[:0], p)
		p = w.sealed
	}
	if len(w.rest) == 0 {
		n = w.socket.TryWrite(p)
	}
	w.written += n
	w.rest = append(w.rest, p[n:]...)
	return taken, nil
}
