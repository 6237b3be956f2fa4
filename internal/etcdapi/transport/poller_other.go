//go:build !linux

package transport

import "net"

// Without epoll, every connection keeps a goroutine to read it.
type poller struct{}

func newPoller() *poller       { return nil }
func (*poller) add(*conn) bool { return false }
func (*poller) remove(*conn)   {}
func (*poller) run()           {}
func (*poller) close()         {}

type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket { return nil }
func (*rawSocket) tryWrite([]byte) int { return 0 }
