package rawtcp

import (
	"io"
	"net"
	"syscall"

	"github.com/quarrystone/steadyhand/api/dial"
)

// A quietSocket makes short reads and writes without telling the runtime of a system call. They never block, but each
// would wake its monitor thread, which then polls every 20 µs and hands the processor to yet another thread.
type quietSocket struct {
	*net.TCPConn
	raw    syscall.RawConn
	reader io.Reader
}

// Quieten returns the cheapest way to use a connection of package net's.
func Quieten(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return quietSocket{tcp, raw, dial.QuietReader(tcp)}
}

func (s quietSocket) Read(p []byte) (int, error) { return s.reader.Read(p) }

// Write leaves waiting, and finding errors, to an ordinary write. Calls must not overlap.
func (s quietSocket) Write(p []byte) (n int, err error) {
	err = s.raw.Write(func(fd uintptr) (done bool) {
		n = dial.Send(fd, p)
		return true
	})
	if err != nil || n == len(p) {
		return n, err
	}
	rest, err := s.TCPConn.Write(p[n:])
	return n + rest, err
}
