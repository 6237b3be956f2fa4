//go:build !linux

package rawtcp

import "net"

// There is no conn here.
type conn struct{ Conn }

// Listen is net.Listen for TCP.
func Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Quieten returns c.
func Quieten(c net.Conn) net.Conn { return c }
