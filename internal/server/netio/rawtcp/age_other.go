//go:build !linux

package rawtcp

import (
	"net"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
)

// InputAge is unknown on this system.
func InputAge(net.Conn) time.Duration { return 0 }

// Accepted is unknown on this system.
func Accepted(net.Conn) arrival.Connection { return arrival.Connection{} }
