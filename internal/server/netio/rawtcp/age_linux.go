package rawtcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
)

// longestTick is the coarsest that the kernel's clock for TCP can be. An age of one tick may be no time at all.
const longestTick = 10 * time.Millisecond

// InputAge returns how long ago a socket last received data, or was connected. It is zero if that is too short to tell,
// or the connection is not from Listen.
func InputAge(c net.Conn) (age time.Duration) {
	if own, ok := c.(*conn); ok {
		_ = own.control(func(fd uintptr) { age = inputAge(int(fd)) }) // A closed socket has no input.
	}
	return age
}

func inputAge(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	if age := time.Duration(info.Last_data_recv) * time.Millisecond; age > longestTick {
		return age
	}
	return 0
}

// Accepted says how long a connection from Listen waited in the kernel.
func Accepted(c net.Conn) arrival.Connection {
	if own, ok := c.(*conn); ok {
		return own.accepted
	}
	return arrival.Connection{}
}
