package dial

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// UnackedBytes returns how much has been written to a socket that the other end has yet to acknowledge.
func UnackedBytes(socket syscall.RawConn) (n int) {
	_ = socket.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return n
}
