package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Socket options of Linux 6.15, in microseconds.
const (
	tcpMinRetransmitTimeout = 45
	tcpMaxAckDelay          = 46
)

// tuneSocket does what the kernel allows to keep a lost packet from stalling a connection.
// Without the newer options it waits 200 ms or more to send one again.
func tuneSocket(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		// The least allowed is two of the kernel's ticks, which are 1, 4 or 10 ms.
		for _, micros := range []int{2000, 8000, 20000} {
			if unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpMaxAckDelay, micros) == nil {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpMinRetransmitTimeout, micros+3000)
				return
			}
		}
	})
}
