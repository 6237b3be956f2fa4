package local

import "syscall"

// childAttributes ties a replica's life to its parent's, and keeps the terminal's Ctrl-C
// from it, so that the parent decides how it ends.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// holdPort keeps the kernel from giving a port to another program, for a listener or an
// outgoing connection, while the replica that owns it is down. A socket that is bound but not
// listening does that, and still lets the replica listen. On failure the port is merely not held.
func holdPort(port int) (release func()) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	_ = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	return func() { _ = syscall.Close(fd) }
}
