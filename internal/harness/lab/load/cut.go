package load

import (
	"os"
	"strconv"
	"syscall"
)

// cutConnections ends every TCP connection of this process behind its owner's back, as the restart
// of a load balancer or a firewall would. It needs no help from the client library.
func cutConnections() {
	entries, _ := os.ReadDir("/dev/fd")
	var sockets []int
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		switch peer, _ := syscall.Getpeername(fd); peer.(type) {
		case *syscall.SockaddrInet4, *syscall.SockaddrInet6:
			sockets = append(sockets, fd)
		}
	}
	for _, fd := range sockets {
		_ = syscall.Shutdown(fd, syscall.SHUT_RDWR) // it fails only if the connection has just ended
	}
}
