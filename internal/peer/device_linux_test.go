package peer

import (
	"net"
	"net/netip"
	"regexp"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADeviceCountsWhatItSends(t *testing.T) {
	const loopback, size = 1, 30_000 // Linux gives it the first index in every namespace.
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	var kernel rtnetlink
	defer kernel.close()
	before, _ := kernel.deviceSent(loopback)
	if _, err := socket.WriteTo(make([]byte, size), socket.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	if after, ok := kernel.deviceSent(loopback); !ok || after < before+size {
		t.Errorf("the count went from %d to %d, and ok is %v", before, after, ok)
	}
	if _, ok := kernel.deviceSent(1 << 30); ok {
		t.Error("a device that does not exist has a count")
	}
}

// B2346. A full socket stands for a kernel that holds the request. In a raw call, the request would not show as a system
// call, and taking the stacks, which stops every goroutine as a collection does, would wait for it.
func TestARequestThatTheKernelHoldsStopsNoOtherGoroutine(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	for err == nil {
		err = unix.Sendto(ends[0], []byte{0}, unix.MSG_DONTWAIT, nil)
	}
	kernel, returned := rtnetlink{socket: &ends[0]}, make(chan struct{})
	go func() {
		defer close(returned)
		defer kernel.close()
		kernel.deviceSent(1)
	}()
	defer func() {
		_ = unix.Close(ends[1])
		<-returned
	}()
	held := regexp.MustCompile(`\[syscall[^\n]*\n([^\n]+\n)*[^\n]*rtnetlink\)\.ask`)
	for stacks := make([]byte, 1<<20); !held.Match(stacks[:runtime.Stack(stacks, true)]); runtime.Gosched() {
		select {
		case <-returned:
			t.Fatal("the request was not made by an ordinary system call")
		default:
		}
	}
}

func TestAPeerOnThisMachineUsesNoLink(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "::ffff:127.0.0.1", "::1"} {
		if device := deviceTowards(netip.MustParseAddr(address)); device != 0 {
			t.Errorf("%s is reached by device %d", address, device)
		}
	}
}

func BenchmarkDeviceSent(b *testing.B) {
	var kernel rtnetlink
	defer kernel.close()
	for b.Loop() {
		kernel.deviceSent(1)
	}
}
