//go:build !linux

package local

import (
	"net"
	"syscall"
)

// stillRuns cannot tell here, and takes a signal to stop to act at once.
func stillRuns(int) bool { return false }

// childAttributes leaves a replica in its parent's process group. Only Linux can tie a child's
// life to its parent's; this way at least Ctrl-C and a closed terminal reach both.
func childAttributes() *syscall.SysProcAttr { return nil }

// reserve finds a port that is free now, any if it is zero. It cannot hold the port: here a bound
// socket would keep the replica from listening.
func reserve(port int) (reservation, error) {
	l, err := net.Listen("tcp4", reservation{port: port}.address())
	if err != nil {
		return reservation{}, err
	}
	return reservation{l.Addr().(*net.TCPAddr).Port, func() {}}, l.Close()
}
