//go:build !unix

package client

import "net"

// Without non-blocking writes, an eagerWriter leaves everything to the link's writing goroutine.
type eagerWriter struct{}

func newEagerWriter(net.Conn) *eagerWriter { return nil }

func (*eagerWriter) write([]byte) int { return 0 }

func (*eagerWriter) hasInput() bool { return false }

func (*eagerWriter) unackedBytes() int { return 0 }
