//go:build !linux

package peer

import (
	"syscall"
)

func TuneSocket(_, _ string, _ syscall.RawConn) error { return nil }

func readCounts(syscall.RawConn) (counts socketCounts, ok bool) { return counts, false }

func readProgress(syscall.RawConn) (socketProgress, bool) { return socketProgress{}, false }

func keepUnsentShort(syscall.RawConn) {}

func ignoreLoss(syscall.RawConn) {}
