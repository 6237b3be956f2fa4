package rawtcp

import (
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// quietBytes is the most that one quiet call moves, since a collection must wait for it.
const quietBytes = 64 << 10

// A quietSocket makes short reads and writes without telling the runtime of a system call. They never block, but each
// would wake its monitor thread, which then polls every 20 µs and hands the processor to yet another thread.
type quietSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

// Quieten returns the cheapest way to use a connection of package net's.
func Quieten(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return quietSocket{tcp, raw}
}

func (s quietSocket) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > quietBytes {
		return s.TCPConn.Read(p)
	}
	var n int
	var errno syscall.Errno
	err := s.raw.Read(func(fd uintptr) (done bool) {
		n, errno = Transfer(unix.SYS_RECVFROM, fd, p, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write leaves waiting, and finding errors, to an ordinary write. Calls must not overlap.
func (s quietSocket) Write(p []byte) (n int, err error) {
	if len(p) <= quietBytes {
		err = s.raw.Write(func(fd uintptr) (done bool) {
			n, _ = Transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
			return true
		})
	}
	if err != nil || n == len(p) {
		return n, err
	}
	rest, err := s.TCPConn.Write(p[n:])
	return n + rest, err
}
