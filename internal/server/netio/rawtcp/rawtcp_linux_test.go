package rawtcp

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

// connect returns the two ends of a connection, which has outlived its listener.
func connect(t *testing.T) (dialled, accepted net.Conn) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialled, err = net.Dial("tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	_, _ = dialled.Write([]byte("a"))
	if accepted, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	if _, err = accepted.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled, accepted
}

func TestAConnKeepsTheContractOfPackageNet(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialled, accepted := connect(t)
		return accepted, dialled, func() { _, _ = dialled.Close(), accepted.Close() }, nil
	})
}

func control(t *testing.T, c net.Conn, use func(fd int)) {
	if err := c.(*conn).control(func(fd uintptr) { use(int(fd)) }); err != nil {
		t.Fatal(err)
	}
}

func TestAConnHasItsAddressesAndOptions(t *testing.T) {
	dialled, accepted := connect(t)
	got, want := fmt.Sprint(accepted.RemoteAddr(), accepted.LocalAddr()), fmt.Sprint(dialled.LocalAddr(), dialled.RemoteAddr())
	if got != want {
		t.Errorf("its addresses are %s, want %s", got, want)
	}
	control(t, accepted, func(fd int) {
		for _, o := range options {
			if value, err := unix.GetsockoptInt(fd, o.level, o.name); value != o.value {
				t.Errorf("option %v is %d: %v", o, value, err)
			}
		}
	})
}

// Putting off either saves work, but more calls then time out where packets are lost (B880).
func TestNeitherAcceptingNorAcknowledgingIsPutOff(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	seconds, err := unix.GetsockoptInt(int(l.(*listener).socket.fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT)
	if seconds != 0 || err != nil {
		t.Errorf("a client whose greeting is lost is not accepted for %d s: %v", seconds, err)
	}
	silent, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	control(t, accepted, func(fd int) {
		quick, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		if quick != 1 || err != nil {
			t.Errorf("a greeting would not be acknowledged at once: %v", err)
		}
	})
}

// registrations counts the process's epoll instances that have c's socket.
func registrations(t *testing.T, c net.Conn) (n int) {
	var socket unix.Stat_t
	control(t, c, func(fd int) { _ = unix.Fstat(fd, &socket) })
	files, _ := filepath.Glob("/proc/self/fdinfo/*")
	for _, file := range files {
		info, _ := os.ReadFile(file)
		n += strings.Count(string(info), fmt.Sprintf(" ino:%x ", socket.Ino))
	}
	return n
}

func TestAConnIsRegisteredOnlyWhileACallWaits(t *testing.T) {
	dialled, accepted := connect(t)
	read := make(chan error)
	go func() {
		_, err := io.ReadFull(accepted, make([]byte, 1))
		read <- err
	}()
	for registrations(t, accepted) == 0 {
		time.Sleep(time.Millisecond)
	}
	_, _ = dialled.Write([]byte("a"))
	if err := <-read; err != nil || registrations(t, accepted) != 0 {
		t.Errorf("after a read (%v) it has %d registrations", err, registrations(t, accepted))
	}
}

func TestTheLastToCloseFreesWhatTheyShared(t *testing.T) {
	_, accepted := connect(t)
	l := accepted.(*conn).listener
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) || !errors.Is(l.Close(), net.ErrClosed) {
		t.Errorf("a closed listener says %v", err)
	}
	var pipe [2]int
	_ = unix.Pipe(pipe[:])
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	if err := l.waits.readers.add(int32(pipe[0]), nil); err != nil {
		t.Fatalf("while a connection is open: %v", err)
	}
	accepted.Close()
	for _, set := range []*waitSet{l.waits.readers, l.waits.writers} {
		if err := set.add(int32(pipe[1]), nil); !errors.Is(err, unix.EBADF) {
			t.Errorf("afterwards: %v", err)
		}
	}
}
