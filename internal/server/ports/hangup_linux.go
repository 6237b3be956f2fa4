package ports

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// hungUp first acknowledges all that has come. After a loss the sender resends one segment, and holds the rest back until then.
func hungUp(socket syscall.RawConn) bool {
	const margin, longestWait = time.Millisecond, time.Second
	var info *unix.TCPInfo
	var err error
	look := func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // It fails only if the next does.
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	}
	if socket.Control(look) != nil || err != nil {
		return false
	}
	time.Sleep(min(margin+2*time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond, longestWait))
	return socket.Control(look) == nil && err == nil && info.State != unix.BPF_TCP_ESTABLISHED
}
