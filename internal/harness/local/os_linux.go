package local

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// stillRuns reports whether a child has yet to stop or exit. Its threads go on for a moment after a signal to stop.
func stillRuns(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo == 0
}

// childAttributes ties a replica's life to its parent's, and keeps the terminal's Ctrl-C
// from it, so that the parent decides how it ends.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// reserve takes a port, any if it is zero, and keeps the kernel from giving it to another program
// while its replica is starting or down. A socket that is bound but never listens does that,
// and still lets the replica listen.
func reserve(port int) (reservation, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return reservation{}, err
	}
	release := sync.OnceFunc(func() { _ = syscall.Close(fd) }) // A second close could hit another socket.
	var bound syscall.Sockaddr
	if err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err == nil {
		bound, err = syscall.Getsockname(fd)
	}
	if err != nil {
		release()
		return reservation{}, err
	}
	return reservation{bound.(*syscall.SockaddrInet4).Port, release}, nil
}
