//go:build linux

package network

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/shell"
)

// A delay line holds this much. Beyond that it drops frames, as a switch does.
const (
	lineFrames = 1 << 17
	lineBytes  = 256 << 20
)

// A delayLine stands in for netem. A host's frames are diverted to a tap device, held by a helper process,
// and written back to the tap, which is also a port of the bridge.
//
// The helper is a process of its own because the caller also generates the load. As goroutines there, the lines would
// wait behind every busy client, and a burst among the clients would hold up the packets between the replicas.
type delayLine struct {
	helper  *exec.Cmd
	control io.WriteCloser // takes delays; the helper ends when this closes
	answers *json.Decoder  // of each delay, once it is in force
}

// newDelayLine runs helper, a command that calls DelayMain.
func newDelayLine(device string, helper []string) (*delayLine, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	err = attach(fd, device)
	tap := os.NewFile(uintptr(fd), device)
	defer tap.Close()
	if err != nil {
		return nil, fmt.Errorf("making %s: %w", device, err)
	}
	return startDelayLine(tap, helper)
}

func startDelayLine(tap *os.File, helper []string) (_ *delayLine, err error) {
	l := &delayLine{helper: exec.Command(helper[0], helper[1:]...)}
	l.helper.ExtraFiles, l.helper.Stderr = []*os.File{tap}, os.Stderr
	l.helper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the lab to handle
	if l.control, err = l.helper.StdinPipe(); err != nil {
		return nil, err
	}
	answers, err := l.helper.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := l.helper.Start(); err != nil {
		return nil, fmt.Errorf("starting a delay line: %w", err)
	}
	l.answers = json.NewDecoder(answers)
	return l, nil
}

// set returns once the delay is in force.
func (l *delayLine) set(delay time.Duration) error {
	if err := errors.Join(json.NewEncoder(l.control).Encode(delay), l.answers.Decode(&delay)); err != nil {
		return fmt.Errorf("the delay line has ended: %w", err)
	}
	return nil
}

func (l *delayLine) close() {
	l.control.Close()
	_ = l.helper.Wait() // it has reported any failure itself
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

// DelayMain is the helper process of a delay line. It inherits the tap, and reads delays from standard input until that ends.
func DelayMain() error {
	fd := syscall.Stderr + 1
	if err := unix.SetNonblock(fd, true); err != nil {
		return errors.New("this command is only for the lab's own use")
	}
	q := &frameQueue{tap: os.NewFile(uintptr(fd), "tap"), frames: make(chan *frame, lineFrames)}
	q.free.New = func() any { return new(frame) }
	go q.receive()
	go q.release()
	for input, delay := json.NewDecoder(os.Stdin), int64(0); input.Decode(&delay) == nil; {
		q.delay.Store(delay)
		if err := json.NewEncoder(os.Stdout).Encode(delay); err != nil {
			return err
		}
	}
	return nil
}

// A frameQueue holds the frames that are on their way.
type frameQueue struct {
	tap          *os.File
	frames       chan *frame
	free         sync.Pool // with so small a heap, garbage would mean dozens of collections a second
	delay, bytes atomic.Int64
}

type frame struct {
	due  time.Time
	data []byte
}

func (q *frameQueue) receive() {
	const offloadHeader = 10
	for buffer := make([]byte, 1<<17); ; {
		n, err := q.tap.Read(buffer)
		if err != nil {
			return
		}
		// A broadcast comes from the bridge, not from the host, and must not go round again.
		broadcast := n <= offloadHeader || buffer[offloadHeader]&1 == 1
		if !broadcast && len(q.frames) < lineFrames && q.bytes.Load() < lineBytes {
			q.bytes.Add(int64(n))
			f := q.free.Get().(*frame)
			f.due, f.data = time.Now().Add(time.Duration(q.delay.Load())), append(f.data[:0], buffer[:n]...)
			q.frames <- f
		}
	}
}

func (q *frameQueue) release() {
	for f := range q.frames {
		for left := time.Until(f.due); left > 0; left = time.Until(f.due) {
			pause := unix.NsecToTimespec(int64(left)) // Go's own sleep is only good to a millisecond
			_ = unix.Nanosleep(&pause, nil)
		}
		_, _ = q.tap.Write(f.data) // a failure is a lost packet
		q.bytes.Add(-int64(len(f.data)))
		q.free.Put(f)
	}
}
