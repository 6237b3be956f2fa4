//go:build linux

package network

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/shell"
)

// A delay line holds this much. Beyond that it drops frames, as a switch does.
const (
	lineFrames = 1 << 17
	lineBytes  = 256 << 20
)

// A delayLine stands in for netem. A host's frames are diverted to a tap device, held here,
// and written back to the tap, which is also a port of the bridge.
type delayLine struct {
	tap          *os.File
	delay, bytes atomic.Int64
}

type frame struct {
	due  time.Time
	data []byte
}

func newDelayLine(device string) (*delayLine, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	if err := attach(fd, device); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("making %s: %w", device, err)
	}
	l := &delayLine{tap: os.NewFile(uintptr(fd), device)}
	frames := make(chan frame, lineFrames)
	go l.receive(frames)
	go l.release(frames)
	return l, nil
}

func attach(fd int, device string) error {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	// With offloads, frames cross unsegmented, behind a header that is handed back untouched.
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	if err := unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4); err != nil {
		return err
	}
	// The bridge must neither learn that the host lives on this port, nor send anything to it.
	return shell.Lines(`ip link set %[1]s master bridge0 txqueuelen 20000
		ip link set %[1]s type bridge_slave learning off flood off mcast_flood off
		ip link set %[1]s up`, device)
}

func (l *delayLine) receive(frames chan<- frame) {
	const offloadHeader = 10
	defer close(frames)
	for buffer := make([]byte, 1<<17); ; {
		n, err := l.tap.Read(buffer)
		if err != nil {
			return
		}
		// A broadcast comes from the bridge, not from the host, and must not go round again.
		broadcast := n <= offloadHeader || buffer[offloadHeader]&1 == 1
		if !broadcast && len(frames) < lineFrames && l.bytes.Load() < lineBytes {
			l.bytes.Add(int64(n))
			frames <- frame{time.Now().Add(time.Duration(l.delay.Load())), bytes.Clone(buffer[:n])}
		}
	}
}

func (l *delayLine) release(frames <-chan frame) {
	for f := range frames {
		for left := time.Until(f.due); left > 0; left = time.Until(f.due) {
			pause := unix.NsecToTimespec(int64(left)) // Go's own sleep is only good to a millisecond
			_ = unix.Nanosleep(&pause, nil)
		}
		_, _ = l.tap.Write(f.data) // a failure is a lost packet
		l.bytes.Add(-int64(len(f.data)))
	}
}
