package ports

import (
	"net"
	"syscall"
)

// reservedDescriptors are kept from clients, for the log, checkpoints and peers.
const reservedDescriptors = 256

// ConsoleDescriptors is past the clients' limit, so that a crowd of them does not blind the operator.
func ConsoleDescriptors() uint64 { return clientDescriptors() + reservedDescriptors/8 }

// PeerDescriptors is past both, so that neither cuts the replica off.
func PeerDescriptors() uint64 { return clientDescriptors() + reservedDescriptors/4 }

// clientDescriptors returns the first descriptor number that a client may not hold.
func clientDescriptors() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024 - reservedDescriptors
	}
	return limit.Cur - min(reservedDescriptors, limit.Cur/4)
}

// beyond reports whether conn's descriptor is at or past limit. The system hands out the
// lowest free number, so that needs no count of the connections.
func beyond(conn net.Conn, limit uint64) (past bool) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { past = uint64(fd) >= limit })
	}
	return past
}
