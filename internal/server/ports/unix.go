package ports

import (
	"errors"
	"io/fs"
	"net"
	"net/url"
	"os"
	"sync/atomic"
	"syscall"
)

// socketPath returns the file that a unix or unixs URL names. As in etcd, unix://localhost:2379 is
// a file of that name in the working directory.
func socketPath(rawURL string) (path string, ok bool) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Scheme != "unix" && u.Scheme != "unixs" {
		return "", false
	}
	path = u.Opaque + u.Host + u.Path
	return path, path != ""
}

// listenUnix takes over the file of a socket that nobody listens on, since a crash leaves one
// behind. It removes nothing else.
func listenUnix(path string) (net.Listener, error) {
	if isAbandoned(path) {
		_ = os.Remove(path) // If it stays, Listen says so.
	}
	l, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
	if err != nil {
		return nil, err
	}
	return unixListener{l}, nil
}

func isAbandoned(path string) bool {
	info, err := os.Lstat(path)
	if err != nil || info.Mode().Type() != fs.ModeSocket {
		return false
	}
	conn, err := net.Dial("unix", path)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// A unixListener numbers its connections. The servers tell clients apart by their remote addresses,
// to share out capacity fairly, and the clients of a Unix socket have none. Each gets a TCP address
// with no host, and its number for a port.
type unixListener struct{ *net.UnixListener }

var unixConns atomic.Int64

func (l unixListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptUnix()
	if err != nil {
		return nil, err
	}
	return &unixConn{conn, &net.TCPAddr{Port: int(unixConns.Add(1))}}, nil
}

type unixConn struct {
	*net.UnixConn
	remote *net.TCPAddr
}

func (c *unixConn) RemoteAddr() net.Addr { return c.remote }
