package client

import "golang.org/x/sys/unix"

// unackedBytes returns how much has been written to the socket that the other end has yet to acknowledge.
func (w *eagerWriter) unackedBytes() (n int) {
	if w != nil {
		_ = w.raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return n
}
