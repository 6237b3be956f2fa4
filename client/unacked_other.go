//go:build !linux

package client

// unackedBytes cannot tell here, so what the socket has taken counts as delivered.
func (*eagerWriter) unackedBytes() int { return 0 }
