package unread

import "golang.org/x/sys/unix"

// counts returns how many bytes a socket has received in all, and how many of them are unread. Both are zero if none is.
func counts(fd uintptr) (received, unread uint64) {
	n, err := unix.IoctlGetUint32(int(fd), unix.SIOCINQ)
	if err != nil || n == 0 {
		return 0, 0
	}
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Bytes_received, uint64(n)
}
