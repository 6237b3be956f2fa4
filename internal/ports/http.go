package ports

import (
	"net"
	"net/http"
)

// ServeHTTP gives server a connection that has been accepted already. It does not wait for it to end.
func ServeHTTP(server *http.Server, conn net.Conn) {
	_ = server.Serve(&oneConn{conn: conn, address: conn.LocalAddr()})
}

// oneConn is a listener that yields one connection, already accepted.
type oneConn struct {
	conn    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.address }

// A rewoundConn gives back the bytes that were read to tell its protocol.
type rewoundConn struct {
	net.Conn
	unread []byte
	leave  func()
}

func (c *rewoundConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *rewoundConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *rewoundConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
