package rawtcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// AcknowledgeAtOnce undoes expectGreetings for one connection, whose client may not send the rest of its first request
// until the start is acknowledged. It does nothing to one that Listen did not accept.
func AcknowledgeAtOnce(accepted net.Conn) {
	if c, ok := accepted.(*conn); ok {
		_ = c.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	}
}
