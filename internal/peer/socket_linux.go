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

// TuneSocket does what the kernel allows to keep a connection from stalling. Whatever it
// refuses costs only time.
func TuneSocket(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		// BBR, a common default, spreads a batch out in time, and takes a while to follow a change.
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				break
			}
		}
		// A lost packet otherwise costs up to 200 ms. The least allowed is two of the kernel's
		// ticks, which are 1, 4 or 10 ms.
		for _, micros := range []int{2000, 8000, 20000} {
			if unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpMaxAckDelay, micros) == nil {
				_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpMinRetransmitTimeout, micros+3000)
				break
			}
		}
	})
}

func readCounts(conn syscall.RawConn) (counts socketCounts, ok bool) {
	_ = conn.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = socketCounts{info.Data_segs_out, info.Total_retrans, info.Dsack_dups}, true
		}
	})
	return counts, ok
}
