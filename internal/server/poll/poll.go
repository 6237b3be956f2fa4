// Package poll reads and writes thousands of TCP connections without a goroutine for each.
//
// That takes epoll. Where there is none, New and NewSocket return nil. A nil Poller takes no socket
// and a nil Socket no bytes, so the caller falls back on ordinary blocking calls.
package poll

import (
	"net"
	"syscall"
)

// A Socket is a TCP connection that can be used without blocking.
type Socket struct {
	*net.TCPConn
	control syscall.RawConn
	fd      int32
}

// An Input is what one read took from a socket. Its memory is the poller's, and is used again for the next.
type Input struct {
	// Data is empty if the connection has ended or failed.
	Data []byte
	// HungUp says that the other end will send no more, though more than Data may be unread.
	HungUp bool
	// Scratch is for the receiver's use, so that connections need no buffer of their own to decrypt into.
	Scratch *[]byte
}
