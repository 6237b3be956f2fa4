//go:build !linux

package ports

import "syscall"

func hungUp(syscall.RawConn) bool { return false }
