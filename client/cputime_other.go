//go:build !unix

package client

import "time"

// processCPUTime shows a process that is never busy.
func processCPUTime() time.Duration { return 0 }
