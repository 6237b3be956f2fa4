//go:build !linux

package peer

import (
	"io"
	"net"
	"syscall"
)

func quieten(conn net.Conn, _ syscall.RawConn) io.ReadWriter { return conn }

func TuneSocket(_, _ string, _ syscall.RawConn) error { return nil }

func readCounts(syscall.RawConn) (counts socketCounts, ok bool) { return counts, false }

func readProgress(syscall.RawConn) (socketProgress, bool) { return socketProgress{}, false }
