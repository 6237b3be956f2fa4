//go:build !linux

package dial

import "syscall"

// UnackedBytes cannot tell here, so what the socket has taken counts as delivered.
func UnackedBytes(syscall.RawConn) int { return 0 }
