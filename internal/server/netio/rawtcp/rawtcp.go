// Package rawtcp accepts TCP connections without registering them with the Go runtime's poller.
//
// A client's socket is read by a poller of package poll for nearly all of its life. Were it the runtime's too, each packet in
// either direction would be reported a second time, to nobody, and accepting it would take eight system calls in place of one.
// Its calls still block as those of any net.Conn do, but it is registered for that only once one has to wait.
//
// That takes epoll. Elsewhere the connections are package net's.
package rawtcp

import (
	"net"
	"syscall"
)

// A Conn is a TCP connection with nothing between its caller and its descriptor.
type Conn interface {
	net.Conn
	syscall.Conn
	CloseRead() error
	CloseWrite() error
}

// As returns c as a Conn, if it is from Listen or is a *net.TCPConn. A wrapper is neither, whatever its methods.
func As(c net.Conn) (_ Conn, ok bool) {
	switch c := c.(type) {
	case *conn:
		return c, true
	case *net.TCPConn:
		return c, true
	}
	return nil, false
}
