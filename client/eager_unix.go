//go:build unix

package client

import (
	"net"
	"syscall"

	"github.com/quarrystone/steadyhand/api/dial"
)

// An eagerWriter writes as much as a socket takes at once. That lets a caller send its own
// command, with no hand-over to another goroutine and no risk of waiting for a frozen replica.
type eagerWriter struct {
	raw     syscall.RawConn
	attempt func(fd uintptr) bool // made once, since a closure for each write would be allocated
	bytes   []byte
	written int
}

// newEagerWriter returns nil, which writes nothing, unless conn is a plain socket.
func newEagerWriter(conn net.Conn) *eagerWriter {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	w := &eagerWriter{raw: raw}
	w.attempt = func(fd uintptr) bool {
		w.written = dial.Send(fd, w.bytes)
		return true
	}
	return w
}

// write returns how much of p was written. Errors are left for an ordinary write to find.
func (w *eagerWriter) write(p []byte) int {
	if w == nil {
		return 0
	}
	w.bytes, w.written = p, 0
	_ = w.raw.Write(w.attempt)
	w.bytes = nil
	return w.written
}

// hasInput reports whether the socket has bytes that have yet to be read. It may be called during a write.
func (w *eagerWriter) hasInput() bool {
	if w == nil {
		return false
	}
	n := 0
	_ = w.raw.Control(func(fd uintptr) {
		// The socket does not block, and an error leaves n below one.
		n, _, _ = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	})
	return n > 0
}

func (w *eagerWriter) unackedBytes() int {
	if w == nil {
		return 0
	}
	return dial.UnackedBytes(w.raw)
}
