package peer

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// TuneSocket does what the kernel allows to keep a connection from stalling. Whatever it
// refuses costs only time.
func TuneSocket(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTimeout.Milliseconds()))
		// BBR, a common default, spreads a batch out in time, and takes a while to follow a change.
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				break
			}
		}
		// A lost packet otherwise costs up to 200 ms. The least allowed is two of the kernel's
		// ticks, which are 1, 4 or 10 ms. The options are those of Linux 6.15.
		for _, micros := range []int{2000, 8000, 20000} {
			if unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, micros) == nil {
				_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, micros+3000)
				break
			}
		}
	})
}

// ignoreLoss gives a connection BBR, which does not take loss for congestion, if the kernel allows that.
func ignoreLoss(conn syscall.RawConn) {
	_ = conn.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}

// keepUnsentShort has a write wait until the kernel has nearly sent the last. What the kernel holds, the link's owner cannot hold back.
func keepUnsentShort(conn syscall.RawConn) {
	_ = conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, backlogBytes)
	})
}

func readCounts(conn syscall.RawConn) (counts socketCounts, ok bool) {
	_ = conn.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = socketCounts{sent: info.Data_segs_out, resent: info.Total_retrans, needless: info.Dsack_dups}, true
			counts.roundTrip, counts.waiting = time.Duration(info.Min_rtt)*time.Microsecond, info.Notsent_bytes > 0
		}
	})
	return counts, ok
}

func readProgress(conn syscall.RawConn) (progress socketProgress, ok bool) {
	_ = conn.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		unsent := uint64(info.Notsent_bytes)
		// The count of bytes sent includes those that the device refused, so the socket's queue is asked for instead.
		held, inDevice := unsent, uint64(0)
		if info.Unacked > 0 {
			bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			held, inDevice = max(uint64(bytes), unsent), inDeviceQueue(fd)
		}
		progress = socketProgress{
			written: info.Bytes_acked + held,
			acked:   info.Bytes_acked,
			queued:  unsent + inDevice,
			Progress: linkowner.Progress{
				Sent: info.Bytes_acked + held - unsent + info.Bytes_retrans, Packets: info.Data_segs_out, InDevice: inDevice,
			},
		}
		ok = true
	})
	return progress, ok
}

// inDeviceQueue is the memory of the packets that TCP has passed on, and the network device has not yet sent.
func inDeviceQueue(fd uintptr) uint64 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return uint64(memory[unix.SK_MEMINFO_WMEM_ALLOC])
}
