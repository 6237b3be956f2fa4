package ports

import (
	"syscall"

	"github.com/quarrystone/steadyhand/api/tlsconn"
)

// HungUp tells the gateway whether the client has closed its end. It takes two round trips.
func (c *impatientConn) HungUp() bool {
	conn := c.Conn
	if rewound, ok := conn.(*rewoundConn); ok {
		conn = rewound.Conn
	}
	if secure, ok := conn.(*tlsconn.Conn); ok {
		conn = secure.Socket()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && hungUp(raw)
}
