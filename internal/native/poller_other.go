//go:build !linux

package native

import "net"

// Without epoll, every connection keeps a goroutine to read it.
type poller struct{}

func newPoller() *poller        { return nil }
func (*poller) park(*conn) bool { return false }
func (*poller) run()            {}
func (*poller) close()          {}

type rawSocket struct{ *net.TCPConn }

func newRawSocket(net.Conn) *rawSocket { return nil }
func (*rawSocket) tryWrite([]byte) int { return 0 }
