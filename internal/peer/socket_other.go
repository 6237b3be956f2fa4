//go:build !linux

package peer

import "syscall"

func tuneSocket(_, _ string, _ syscall.RawConn) error { return nil }
