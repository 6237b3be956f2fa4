package dial

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Transfer reads or writes a stream socket, without waiting. The runtime is not told, or it would pass
// this thread's processor to another thread in the middle of many such calls.
//
// A collection stops the whole process until the call returns. So it is not for netlink sockets, whose requests wait for the kernel's locks.
func Transfer(call, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// quietBytes is the most that one Transfer moves here, since a collection must wait for it.
const quietBytes = 64 << 10

// Send returns how much of p a non-blocking socket took at once. Errors are left for an ordinary write to find.
func Send(fd uintptr, p []byte) (n int) {
	if len(p) > quietBytes {
		n, _ = syscall.Write(int(fd), p)
		return max(n, 0)
	}
	n, _ = Transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
	return n
}

// QuietReader returns a reader of conn that makes its short reads by Transfer, if conn is plain TCP. Reads must not overlap.
func QuietReader(conn net.Conn) io.Reader {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	r := &quietReader{conn: tcp}
	r.raw, _ = tcp.SyscallConn() // It fails only for a connection that was never open.
	r.attempt = func(fd uintptr) (done bool) {
		r.n, r.errno = Transfer(unix.SYS_RECVFROM, fd, r.into, 0)
		return r.errno != unix.EAGAIN
	}
	return r
}

type quietReader struct {
	conn    *net.TCPConn
	raw     syscall.RawConn
	attempt func(fd uintptr) bool // made once, since a closure for each read would be allocated
	into    []byte
	n       int
	errno   syscall.Errno
}

func (r *quietReader) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > quietBytes {
		return r.conn.Read(p)
	}
	r.into = p
	err := r.raw.Read(r.attempt)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}
