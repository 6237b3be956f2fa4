package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip returns the kernel's estimate, or zero, and the time since the other machine last acknowledged anything.
func (s *Socket) RoundTrip() (trip, age time.Duration) {
	if s != nil {
		_ = s.control.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip, age = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Last_ack_recv)*time.Millisecond
			}
		})
	}
	return trip, age
}
