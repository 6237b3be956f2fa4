package rawtcp

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
)

// Accepted sockets inherit these options. They are the ones that package net sets on each.
var options = []struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 9},
}

// A listener that has accepted crowdConns within one gatherTime lets the next ones gather for as long, and is not woken for each.
const (
	crowdConns = 2
	gatherTime = 2 * time.Millisecond
)

type listener struct {
	socket  conn
	address net.Addr
	waits   *waits

	// Those of the Accept that has its turn.
	periodEnds time.Time
	accepted   int // in that period
}

// Listen is net.Listen for TCP.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: setOptions}
	config.SetMultipathTCP(false) // whose sockets do not inherit options on every kernel
	bound, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer bound.Close()
	l := &listener{address: bound.Addr()}
	l.socket.listener = l
	l.waits, err = newWaits()
	if err != nil {
		return nil, err
	}
	l.socket.fd, err = duplicate(bound.(*net.TCPListener))
	if err != nil {
		l.waits.release()
		return nil, err
	}
	return l, nil
}

func duplicate(open *net.TCPListener) (_ int32, err error) {
	var second int
	control, _ := open.SyscallConn()
	_ = control.Control(func(first uintptr) { second, err = unix.FcntlInt(first, unix.F_DUPFD_CLOEXEC, 0) })
	return int32(second), os.NewSyscallError("fcntl", err)
}

func setOptions(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) {
		for _, o := range options {
			refused = errors.Join(refused, unix.SetsockoptInt(int(fd), o.level, o.name, o.value))
		}
	})
	return errors.Join(err, os.NewSyscallError("setsockopt", refused))
}

func (l *listener) Accept() (net.Conn, error) {
	var accepted *conn
	var refused error
	for accepted == nil {
		err := l.socket.insist(&l.socket.reads, l.waits.readers, func(fd uintptr) (done bool) {
			accepted, refused = l.accept(int(fd))
			return accepted != nil || refused != nil || l.endCrowd()
		})
		if err = cmp.Or(err, refused); err != nil {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
		}
		if accepted == nil {
			time.Sleep(gatherTime)
		}
	}
	return accepted, nil
}

func (l *listener) count() {
	if now := time.Now(); now.After(l.periodEnds) {
		l.periodEnds = now.Add(gatherTime)
		l.accepted = 0
	}
	l.accepted++
}

// endCrowd reports whether the connections that have just been accepted were one, and begins to count again if so.
func (l *listener) endCrowd() bool {
	if l.accepted < crowdConns {
		return false
	}
	l.accepted = 0
	return true
}

// accept returns nil if nobody is waiting. It runs while the listener cannot be closed, and so still holds its waits.
func (l *listener) accept(listening int) (*conn, error) {
	for {
		fd, remote, err := syscall.Accept4(listening, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		switch {
		case err == nil:
			l.count()
			l.waits.hold()
			accepted := arrival.Connection{AcceptedAt: arrival.Now(), Waited: inputAge(fd)}
			return &conn{listener: l, fd: int32(fd), remote: addressOf(remote), accepted: accepted}, nil
		case errors.Is(err, unix.EAGAIN):
			return nil, nil
		case !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ECONNABORTED):
			return nil, err
		}
	}
}

// Close leaves the connections open.
func (l *listener) Close() error { return l.socket.Close() }

func (l *listener) Addr() net.Addr { return l.address }

func addressOf(from syscall.Sockaddr) (address net.TCPAddr) {
	switch from := from.(type) {
	case *syscall.SockaddrInet4:
		address = net.TCPAddr{IP: append(net.IP(nil), from.Addr[:]...), Port: from.Port}
	case *syscall.SockaddrInet6:
		address = net.TCPAddr{IP: append(net.IP(nil), from.Addr[:]...), Port: from.Port}
		if from.ZoneId != 0 {
			address.Zone = strconv.Itoa(int(from.ZoneId))
		}
	}
	return address
}
