package rawtcp

import (
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Accepted sockets inherit these options. They are the ones that package net sets on each.
var options = []struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 9},
}

type listener struct {
	file    *os.File // unlike its connections, it is the runtime's
	control syscall.RawConn
	address net.Addr
	waits   *waits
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
	l.file, err = bound.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	l.control, _ = l.file.SyscallConn() // It fails only for a nil file.
	l.waits, err = newWaits()
	if err != nil {
		l.file.Close()
		return nil, err
	}
	return l, nil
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
	var err error
	closed := l.control.Read(func(fd uintptr) (done bool) {
		accepted, err = l.accept(int(fd))
		return !errors.Is(err, unix.EAGAIN)
	})
	if closed != nil {
		err = net.ErrClosed
	}
	if err != nil {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
	}
	return accepted, nil
}

// accept runs while the listener cannot be closed, and so still holds its waits.
func (l *listener) accept(listening int) (*conn, error) {
	for {
		fd, remote, err := syscall.Accept4(listening, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		switch {
		case err == nil:
			l.waits.hold()
			return &conn{listener: l, fd: int32(fd), remote: addressOf(remote)}, nil
		case !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ECONNABORTED):
			return nil, err
		}
	}
}

// Close leaves the connections open.
func (l *listener) Close() error {
	if l.file.Close() != nil {
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
	}
	l.waits.release()
	return nil
}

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
