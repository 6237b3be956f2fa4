package ports

import (
	"net"
	"syscall"
)

// reservedDescriptors are kept from clients, for the log, checkpoints and peers.
const reservedDescriptors = 256

// A Room is how many connections the ports of one kind may have.
type Room struct {
	descriptors uint64      // the first number that they may not hold
	connections uint64      // which are divided among the addresses that they come from
	busy        func() bool // unless nil, says that connections should be left waiting in the kernel
}

// ConsoleRoom reaches past the clients' descriptors, so that a crowd of them does not blind the operator.
// It is small, so that a crowd at the console does not shut clients out.
func ConsoleRoom() Room {
	return Room{descriptors: clientDescriptors() + reservedDescriptors/8, connections: 512}
}

// PeerRoom reaches past both, so that neither cuts the replica off.
func PeerRoom() Room {
	return Room{descriptors: clientDescriptors() + reservedDescriptors/4, connections: 1024}
}

// clientRoom takes the operator's limit, if that is positive.
func clientRoom(limit int) Room {
	room := Room{descriptors: clientDescriptors(), connections: clientDescriptors()}
	if limit > 0 {
		room.connections = uint64(limit)
	}
	return room
}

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
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { past = uint64(fd) >= limit })
	}
	return past
}
