//go:build !linux

package dial

import (
	"io"
	"net"
)

// QuietReader knows no cheaper way to read conn here.
func QuietReader(conn net.Conn) io.Reader { return conn }
