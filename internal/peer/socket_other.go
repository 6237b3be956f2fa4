//go:build !linux

package peer

import "syscall"

func limitStuckTime(_, _ string, _ syscall.RawConn) error { return nil }
